package mount

// A lowering of the cached size discards the stores beyond it, and zeroes the rest of its page. So it
// must not pass the bytes that a page read has shown, and no page read may show more until it has ended.

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// blockedLoweringTimeout leaves a slow mount the time to acknowledge a change before its writer times out.
const blockedLoweringTimeout = 8 * time.Second

var errBlocksWriters = errors.New("the page read has no subscription, and other clients' changes wait for it")

// loweringState is the part of kernelCache that orders the lowerings and the page reads.
type loweringState struct {
	// shownSize bounds the bytes of newestPageVersion that page reads have shown to programs.
	shownSize int64
	// answeredStats holds the mount's own stats that have been given a size, and have not returned.
	answeredStats map[*ownCall]answeredStat
	// readCancelers has an entry for each page read in service.
	readCancelers map[*pageInterval]context.CancelCauseFunc
}

type answeredStat struct {
	size int64
	// updateCount is that of unappliedReplies at the reply.
	updateCount int
	replyTime   time.Time
}

// isBelowShownSizeLocked reports whether a page read has shown bytes of a later version beyond the end of version.
// c.version is then at least as late.
func (c *kernelCache) isBelowShownSizeLocked(version fs.ContentVersion) bool {
	if c.shownSize <= version.Length || !c.newestPageVersion.IsAfter(version) {
		return false
	}
	if c.newestPageVersion.IsAfter(c.version) {
		c.version = c.newestPageVersion
	}
	return true
}

// answerSizingStat reports whether the stat of call may get its size. endSizingStat must follow.
func (c *kernelCache) answerSizingStat(call *ownCall) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !call.setsSize.Load() || !c.mayLowerLocked(call.resizeSequence) {
		return false
	}
	if c.answeredStats == nil {
		c.answeredStats = map[*ownCall]answeredStat{}
	}
	c.answeredStats[call] = answeredStat{call.size, c.updateCount, getActiveTime()}
	return true
}

// endSizingStat follows the return of the stat of call, which loweringCount has counted.
func (c *kernelCache) endSizingStat(call *ownCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.answeredStats, call)
	c.loweringCount.Add(-1)
}

// withReadCancellation returns the context of a page read of interval, which CancelBlockingReads can end. release must follow.
func (c *kernelCache) withReadCancellation(ctx context.Context, interval pageInterval) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readCancelers == nil {
		c.readCancelers = map[*pageInterval]context.CancelCauseFunc{}
	}
	c.readCancelers[&interval] = cancel
	return ctx, func() {
		cancel(nil)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.readCancelers, &interval)
	}
}

// CancelBlockingReads implements fs.BlockableCache. The kernel can repeat a failed read before the stat gets its page.
func (c nodeCache) CancelBlockingReads() {
	pollKernel(c.server.ctx, func() bool { return !c.cancelReadsOfOverdueStats() })
}

// cancelReadsOfOverdueStats reports whether a stat has lasted for blockedLoweringTimeout since its reply.
func (c *kernelCache) cancelReadsOfOverdueStats() (hasOverdueStat bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stat := range c.answeredStats {
		if getActiveDuration(stat.replyTime) < blockedLoweringTimeout {
			continue
		}
		hasOverdueStat = true
		for interval, cancel := range c.readCancelers {
			if interval.endOffset > stat.size {
				cancel(errBlocksWriters)
			}
		}
	}
	return hasOverdueStat
}

// IsExpiryIncomplete implements fs.BlockableCache. A page read restores the size of an interrupted lowering.
func (c *kernelCache) IsExpiryIncomplete() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getShowableSizeLocked() != noLimit
}

// getShowableSizeLocked returns the highest cached size at which a page read may be answered.
// An expiry resets loweredSize without waiting for a stat, which can be waiting for the page of that read.
func (c *kernelCache) getShowableSizeLocked() int64 {
	size := c.loweredSize
	for _, stat := range c.answeredStats {
		if stat.updateCount == c.updateCount { // No refresh would restore the size of a later truncation.
			size = min(size, stat.size)
		}
	}
	return size
}
