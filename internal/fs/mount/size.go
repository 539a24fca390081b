package mount

// The mount has three ways to change the kernel's cached size. A notification
// raises it. The reply to a stat sets it, so the mount lowers it by a stat of its
// own. An invalidation of the attributes makes the kernel discard the sizes in
// the replies to all GETATTR and LOOKUP requests that it has already sent.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

const (
	// kernelTimeout bounds a wait for the kernel to apply a reply, which takes
	// microseconds. The wait would not end if the waiter held a lock that the kernel needs.
	kernelTimeout      = time.Second
	kernelPollInterval = 100 * time.Microsecond
	// maxStatCount allows for replies that the kernel discards because of a concurrent write.
	maxStatCount = 3
)

// errSizeUnstable means that a call that changes the size is outstanding, and is presumably waiting for the page that is being read.
var errSizeUnstable = errors.New("the kernel did not lower its cached size")

// sizeState is the part of kernelCache that describes the cached size.
type sizeState struct {
	// minSize and maxSize bound the cached size, now and after every reply that has been prepared.
	minSize, maxSize int64
	// storedSize is the size that the holder of refreshLock is giving to the kernel, or 0.
	storedSize int64
	// storingStat is nil, or the call by which setExactSize gives that size, which is the one of storedVersion.
	storingStat   *ownCall
	storedVersion fs.ContentVersion
	// loweredSize is the lowest size that the mount has begun to set since the last raise, or noLimit. The kernel
	// zeroes the rest of the page at that size, even in a pipe, so no page read may expose more meanwhile.
	loweredSize int64
	// isInflated reports that the cached size may be fs.MaxFileSize, which keeps invariant 2 without a subscription.
	isInflated bool
	// exactReplyTime is the active time of the last reply that an inflation must not overtake: one to lseek or SETATTR.
	exactReplyTime time.Time
	// exactRequestNumber is lockedRequests.lastNumber at that time.
	exactRequestNumber uint64
	// truncationRequestNumber is that of the last reply to a truncation.
	truncationRequestNumber uint64
	unappliedReplies
}

func (c *kernelCache) recordSizeLocked(size int64) {
	c.minSize, c.maxSize = min(c.minSize, size), max(c.maxSize, size)
	c.sizes.RecordSize(size)
}

// allowSizeLocked records that the cached size will rightly be as high as size.
func (s *sizeState) allowSizeLocked(size int64) {
	if s.maxSize = max(s.maxSize, size); size > s.loweredSize {
		s.loweredSize = noLimit
	}
}

// recordReply must be called before the kernel gets attributes.
func (c *kernelCache) recordReply(attributes *fs.Attributes) {
	if c.lastAttributes.Swap(attributes) == nil {
		c.sizes.RecordSize(attributes.Size) // The kernel discards a later size unless that has been recorded.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minSize, c.maxSize = min(c.minSize, attributes.Size), max(c.maxSize, attributes.Size)
}

// recordInitialSize returns the size for the reply that creates the kernel's inode.
func (c *kernelCache) recordInitialSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordSizeLocked(c.version.Length)
	c.setStableSizeLocked(c.version.Length)
	return c.version.Length
}

// pollKernel reports whether isDone has returned true within kernelTimeout of active time.
func pollKernel(ctx context.Context, isDone func() bool) bool {
	for startTime := getActiveTime(); !isDone(); {
		if getActiveDuration(startTime) > kernelTimeout || !clock.Sleep(ctx, kernelPollInterval) {
			return false
		}
	}
	return true
}

// storeSize runs store, which may raise the cached size to size. The caller holds refreshLock.
func (c nodeCache) storeSize(size int64, store func()) {
	c.waitForUpdate(size)
	c.admitSize(size, func() { c.storedSize = size })
	c.sizes.RecordSize(size)
	store()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storedSize, c.storingStat = 0, nil
}

// raiseSize makes the cached size at least size, which is that of an admitted version, and keeps older
// replies from lowering it. The caller holds refreshLock.
func (c nodeCache) raiseSize(size int64) {
	c.mutex.Lock()
	isRaised := c.minSize >= size
	if !isRaised && c.isSizeBoundedLocked(c.stableSize) {
		c.exactRaiseSequence = new(c.resizeSequence)
	}
	c.mutex.Unlock()
	if isRaised {
		return
	}
	c.storeSize(size, func() {
		c.beginRaise(size)
		c.mutex.Lock()
		// A truncation does not wait for refreshLock, and may have set a lower size since.
		isCurrent, updateCount := size <= c.admittedVersion.Length || size == fs.MaxFileSize, c.updateCount
		if isCurrent {
			c.minSize, c.notificationTime = size, getActiveTime()
		}
		c.mutex.Unlock()
		if isCurrent {
			c.notifySize(size)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.raisingSize = 0; isCurrent && c.updateCount == updateCount {
			c.setStableSizeLocked(max(c.stableSize, size))
		}
	})
}

// notifySize tells the kernel that the size is at least size.
func (c nodeCache) notifySize(size int64) {
	// The kernel makes the inode of a created file only after the reply.
	pollKernel(c.server.ctx, func() bool {
		c.server.connection.invalidateAttributes(c.node.id)
		return c.server.connection.raiseSize(c.node.id, size) || !c.isOpen()
	})
}

func (c *kernelCache) isOpen() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.handleCount > 0
}

