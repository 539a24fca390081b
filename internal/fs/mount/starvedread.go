package mount

// A page read that ends below the cached size must lower that first, which the kernel refuses during a truncation
// or an extending fallocate. Such calls can follow each other without a pause, so the read queues for the inode lock.
// An fallocate that waits for the read meanwhile must end without it.

import (
	"context"
	"time"
)

// starvedReadDelay is the time without a lowering after which a read is presumed to wait for such calls.
const starvedReadDelay = 20 * time.Millisecond

// watchLowering gives a starved page read the inode lock until stop is called.
func (c nodeCache) watchLowering() (stop func()) {
	ctx, cancel := context.WithCancel(c.server.ctx)
	timer := time.AfterFunc(starvedReadDelay, func() {
		c.starvedReadCount.Add(1)
		context.AfterFunc(ctx, func() { c.starvedReadCount.Add(-1) })
		c.startWithInodeLock(func() {
			c.recordExclusiveRequest()
			defer c.endRequestUnlessBlocking(c.lockedRequests.beginRequest())
			waitForKernel(ctx.Done())
		})
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// isAwaitedByTruncation reports whether the kernel has presumably been waiting for a page read since its reply to a
// truncation: nobody has had the inode lock since, although the read has been queueing for it from about loweringTime.
// The timeout of one lowering does not show that, because each expiry starts another.
func (c *kernelCache) isAwaitedByTruncation(loweringTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if update := c.getUpdateLocked(); update != nil && !update.isPresumedApplied(update.replyTime, kernelTimeout) {
		return false
	}
	return c.truncationRequestNumber != 0 && c.truncationRequestNumber == c.lockedRequests.lastNumber.Load() &&
		min(getActiveDuration(loweringTime), getActiveDuration(c.exactReplyTime)) > kernelTimeout
}

// completeAllocation is completeChange for an fallocate, and ends early if that waits for a starved read.
func (c nodeCache) completeAllocation(ctx context.Context, handle *fileHandle, threadID uint32, endOffset int64) error {
	if err := c.confirmChange(ctx, threadID); err != nil {
		return err
	}
	refresh := c.server.startTask(handle.inode, 0, func(context.Context) error {
		c.admitChange(threadID, endOffset)
		return nil
	})
	for {
		select {
		case <-refresh.done:
			return refresh.err
		case <-time.After(starvedReadDelay):
		}
		if c.starvedReadCount.Load() > 0 && c.outdatePageReads(endOffset) {
			c.dropPagesAroundReads(0, false)
			return nil
		}
	}
}

// outdatePageReads makes the page reads and lowerings in progress start again, and reports whether the cached size is at least size.
func (c nodeCache) outdatePageReads(size int64) bool {
	c.mutex.Lock()
	c.expiryCount, c.resizeSequence = c.expiryCount+1, c.resizeSequence+2
	c.mutex.Unlock()
	c.server.connection.invalidateAttributes(c.node.id)
	if cachedSize, isKnown := c.readCachedSize(0); !isKnown || cachedSize < size {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A read that has begun since can have used the outdated loweredSize.
	c.allowSizeLocked(size)
	c.expiryCount, c.resizeSequence = c.expiryCount+1, c.resizeSequence+2
	return true
}
