package mapping

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// T252
func TestFlushTimesOutOnlyAfterItsCommitsHaveStopped(t *testing.T) {
	const timeout, commitDuration = 3 * time.Second, 10 * time.Second
	for name, test := range map[string]struct {
		isOtherFile, hasRunningCommit bool
		expectedDuration              time.Duration
	}{
		"own commits":               {false, true, commitDuration + timeout},
		"queue behind another file": {true, false, commitDuration + timeout},
		"own blocked commit":        {true, true, timeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The flush waits for an earlier one, which never ends.
				file := &mappedFile{server: &Server{}, flushSlot: semaphore.NewWeighted(0)}
				file.mayHaveStores.Store(true)
				committing := file
				if test.isOtherFile {
					committing = &mappedFile{server: file.server}
				}
				if test.hasRunningCommit {
					file.runningCommitCount.Add(1)
				}
				defer time.Sleep(commitDuration)
				go func() {
					for range commitDuration / time.Second {
						time.Sleep(time.Second)
						committing.recordCommit()
					}
				}()
				ctx, cancel := clock.WithCallTimeout(t.Context(), timeout)
				defer cancel()
				startTime := time.Now()
				require.ErrorIs(t, file.flushStores(ctx), context.DeadlineExceeded)
				require.Equal(t, test.expectedDuration, time.Since(startTime), "virtual time")
			})
		})
	}
}
