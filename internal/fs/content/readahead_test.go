package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
)

// readRecords reads and verifies recordCount records through one descriptor of store, and returns the bytes that store has fetched for them.
func (f *fixture) readRecords(store *content.Store, expected []byte, recordLength, recordCount int, getOffset func(index int) int) (fetchedBytes int) {
	reader, initialBytes := store.NewReader(f.inode), store.GetFetchedBytes()
	for index := range recordCount {
		offset := getOffset(index)
		actual, err := f.readSpan(reader, offset, recordLength)
		require.NoError(f.t, err)
		requireSameBytes(f.t, expected[offset:][:recordLength], actual)
	}
	time.Sleep(time.Second) // The readahead ends within that simulated time.
	return int(store.GetFetchedBytes() - initialBytes)
}

// The clock is simulated, so a duration counts round trips.
func TestScansDoNotWaitForTheirFetches(t *testing.T) {
	const recordLength, recordCount, roundTripTime = 32 * kibibyte, 192, 20 * time.Millisecond
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, 2*recordCount*recordLength)
		for name, getOffset := range map[string]func(index int) int{
			"forward":          func(index int) int { return 7 + index*recordLength },
			"backward":         func(index int) int { return len(expected) - 7 - (index+1)*recordLength },
			"backward to 0":    func(index int) int { return (recordCount - 1 - index) * recordLength },
			"strided":          func(index int) int { return index * 50_000 },
			"strided backward": func(index int) int { return (recordCount - index) * 50_000 },
			"four cursors":     func(index int) int { return 7 + index%4*3*mebibyte + index/4*recordLength },
			"reordered":        func(index int) int { return 7 + (index^min(index/8, 1))*recordLength },
		} {
			store, client := f.startClient()
			f.cluster.Network.SetAddedLatency(client.Name, roundTripTime/2)
			startTime := time.Now()
			fetchedBytes := f.readRecords(store, expected, recordLength, recordCount, getOffset)
			roundTripCount := int((time.Since(startTime) - time.Second) / roundTripTime)
			t.Log(name, roundTripCount, fetchedBytes)
			assert.Less(t, roundTripCount, recordCount/4, name)
			assert.LessOrEqual(t, fetchedBytes, 2*recordCount*recordLength, name)
		}
	})
}

func TestRandomReadsFetchAtMostTwiceTheirBytes(t *testing.T) {
	const recordLength, recordCount = 4 * kibibyte, 120
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, 12*mebibyte)
		for _, runLength := range []int{1, 2, 3, 10} {
			store, _ := f.startClient()
			var runOffset int
			fetchedBytes := f.readRecords(store, expected, recordLength, recordCount, func(index int) int {
				if index%runLength == 0 {
					runOffset = f.random.IntN(len(expected) - runLength*recordLength)
				}
				return runOffset + index%runLength*recordLength
			})
			assert.LessOrEqual(t, fetchedBytes, 2*recordCount*recordLength, "runs of %d reads", runLength)
		}
	})
}

func TestRepeatedReadOfAFileFetchesOnlyItsChanges(t *testing.T) {
	const recordLength, fileSize = 128 * kibibyte, 12 * mebibyte
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		startStore := func() *content.Store {
			store := content.New(content.Config{KV: f.kv, CacheBytes: 2 * mebibyte, MaxReadCacheBytes: 64 * mebibyte})
			t.Cleanup(store.Close)
			return store
		}
		expected, store := f.writeRandom(0, fileSize), startStore()
		readFile := func() (fetchedBytes int) {
			fetchedBytes = f.readRecords(store, expected, recordLength, fileSize/recordLength, func(index int) int { return index * recordLength })
			if store.GetReadCacheStatistics().LimitBytes < 64*mebibyte {
				t.Skip("the machine has no memory available for a cache")
			}
			return fetchedBytes
		}
		require.Equal(t, fileSize, readFile())
		require.LessOrEqual(t, store.GetReadCacheStatistics().UsedBytes, int64(4*mebibyte), "the first read of a new file is not cached")
		readFile()
		require.Zero(t, readFile())

		time.Sleep(time.Minute)
		store = startStore()
		require.Equal(t, []int{fileSize, 0}, []int{readFile(), readFile()})
		copy(expected[5:], f.writeRandom(5, 300*kibibyte))
		require.Equal(t, 300*kibibyte, readFile())
	})
}
