package mount

// The kernel applies the size of a SETATTR reply, and the end offset of a write,
// whatever has happened since the request. It holds the inode lock until it has done so.

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// blockedRaiseDelay is the duration after which a raise to the cached size is presumed to have happened.
const blockedRaiseDelay = 10 * time.Millisecond

// unappliedReplies is the part of kernelCache that describes such replies.
type unappliedReplies struct {
	// update is the last SETATTR request, or nil if that is known to be applied.
	update *attributeUpdate
	// updateCount counts the replies to such requests.
	updateCount int
	raise       sizeRaise
}

// attributeUpdate is a SETATTR request.
type attributeUpdate struct {
	threadID uint32
	// size and replyTime are zero until the reply is prepared. kernelCache.mutex guards them.
	size      int64
	replyTime time.Time
	// requestNumber is lockedRequests.lastNumber at the reply. The next such request proves that the reply has been applied.
	requestNumber uint64
	// resizesDirtyPages reports that the kernel may discard dirty pages after the reply, and zero cached bytes from zeroedOffset.
	resizesDirtyPages bool
	zeroedOffset      int64
	// isOverdue ends the waits for that, because the next holder of the inode lock can need a refresh
	// in its permission check. The bytes from zeroedOffset stay unstable until the reply is known to be applied.
	isOverdue bool
	// hasCallerRun reports whether the thread may have run since the reply. It is nil until just before that.
	hasCallerRun func() bool
	// barrier starts the one call that queues behind the inode lock.
	barrier sync.Once
}

// isPresumedApplied reports whether the caller has run since the reply, and timeout has passed since startTime. It needs kernelCache.mutex.
func (u *attributeUpdate) isPresumedApplied(startTime time.Time, timeout time.Duration) bool {
	if min(getActiveDuration(startTime), getActiveDuration(u.replyTime)) <= timeout {
		return false
	}
	if u.hasCallerRun == nil {
		return !u.replyTime.IsZero() && !u.resizesDirtyPages // That reply waits for a raise, which can be waiting for a page.
	}
	return u.hasCallerRun()
}

// watchCaller is the last step before the reply to update. A signal wakes the thread too, so that counts only after recordWrite.
func (c *kernelCache) watchCaller(update *attributeUpdate) (recordWrite func()) {
	hasCallerRun := caller.WatchWakeup(update.threadID)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update.hasCallerRun = func() bool { return false }
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		update.hasCallerRun, update.replyTime = hasCallerRun, getActiveTime()
	}
}

// getUpdateLocked returns c.update, or nil if a later request has shown that it has been applied.
func (c *kernelCache) getUpdateLocked() *attributeUpdate {
	if c.update != nil && !c.update.replyTime.IsZero() && c.update.requestNumber != c.lockedRequests.lastNumber.Load() {
		c.update = nil
	}
	return c.update
}

// mayZeroPagesLocked reports whether nothing has shown that the kernel has applied the reply to a truncation.
func (c *kernelCache) mayZeroPagesLocked() bool {
	return c.getUpdateLocked() != nil && c.update.resizesDirtyPages
}

// sizeRaise stands for the recent replies that can raise the cached size.
type sizeRaise struct {
	// threadID is 0 unless they all went to one thread.
	threadID  uint32
	size      int64
	replyTime time.Time
	// requestNumber is lockedRequests.lastNumber at the last reply. Writes hold the inode lock exclusively, so the
	// next such request follows the raise, or continues its call and records a raise of its own.
	requestNumber uint64
}

// beginUpdate records a SETATTR request, whose arrival proves that the previous one has been applied.
func (c *kernelCache) beginUpdate(threadID uint32) *attributeUpdate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.update = &attributeUpdate{threadID: threadID}
	return c.update
}

func (c *kernelCache) hasUpdate() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.update != nil && !c.update.isPresumedApplied(c.update.replyTime, kernelTimeout)
}

// forgetUpdate records that update has failed or has been applied.
func (c *kernelCache) forgetUpdate(update *attributeUpdate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.update == update {
		c.update = nil
	}
}

// recordRequest notes a request of threadID, which proves that the replies to its earlier calls have been applied.
func (c *kernelCache) recordRequest(threadID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if threadID != 0 && c.update != nil && c.update.threadID == threadID {
		c.update = nil
	}
	if threadID != 0 && c.raise.threadID == threadID {
		c.raise = sizeRaise{}
	}
}

// recordLockedRequest is recordRequest for a thread that holds the inode lock.
func (c *kernelCache) recordLockedRequest(threadID uint32) {
	c.lastCallerID.Store(threadID)
	c.recordRequest(threadID)
	c.forgetAnsweredUpdate()
}

// forgetAnsweredUpdate must be called for a holder of the inode lock.
func (c *kernelCache) forgetAnsweredUpdate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.update != nil && !c.update.replyTime.IsZero() {
		c.update = nil
	}
}

// recordExclusiveRequest notes an append, an lseek or a SETATTR, which holds the inode lock exclusively.
func (c *kernelCache) recordExclusiveRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.raise = sizeRaise{}
}

func (c *kernelCache) recordRaiseLocked(threadID uint32, size int64) {
	earlierSize := c.getRaisedSizeLocked()
	if earlierSize > 0 && c.raise.threadID != threadID {
		threadID = 0
	}
	c.raise = sizeRaise{threadID: threadID, size: max(size, earlierSize), replyTime: getActiveTime(), requestNumber: c.lockedRequests.lastNumber.Load()}
}

