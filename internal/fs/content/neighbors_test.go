package content_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/fs/content"
)

func TestRandomReadsLoadAFileThatFitsInTheCacheWithinTwiceTheirBytes(t *testing.T) {
	const recordLength, fileSize, cacheBytes = 16 * kibibyte, 12 * mebibyte, 64 * mebibyte
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		expected := f.writeRandom(0, fileSize)
		readRandomly := func(maxCacheBytes int64, recordCount int) (fetchedBytes int) {
			store, random := content.New(content.Config{KV: f.kv, MaxReadCacheBytes: maxCacheBytes}), rand.New(rand.NewPCG(1, 1))
			defer store.Close()
			fetchedBytes = f.readRecords(store, expected, recordLength, recordCount, func(int) int {
				time.Sleep(time.Millisecond) // The fetch of the neighbors ends within that simulated time.
				return random.IntN(fileSize/recordLength) * recordLength
			})
			if store.GetReadCacheStatistics().LimitBytes < maxCacheBytes {
				t.Skip("the machine has no memory available for a cache")
			}
			t.Log(maxCacheBytes, recordCount*recordLength, fetchedBytes)
			return fetchedBytes
		}
		const recordCount, returnedBytes = 250, 250 * recordLength
		fetchedBytes := readRandomly(cacheBytes, recordCount)
		assert.Greater(t, fetchedBytes, returnedBytes*5/4)
		assert.LessOrEqual(t, fetchedBytes, 2*returnedBytes)
		assert.Less(t, readRandomly(cacheBytes/2, recordCount), returnedBytes*5/4, "the file does not fit")
		assert.Equal(t, readRandomly(cacheBytes, 6*recordCount), readRandomly(cacheBytes, 8*recordCount), "the whole file is cached")
	})
}
