package mount

// A timeout that ends a wait for the kernel presumes a deadlock. While the mount is stopped, it neither writes its
// replies nor runs its own calls, so that duration shows nothing. Such timeouts use the active time, which omits it.

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// maxActiveStep bounds the active time between two readings.
const maxActiveStep = 40 * time.Millisecond

type activeClock struct {
	mutex                   sync.Mutex
	readingTime, activeTime time.Time
}

var processClock = activeClock{activeTime: time.Now()}

// getActiveTime returns a time that is not zero, and is comparable only with its other results.
func getActiveTime() time.Time { return processClock.readTime() }

func (c *activeClock) readTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.readingTime, c.activeTime = now, c.activeTime.Add(min(now.Sub(c.readingTime), maxActiveStep))
	return c.activeTime
}

// getActiveDuration is time.Since for a result of getActiveTime.
func getActiveDuration(startTime time.Time) time.Duration { return getActiveTime().Sub(startTime) }

// runActiveClock advances the active time while nothing else reads it.
func runActiveClock(ctx context.Context) {
	for clock.Sleep(ctx, maxActiveStep) {
		getActiveTime()
	}
}

// waitForKernel returns once done is closed, or after kernelTimeout of active time.
func waitForKernel(done <-chan struct{}) {
	for startTime := getActiveTime(); getActiveDuration(startTime) < kernelTimeout; {
		select {
		case <-done:
			return
		case <-time.After(maxActiveStep / 2):
		}
	}
}
