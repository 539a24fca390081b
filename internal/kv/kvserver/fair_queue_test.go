package kvserver

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusySenderHasAShareOnlyBesideAQuietOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyID, quietID, commitCount = 1, 2, 200
		var queue fairQueue
		var commits sync.WaitGroup
		var runningCount atomic.Int64
		completions := make(chan struct{})
		startBusyCommits := func() {
			for range commitCount {
				commits.Go(func() {
					queue.beginCommit(busyID)
					runningCount.Add(1)
					<-completions
					runningCount.Add(-1)
					queue.endCommit(busyID)
				})
			}
			synctest.Wait()
		}
		startBusyCommits()
		require.EqualValues(t, commitCount, runningCount.Load())

		startTime := time.Now()
		queue.beginCommit(quietID)
		queue.endCommit(quietID)
		require.Zero(t, time.Since(startTime))
		startBusyCommits()
		for range commitCount {
			completions <- struct{}{}
		}
		synctest.Wait()
		require.EqualValues(t, sharedCommitCount, runningCount.Load())

		time.Sleep(maxFairDelay)
		synctest.Wait()
		require.EqualValues(t, commitCount, runningCount.Load())
		close(completions)
		commits.Wait()
		require.Empty(t, queue.senders)
	})
}
