package kvclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// slowTransferDuration is the least duration of a transfer that can have delayed another by much.
// It is also the time within which two transfers count as simultaneous.
const slowTransferDuration = time.Second

// transferProgress records the completed transfers of payloads. It tells a
// transfer that waits for its share of a saturated link from one that is stuck.
type transferProgress struct {
	mutex       sync.Mutex
	lastEndTime time.Time
	// slowTransfers ascends by both times. It omits a transfer if one that began earlier ended later.
	slowTransfers []transferTimes
}

type transferTimes struct{ startTime, endTime time.Time }

// recordTransfer records the success of a transfer that began at startTime.
func (c *Client) recordTransfer(startTime time.Time) {
	p := &c.progress
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastEndTime = time.Now(); p.lastEndTime.Sub(startTime) < slowTransferDuration {
		return
	}
	p.slowTransfers = slices.DeleteFunc(p.slowTransfers, func(other transferTimes) bool {
		return !other.startTime.Before(startTime) || p.lastEndTime.Sub(other.endTime) > c.timeout
	})
	p.slowTransfers = append(p.slowTransfers, transferTimes{startTime, p.lastEndTime})
}

// GetLastTransferTime returns when the client last finished sending or receiving a payload.
func (c *Client) GetLastTransferTime() time.Time {
	c.progress.mutex.Lock()
	defer c.progress.mutex.Unlock()
	return c.progress.lastEndTime
}

// withTransferTimeout returns a context for a transfer that begins now. Its timeout restarts whenever an earlier
// transfer ends, behind which it may have waited. Later ones do not count, so a stuck transfer fails on a busy client too.
func (c *Client) withTransferTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	latestStartTime := time.Now().Add(slowTransferDuration)
	return clock.WithSlidingTimeout(ctx, timeout, func() (deadline time.Time) {
		c.progress.mutex.Lock()
		defer c.progress.mutex.Unlock()
		for _, other := range c.progress.slowTransfers {
			if other.startTime.Before(latestStartTime) {
				deadline = other.endTime.Add(timeout)
			}
		}
		return deadline
	})
}
