package clock_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/base/clock"
)

func TestOnlySuccessesOfSemaphoreHoldersRestartTheTimeoutsOfWaiters(t *testing.T) {
	const callCount, holdDuration, timeout = 20, 4 * time.Second, 10 * time.Second
	for hasSucceeded, expectedTimeoutCount := range map[bool]int64{true: 0, false: callCount - 3} {
		synctest.Test(t, func(t *testing.T) {
			semaphore := clock.NewCallSemaphore(3)
			var calls sync.WaitGroup
			var timeoutCount atomic.Int64
			for range callCount {
				calls.Go(func() {
					ctx, cancel := clock.WithCallTimeout(t.Context(), timeout)
					defer cancel()
					release, err := semaphore.Acquire(ctx, 2)
					if err != nil {
						assert.ErrorIs(t, err, context.DeadlineExceeded)
						timeoutCount.Add(1)
						return
					}
					time.Sleep(holdDuration)
					release(hasSucceeded)
				})
			}
			calls.Wait()
			assert.Equal(t, expectedTimeoutCount, timeoutCount.Load(), "hasSucceeded=%v", hasSucceeded)
		})
	}
}
