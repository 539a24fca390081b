package sizecache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllReadingThreadsAreWatchedBeforeTheFirstWait(t *testing.T) {
	var watchedIDs []uint32
	threadIDs, checkCount := []uint32{1, 2, 3}, 0
	waitForSplices(threadIDs, func(threadID uint32) func() bool {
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
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		waitForSplices([]uint32{1, 2}, func(uint32) func() bool { return func() bool { return false } })
		require.Equal(t, kernelTimeout, time.Since(startTime))
	})
}
