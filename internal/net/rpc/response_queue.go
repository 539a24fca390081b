package rpc

// Reads of a busy server wait in ReserveResponse. The server reports that wait at once and then periodically, as long as it
// sends other responses. A reported call keeps its timeout from expiring, and its caller need not send it elsewhere.

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// queueReportLifetime allows for one missing report.
const queueReportLifetime = 5 * serverTickInterval / 2

// responseActivity tells whether the queue for the response memory of one class advances.
// Only successful responses count, so the canceled calls of a stalled disk do not.
type responseActivity struct {
	unwrittenCount atomic.Int64
	lastWriteTime  atomic.Pointer[time.Time]
}

func (a *responseActivity) beginWrite() { a.unwrittenCount.Add(1) }

func (a *responseActivity) endWrite() {
	a.lastWriteTime.Store(new(time.Now()))
	a.unwrittenCount.Add(-1)
}

// getAdvanceTime counts a response during its whole write, because the responses that share a slow
// link all end late. The server closes a connection that transfers nothing.
func (a *responseActivity) getAdvanceTime() time.Time {
	if a.unwrittenCount.Load() > 0 {
		return time.Now()
	}
	if lastWriteTime := a.lastWriteTime.Load(); lastWriteTime != nil {
		return *lastWriteTime
	}
	return time.Time{}
}

// acquireResponseBytes takes byteCount from limit, and reports any wait to the client.
func (c *serverCall) acquireResponseBytes(ctx context.Context, limit *semaphore.Weighted, byteCount int64) error {
	if ctx.Err() == nil && limit.TryAcquire(byteCount) {
		return nil
	}
	activity := &c.budget.responseActivity
	defer clock.BeginQueueWait(ctx, activity.getAdvanceTime)()
	if time.Since(activity.getAdvanceTime()) < serverTickInterval && !c.connection.writer.isFull() {
		c.connection.sendProgress(c.header.callID, progressAdvance)
	}
	return limit.Acquire(ctx, byteCount)
}

// IsQueued reports whether a bulk call of ctx, which derives from WithProgress, waits in a queue of address that advances.
func (c *Client) IsQueued(ctx context.Context, address string) bool {
	progress, isObserved := ctx.Value(progressKey{}).(*Progress)
	value, exists := c.peers.Load(address)
	if !isObserved || !exists {
		return false
	}
	peer := value.(*peer)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	for _, connection := range peer.slots {
		if connection == nil {
			continue
		}
		for _, call := range connection.calls {
			if call.progress == progress && (time.Since(call.queueAdvanceTime) < queueReportLifetime || connection.isQueued && peer.failure == nil) {
				return true
			}
		}
	}
	return false
}