// getRaisedSizeLocked returns the highest size that a reply may still set, or 0.
func (c *kernelCache) getRaisedSizeLocked() int64 {
	if c.raise.size == 0 || c.raise.requestNumber != c.lockedRequests.lastNumber.Load() || getActiveDuration(c.raise.replyTime) > kernelTimeout {
		return 0
	}
	return c.raise.size
}

// waitForInodeLock returns once the calls that hold the inode lock of descriptor have ended.
func waitForInodeLock(descriptor int) error {
	// SEEK_DATA takes that lock. Lseek answers ENXIO.
	if _, err := unix.Seek(descriptor, 0, unix.SEEK_DATA); !errors.Is(err, unix.ENXIO) {
		return err
	}
	return nil
}

// afterInodeLock calls function in the background, once the calls that hold the inode lock have ended.
func (c nodeCache) afterInodeLock(function func()) {
	c.server.cacheTasks.StartTask(func() {
		c.callOwnMount(&ownCall{}, unix.O_RDONLY, waitForInodeLock)
		function()
	})
}

// startWithInodeLock runs function in the background while the mount holds the inode lock.
// The channel receives true just before that, and false at the end, also if the mount cannot call itself.
func (c nodeCache) startWithInodeLock(function func()) <-chan bool {
	isLocked := make(chan bool, 2)
	call := &ownCall{holdInodeLock: func() {
		isLocked <- true
		function()
	}}
	isStarted := c.server.cacheTasks.StartTask(func() {
		c.callOwnMount(call, unix.O_RDONLY, waitForInodeLock)
		isLocked <- false
	})
	if !isStarted {
		isLocked <- false
	}
	return isLocked
}

// waitForUpdate returns once no prepared SETATTR reply can set the cached size below size.
// With noLimit, it also waits for a request that has no reply yet.
func (c nodeCache) waitForUpdate(size int64) {
	c.waitForUpdateWhile(func(update *attributeUpdate) bool {
		if update.replyTime.IsZero() {
			return size == noLimit
		}
		return update.size < size && !update.isPresumedApplied(update.replyTime, kernelTimeout)
	})
}

// waitForResize returns once no prepared SETATTR reply can discard or zero a store.
func (c nodeCache) waitForResize() {
	startTime := getActiveTime()
	c.waitForUpdateWhile(func(update *attributeUpdate) bool {
		if c.endedCommitCount < c.startedCommitCount {
			startTime = getActiveTime() // The truncation can be waiting for that writeback.
		}
		update.isOverdue = update.isOverdue || update.isPresumedApplied(startTime, kernelTimeout)
		return update.resizesDirtyPages && !update.isOverdue
	})
}

// waitForUpdateWhile returns once the last SETATTR request has been applied, or isRelevant, which runs under the mutex, is false.
func (c nodeCache) waitForUpdateWhile(isRelevant func(*attributeUpdate) bool) {
	c.mutex.Lock()
	update := c.update
	c.mutex.Unlock()
	isPending := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.getUpdateLocked() == update && isRelevant(update)
	}
	for update != nil && isPending() && c.server.ctx.Err() == nil {
		update.barrier.Do(func() { c.afterInodeLock(func() { c.forgetUpdate(update) }) })
		time.Sleep(kernelPollInterval)
	}
}

// waitForReplies is waitForRaises before storeSize, which can delay the reply that it would wait for.
func (c nodeCache) waitForReplies(size int64, resizeSequence uint64) {
	c.mutex.Lock()
	isRaising := c.getRaisedSizeLocked() > size
	c.mutex.Unlock()
	if !isRaising || c.lockedRequests.count.Load() == 0 {
		return
	}
	if file := c.openOwnFile(&ownCall{}); file != nil {
		defer file.close()
		c.waitForRaises(c.server.ctx, file, size, resizeSequence)
	}
}

// waitForRaises returns once nothing that admitSize has admitted can still raise the cached size of file above size,
// or size, which was read at resizeSequence, is outdated.
func (c nodeCache) waitForRaises(ctx context.Context, file *ownFile, size int64, resizeSequence uint64) {
	c.mutex.Lock()
	raise, isRaising := c.raise, c.getRaisedSizeLocked() > size
	c.mutex.Unlock()
	isApplied := false
	if isRaising {
		c.afterInodeLock(func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if isApplied = true; c.raise == raise {
				c.raise = sizeRaise{}
			}
		})
	}
	startTime, hasCallerApplied := getActiveTime(), caller.WatchReply(raise.threadID)
	pollKernel(ctx, func() bool {
		// A reply and a notification can give the same size, so the cached size alone proves neither.
		cachedSize, mayBeApplied := file.getCachedSize(), isRaising && hasCallerApplied()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// A call that has raised the size then waits for the pages that this one is reading.
		hasReached := func(raisedSize int64) bool {
			return cachedSize == raisedSize && getActiveDuration(startTime) > blockedRaiseDelay
		}
		if mayBeApplied && c.raise == raise && hasReached(raise.size) {
			c.raise = sizeRaise{}
		}
		isCanceled, isAnswered := c.cancelOutdatedStatLocked(size)
		isStored := c.storedSize <= size || isCanceled && (!isAnswered || hasReached(c.storedSize))
		for read := range c.readCounts {
			isStored = isStored || read.endOffset >= c.storedSize && hasReached(c.storedSize)
		}
		return !c.mayLowerLocked(resizeSequence) || (isApplied || c.getRaisedSizeLocked() <= size) && isStored
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRaising && c.raise == raise {
		c.raise.replyTime = getActiveTime() // A write can be waiting for a page before its raise, so the next lowering must wait too.
	}
}
