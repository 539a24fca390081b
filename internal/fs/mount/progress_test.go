package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllReadingThreadsAreWatchedBeforeTheFirstWait(t *testing.T) {
	var watchedIDs []uint32
	threadIDs, checkCount := []uint32{1, 2, 3}, 0
	waitForProgress(t.Context(), threadIDs, kernelTimeout, func(threadID uint32) func() bool {
		watchedIDs = append(watchedIDs, threadID)
		return func() bool {
			checkCount++
			require.Equal(t, threadIDs, watchedIDs)
			return true
		}
	})
	require.Equal(t, len(threadIDs), checkCount)
}

func TestReadingThreadsShareOneTimeout(t *testing.T) {
	checkCount := 0
	waitForProgress(t.Context(), []uint32{1, 2}, 0, func(uint32) func() bool {
		return func() bool {
			checkCount++
			return false
		}
	})
	require.Equal(t, 1, checkCount)
}

func TestSpliceTimeoutOfAnExpiryCountsFromTheLastPageRead(t *testing.T) {
	var cache kernelCache
	cache.pageReplyTime = getActiveTime()
	require.GreaterOrEqual(t, cache.getExpirySpliceTimeout(), kernelTimeout-getActiveDuration(cache.pageReplyTime))
	cache.pageReplyTime = cache.pageReplyTime.Add(-2 * kernelTimeout)
	require.Equal(t, minSpliceTimeout, cache.getExpirySpliceTimeout())
}