// setExactSize gives the kernel the size of version, which was read at resizeSequence, unless concurrent calls prevent that.
// The caller holds refreshLock.
func (c nodeCache) setExactSize(version fs.ContentVersion, resizeSequence uint64) {
	if !c.mayLower(resizeSequence) {
		return
	}
	size := version.Length
	if c.isWritablyOpen() {
		c.raiseSize(size) // A page read may have lowered the size further, and a raise by the stat would show unstable pages.
	}
	c.waitForReplies(size, resizeSequence)
	c.storeSize(size, func() {
		stat := &ownCall{size: size, resizeSequence: resizeSequence}
		file := c.openOwnFile(stat)
		if file == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.setStableSizeLocked(min(c.stableSize, size)) // The next reply to a program lowers the size.
			return
		}
		stat.setsSize.Store(true)
		c.mutex.Lock()
		c.storingStat, c.storedVersion = stat, version
		c.mutex.Unlock()
		defer file.close()
		c.waitForRaises(c.server.ctx, file, size, resizeSequence)
		c.server.connection.invalidateAttributes(c.node.id)
		for statCount := 0; c.prepareStat(file.getCachedSize(), version, resizeSequence) && statCount < maxStatCount; statCount++ {
			c.loweringCount.Add(1)
			file.run(statDescriptor)
			c.endSizingStat(stat)
		}
	})
}

// prepareStat reports whether setExactSize needs a stat to change cachedSize to the size of version.
func (c nodeCache) prepareStat(cachedSize int64, version fs.ContentVersion, resizeSequence uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := version.Length
	if !c.storingStat.setsSize.Load() || !c.mayLowerLocked(resizeSequence) || c.isBelowShownSizeLocked(version) {
		return false
	}
	c.setStableSizeLocked(min(c.stableSize, size))
	if cachedSize == size {
		c.isInflated, c.maxSize = false, max(size, c.getRaisedSizeLocked())
	} else if cachedSize > size && c.hasPages {
		c.loweredSize = size
		c.dropPagesLocked(0)
	} else if cachedSize > size && c.mayBeDirty {
		c.loweredSize = size
	}
	return cachedSize != size
}

// cancelOutdatedStatLocked stops setExactSize, which waits for every page read, if one has found a later version
// that ends at the lower size. It reports whether it has done so, and whether a stat has already been given the old size.
func (c *kernelCache) cancelOutdatedStatLocked(size int64) (isCanceled, isAnswered bool) {
	if c.storingStat == nil || c.storedSize <= size || c.newestPageVersion.Length != size || !c.newestPageVersion.IsAfter(c.storedVersion) {
		return false, false
	}
	c.storingStat.setsSize.Store(false)
	_, isAnswered = c.answeredStats[c.storingStat]
	return true, isAnswered
}

// lowerSize makes the cached size at most size, for a page read that ends there. The kernel would
// do that itself, but not if anything has updated the inode's attributes since it sent the request.
// It returns errTruncated if a truncation has begun since size was read at resizeSequence, or if version is outdated.
func (c nodeCache) lowerSize(ctx context.Context, size int64, version fs.ContentVersion, resizeSequence uint64) error {
	size, mayLower := c.beginLowering(size, version, resizeSequence)
	if !mayLower {
		return errTruncated
	}
	c.sizes.RecordSize(size)
	file := c.openOwnFile(&ownCall{})
	if file == nil {
		return nil
	}
	defer file.close()
	c.waitForRaises(ctx, file, size, resizeSequence)
	c.server.connection.invalidateAttributes(c.node.id)
	stat := newSizingCall(size, resizeSequence)
	var isStatRunning atomic.Bool
	isLowered := pollKernel(ctx, func() bool {
		if file.getCachedSize() <= size || !c.mayLower(resizeSequence) {
			return true
		}
		if !isStatRunning.Swap(true) {
			c.loweringCount.Add(1)
			// After it has set the size, the stat waits for the pages that the caller is reading.
			c.server.cacheTasks.StartTask(func() {
				c.callOwnMount(stat, unix.O_PATH, statDescriptor)
				c.endSizingStat(stat)
				isStatRunning.Store(false)
			})
		}
		return false
	})
	stat.setsSize.Store(false)
	c.server.connection.invalidateAttributes(c.node.id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !c.mayLowerLocked(resizeSequence):
		return errTruncated
	case !isLowered:
		return fmt.Errorf("%w of inode %#x to %d within %s", errSizeUnstable, c.node.inode, size, kernelTimeout)
	}
	c.maxSize = max(size, c.getRaisedSizeLocked())
	return nil
}

// beginLowering returns the size that a page read must set if the file ends at size.
func (c *kernelCache) beginLowering(size int64, version fs.ContentVersion, resizeSequence uint64) (loweredSize int64, mayLower bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.mayLowerLocked(resizeSequence) || c.isBelowShownSizeLocked(version) {
		return 0, false
	}
	c.loweredSize = min(c.getShowableSizeLocked(), size)
	c.setStableSizeLocked(min(c.stableSize, c.loweredSize))
	return c.loweredSize, true
}

// needsInflationLocked reports whether the node has a reader that writers may not wait for.
func (c *kernelCache) needsInflationLocked() bool {
	return c.readerCount > 0 && (c.set == nil || c.runningExpiryCount > 0 || c.set.HasExpired())
}

// recordExactReplyLocked precedes the reply to an lseek or a SETATTR. needsInflationLocked must be false.
func (c *kernelCache) recordExactReplyLocked() {
	c.exactReplyTime, c.exactRequestNumber = getActiveTime(), c.lockedRequests.lastNumber.Load()
}
