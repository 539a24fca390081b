package chunkclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// recordTransfer records the success of a transfer that began at startTime.
func (c *Client) recordTransfer(startTime time.Time) {
	c.progress.RecordTransfer(startTime, c.kv.GetTimeout())
}

// getNodeProgress returns the record of the reads that nodeID has answered with their bytes.
func (c *Client) getNodeProgress(nodeID uint64) *clock.TransferProgress {
	progress, _ := c.nodeProgress.LoadOrStore(nodeID, &clock.TransferProgress{})
	return progress.(*clock.TransferProgress)
}

// GetLastTransferTime returns when the client last finished sending or receiving a payload, or received part of one slowly.
func (c *Client) GetLastTransferTime() time.Time {
	return getLaterTime(c.progress.GetLastEndTime(), c.router.RPC.GetLastProgressTime())
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// withTransferTimeout returns a context for a transfer that begins now. Its timeout restarts whenever an earlier
// transfer ends. Later ones do not count, so a stuck transfer fails on a busy client too.
// Like that of any call, it is extended for the delay of the range of group.
func (c *Client) withTransferTimeout(ctx context.Context, group uint64) (context.Context, context.CancelFunc) {
	startTime := time.Now()
	return clock.WithSlidingTimeout(ctx, c.kv.GetTimeout(), func() time.Time { return c.getTransferProgressTime(group, startTime).Add(c.kv.GetTimeout()) })
}

// getTransferProgressTime returns the time from which the timeout of a transfer counts that began at startTime.
func (c *Client) getTransferProgressTime(group uint64, startTime time.Time) time.Time {
	return getLaterTime(c.progress.GetLastEarlierEndTime(startTime), c.kv.GetExtendedStartTime(group, startTime))
}

// withReadTimeout is withTransferTimeout for a read, whose timeout also restarts while its first requests advance in a queue or receive bytes.
func (c *Client) withReadTimeout(ctx context.Context, group uint64) (context.Context, context.CancelFunc) {
	startTime := time.Now()
	ctx, progress := rpc.WithProgress(ctx)
	deadline := &readDeadline{getOwnTime: func() time.Time {
		return getLaterTime(c.getTransferProgressTime(group, startTime), progress.GetLastTime()).Add(c.kv.GetTimeout())
	}}
	return clock.WithSlidingTimeout(context.WithValue(ctx, readDeadlineKey{}, deadline), c.kv.GetTimeout(), deadline.getTime)
}

// readDeadline is the end of the timeout of one read.
type readDeadline struct {
	getOwnTime func() time.Time
	// awaited is nil, or belongs to the last read that has fetched bytes for this one.
	awaited atomic.Pointer[readDeadline]
}

type readDeadlineKey struct{}

func getReadDeadline(ctx context.Context) *readDeadline {
	return ctx.Value(readDeadlineKey{}).(*readDeadline)
}

func (d *readDeadline) getTime() time.Time {
	if awaited := d.awaited.Load(); awaited != nil {
		return getLaterTime(d.getOwnTime(), awaited.getOwnTime())
	}
	return d.getOwnTime()
}

// hasSpareTime reports whether the read of ctx, which began at startTime, has over half of its timeout left.
func (c *Client) hasSpareTime(ctx context.Context, startTime time.Time) bool {
	half := c.kv.GetTimeout() / 2
	return time.Since(startTime) < half || time.Until(getReadDeadline(ctx).getTime()) > half
}
