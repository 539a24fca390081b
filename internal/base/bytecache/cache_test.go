package bytecache

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/memorylimit"
)

const mebibyte, gibibyte = 1 << 20, 1 << 30

func startFixedCache(t *testing.T, sizeBytes, streamedBytes int64) *Cache[string] {
	cache := New[string](Config{MinBytes: sizeBytes, MaxBytes: sizeBytes, MaxStreamedBytes: streamedBytes})
	t.Cleanup(cache.Close)
	return cache
}

// readStream reads pieceCount mebibytes of key, adds the missing ones, and returns their number.
func readStream(cache *Cache[string], key string, pieceCount int64, class Class) (missCount int) {
	piece := make([]byte, mebibyte)
	for index := range pieceCount {
		data := cache.Find(key, index*mebibyte, mebibyte)
		if data == nil {
			cache.Add(key, index*mebibyte, piece, class)
			missCount++
		}
		data.Release()
	}
	return missCount
}

func TestStreamNeitherEvictsHotDataNorFillsTheCache(t *testing.T) {
	cache := startFixedCache(t, 64*mebibyte, 16*mebibyte)
	readStream(cache, "random", 8, Hot)
	readStream(cache, "reference", 8, Streamed)
	require.Zero(t, readStream(cache, "reference", 8, Streamed))
	readStream(cache, "input", 128, Streamed)
	require.EqualValues(t, (8+8+16)*mebibyte, cache.GetStatistics().UsedBytes)
	require.Zero(t, readStream(cache, "random", 8, Hot))
	require.Zero(t, readStream(cache, "reference", 8, Streamed))
}

func TestLongStreamIsKeptFromItsSecondRead(t *testing.T) {
	for _, streamedCount := range []int{0, 8} {
		cache := startFixedCache(t, 64*mebibyte, int64(streamedCount)*mebibyte)
		for _, expectedMissCount := range []int{32, 32 - streamedCount, 0} {
			require.Equal(t, expectedMissCount, readStream(cache, "index", 32, Streamed))
		}
	}
}

func TestUnusedHotDataYieldsToUsedDataAndToStreams(t *testing.T) {
	cache := startFixedCache(t, 32*mebibyte, gibibyte)
	readStream(cache, "used", 4, Hot)
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		require.Zero(t, readStream(cache, "used", 4, Hot))
		readStream(cache, key, 8, Hot)
	}
	require.Zero(t, cache.GetCachedLength("a", 0))
	readStream(cache, "reference", 8, Streamed)
	require.Zero(t, readStream(cache, "reference", 8, Streamed))
	require.EqualValues(t, 32*mebibyte, cache.GetStatistics().UsedBytes)
}

func TestOverlappingIntervalsStayCorrectDuringEvictions(t *testing.T) {
	const streamLength, maxLength = 8 * mebibyte, 256 << 10
	cache, content := startFixedCache(t, 12*mebibyte, 4*mebibyte), make([]byte, 2*streamLength+maxLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var workers sync.WaitGroup
	for workerIndex := range 4 {
		workers.Go(func() {
			key, stream := []string{"a", "b"}[workerIndex%2], content[workerIndex%2*streamLength:]
			for range 500 {
				offset, length := rand.Int64N(streamLength), 1+rand.Int64N(maxLength)
				data := cache.Find(key, offset, length)
				cache.Add(key, offset, stream[offset:][:length], rand.N(classCount))
				assert.True(t, bytes.HasPrefix(stream[offset:][:length], data.Bytes()))
				data.Release()
			}
		})
	}
	workers.Wait()
	require.Positive(t, cache.GetStatistics().HitBytes)
	cache.Close()
	require.Empty(t, cache.index)
}

func TestFoundBytesOutliveTheirEviction(t *testing.T) {
	cache := startFixedCache(t, 16*mebibyte, 4*mebibyte)
	cache.Add("first", 0, []byte("content"), Streamed)
	data := cache.Find("first", 3, 100)
	defer data.Release()
	readStream(cache, "second", 16, Streamed)
	require.Nil(t, cache.Find("first", 3, 100))
	require.Equal(t, "tent", string(data.Bytes()))
}

func TestCacheShrinksUnderPressureAndGrowsAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var groupUsedBytes atomic.Int64
		cache := newCache[string](Config{MinBytes: 8 * mebibyte, MaxBytes: math.MaxInt64}, func() []memorylimit.Limit {
			return []memorylimit.Limit{{TotalBytes: 64 * gibibyte, AvailableBytes: 60 * gibibyte}, {TotalBytes: 8 * gibibyte, AvailableBytes: 8*gibibyte - groupUsedBytes.Load()}}
		})
		defer cache.Close()
		readStream(cache, "file", 32, Hot)
		require.Equal(t, Statistics{UsedBytes: 32 * mebibyte, LimitBytes: 2 * gibibyte}, cache.GetStatistics())
		groupUsedBytes.Store(7 * gibibyte)
		time.Sleep(2 * smallCacheCheckInterval)
		require.Equal(t, Statistics{UsedBytes: 8 * mebibyte, LimitBytes: 8 * mebibyte}, cache.GetStatistics())
		groupUsedBytes.Store(0)
		time.Sleep(2 * smallCacheCheckInterval)
		require.EqualValues(t, 2*gibibyte, cache.GetStatistics().LimitBytes)
	})
}

func TestCachesOf300MountsLeaveTheReserveAndShareTheRest(t *testing.T) {
	const mountCount, totalBytes, spareBytes = 300, 128 * gibibyte, 30 * gibibyte
	machine, usedBytes := memorylimit.Limit{TotalBytes: totalBytes, AvailableBytes: totalBytes/memoryDivisor + spareBytes}, make([]int64, mountCount)
	for range 1000 {
		for _, index := range rand.Perm(mountCount) {
			limitBytes := max(computeLimit([]memorylimit.Limit{machine}, usedBytes[index]), 0)
			machine.AvailableBytes, usedBytes[index] = machine.AvailableBytes+usedBytes[index]-limitBytes, limitBytes
		}
		require.GreaterOrEqual(t, machine.AvailableBytes, int64(totalBytes/memoryDivisor))
	}
	for _, cacheBytes := range usedBytes {
		require.InEpsilon(t, spareBytes/(mountCount+1), cacheBytes, 0.1)
	}
}
