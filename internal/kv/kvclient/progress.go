package kvclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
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
	c.progress.recordTransfer(startTime, c.timeout)
}

// getNodeProgress returns the record of the reads that nodeID has answered with their bytes.
func (c *Client) getNodeProgress(nodeID uint64) *transferProgress {
	progress, _ := c.nodeProgress.LoadOrStore(nodeID, &transferProgress{})
	return progress.(*transferProgress)
}

func (p *transferProgress) recordTransfer(startTime time.Time, retention time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastEndTime = time.Now(); p.lastEndTime.Sub(startTime) < slowTransferDuration {
		return
	}
	p.slowTransfers = slices.DeleteFunc(p.slowTransfers, func(other transferTimes) bool {
		return !other.startTime.Before(startTime) || p.lastEndTime.Sub(other.endTime) > retention
	})
	p.slowTransfers = append(p.slowTransfers, transferTimes{startTime, p.lastEndTime})
}

// GetLastTransferTime returns when the client last finished sending or receiving a payload, or received part of one slowly.
func (c *Client) GetLastTransferTime() time.Time {
	c.progress.mutex.Lock()
	defer c.progress.mutex.Unlock()
	return getLaterTime(c.progress.lastEndTime, c.rpc.GetLastProgressTime())
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// getLastEarlierEndTime returns the last end of a slow transfer behind which one that began at startTime may have waited.
func (p *transferProgress) getLastEarlierEndTime(startTime time.Time) (endTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.slowTransfers {
		if other.startTime.Before(startTime.Add(slowTransferDuration)) {
			endTime = other.endTime
		}
	}
	return endTime
}

// withTransferTimeout returns a context for a transfer that begins now. Its timeout restarts whenever an earlier
// transfer ends. Later ones do not count, so a stuck transfer fails on a busy client too.
func (c *Client) withTransferTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	startTime := time.Now()
	return clock.WithSlidingTimeout(ctx, timeout, func() time.Time { return c.progress.getLastEarlierEndTime(startTime).Add(timeout) })
}

// withReadTimeout is withTransferTimeout for a read, whose timeout also restarts while bytes arrive for its first requests.
func (c *Client) withReadTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	startTime := time.Now()
	ctx, progress := rpc.WithProgress(ctx)
	return clock.WithSlidingTimeout(ctx, c.timeout, func() time.Time {
		return getLaterTime(c.progress.getLastEarlierEndTime(startTime), progress.GetLastTime()).Add(c.timeout)
	})
}
