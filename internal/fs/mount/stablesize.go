package mount

// The kernel zeroes the part of a cached page that lies beyond its cached size, in place and without
// a request: at a writeback, and after a reply that changes the size. Those zeros are not stores.
//
// The stable size is the offset below which that cannot happen. A page that has bytes of the file
// beyond it is unstable. A writeback ignores the zeros in such bytes, and the page is dropped before
// the cached size rises, and so before any call shows those bytes to a program that might store there.
// A mapping shows them without a call, so they are supplied as zeros if the cached size is known to exclude them.

import (
	"context"
	"os"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// stableSizeState is the part of kernelCache that describes the stable size.
type stableSizeState struct {
	stableSize int64
	// unstableOffset is the lowest offset of an unstable byte that may be cached, or noLimit.
	unstableOffset int64
	// raisingSize is the size of the raise in progress, or 0. A page read with unstable bytes waits for it.
	raisingSize int64
	// notificationTime is zero, or the active time from which that raise can be waiting for the lock of a page.
	notificationTime time.Time
	// exactRaiseSequence is nil, or resizeSequence at the start of a raise from a cached size that was the stable size.
	exactRaiseSequence *uint64
	// admittedVersion is the newest version that a refresh or a SETATTR reply has begun to give to the kernel.
	admittedVersion fs.ContentVersion
}

// beginRaise drops the unstable pages, and makes later reads of such pages wait. The caller holds refreshLock.
func (c nodeCache) beginRaise(size int64) {
	c.mutex.Lock()
	offset, threadIDs := c.unstableOffset, c.shortReadThreadIDs
	c.exactRaiseSequence = nil
	c.raisingSize, c.notificationTime, c.unstableOffset = size, time.Time{}, noLimit
	c.mutex.Unlock()
	if offset != noLimit {
		c.dropPagesAroundReads(offset-offset%int64(os.Getpagesize()), false)
		c.waitForSplices(threadIDs)
	}
}

// waitForRaiseLocked delays a page read whose bytes end at endOffset while a raise or an inflation is about to make some of them stable.
// It returns the stable size for that read. The mutex is released meanwhile.
func (c nodeCache) waitForRaiseLocked(endOffset int64) (stableSize int64) {
	for c.mayBeDirty && endOffset > c.stableSize && (c.raisingSize > c.stableSize || c.runningExpiryCount > 0) && c.server.ctx.Err() == nil {
		raisingSize, updateCount, notificationTime := c.raisingSize, c.updateCount, c.notificationTime
		// After it has raised the size, the notification can be waiting for the page of this read.
		mayBeBlocked := raisingSize > c.stableSize && !notificationTime.IsZero()
		if mayBeBlocked && getActiveDuration(notificationTime) > inodeLockTimeout {
			break
		}
		c.mutex.Unlock()
		time.Sleep(kernelPollInterval)
		isRaised := mayBeBlocked && c.hasRaisedSize(raisingSize, notificationTime)
		c.mutex.Lock()
		if isRaised && c.raisingSize == raisingSize && c.updateCount == updateCount {
			return max(c.stableSize, raisingSize)
		}
	}
	return c.stableSize
}

// findStableSizeLocked is waitForRaiseLocked, and also reports whether the cached size excludes the bytes beyond the stable size.
// From a truncation until the next refresh, only the kernel can tell that.
func (c nodeCache) findStableSizeLocked(endOffset int64) (stableSize int64, isSizeBounded bool) {
	// The reply to a truncation in service can raise it too, but the kernel then drops the pages.
	mayRise := func() bool {
		return c.isInflated || c.runningExpiryCount > 0 || c.raisingSize != 0 || c.storingStat != nil || c.getRaisedSizeLocked() > c.stableSize
	}
	for {
		stableSize = c.waitForRaiseLocked(endOffset)
		if isSizeBounded = c.isSizeBoundedLocked(stableSize); isSizeBounded || !c.mayBeDirty || endOffset <= stableSize || mayRise() {
			return stableSize, isSizeBounded
		}
		resizeSequence := c.resizeSequence
		c.mutex.Unlock()
		cachedSize, _ := c.readCachedSize(noLimit)
		c.mutex.Lock()
		if c.resizeSequence == resizeSequence && c.stableSize == stableSize && !mayRise() {
			return stableSize, cachedSize <= stableSize
		}
	}
}

// hasRaisedSize reports whether the notification of size that began at notificationTime has taken effect.
func (c nodeCache) hasRaisedSize(size int64, notificationTime time.Time) bool {
	file := c.openOwnFile(&ownCall{})
	if file == nil {
		return getActiveDuration(notificationTime) > blockedRaiseDelay
	}
	defer file.close()
	return file.getCachedSize() >= size
}

// storeSuppliedPagesLocked copies the pages of a read at offset, of which length bytes are within the file.
func (c nodeCache) storeSuppliedPagesLocked(pages []byte, offset int64, length int, stableSize int64, isSizeBounded bool) {
	if !c.mayBeDirty {
		return
	}
	if offset+int64(length) > stableSize && isSizeBounded {
		length, c.unstableOffset = int(max(0, stableSize-offset)), min(c.unstableOffset, stableSize)
	}
	clear(pages[length:])
	c.copies.replacePages(pages, offset)
	if c.mayZeroPagesLocked() {
		stableSize = min(stableSize, c.update.zeroedOffset)
	}
	for _, stat := range c.answeredStats {
		stableSize = min(stableSize, stat.size)
	}
	if endOffset := offset + int64(length); endOffset > stableSize {
		c.markUnstableLocked(max(offset, stableSize), endOffset)
	}
}

// isSizeBoundedLocked reports whether the cached size cannot exceed stableSize before the unstable pages are dropped.
func (c *kernelCache) isSizeBoundedLocked(stableSize int64) bool {
	return c.resizeSequence%2 == 0 && (c.maxSize <= stableSize || c.exactRaiseSequence != nil && *c.exactRaiseSequence == c.resizeSequence)
}

func (c *kernelCache) markUnstableLocked(offset, endOffset int64) {
	if c.copies.markUnstable(offset, endOffset) {
		c.unstableOffset = min(c.unstableOffset, offset)
	}
}

// setStableSizeLocked must precede whatever lowers the cached size to size, and follow whatever raises it.
func (c *kernelCache) setStableSizeLocked(size int64) {
	if size < c.stableSize {
		// The kernel discards the later pages.
		c.markUnstableLocked(size, roundUpToPage(size))
	}
	c.stableSize = size
}

// admitVersion reports whether the size of version is still to be given to the kernel. A truncation may have given it a later one.
func (c *kernelCache) admitVersion(version fs.ContentVersion) (updateCount int, isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.admittedVersion.IsAfter(version) {
		return c.updateCount, false
	}
	c.admittedVersion = version
	return c.updateCount, true
}

func (c *kernelCache) getAdmittedVersion() fs.ContentVersion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.admittedVersion
}

// stabilizePages follows the raise of the cached size for version, and drops the unstable pages.
// updateCount is the result of admitVersion. The caller holds refreshLock.
func (c nodeCache) stabilizePages(version fs.ContentVersion, updateCount int) {
	c.waitForResize()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A later SETATTR reply has set the stable size itself.
	if c.updateCount == updateCount && !c.admittedVersion.IsAfter(version) &&
		(version.Length > c.stableSize || !c.isInflated && !c.isBelowShownSizeLocked(version)) {
		c.setStableSizeLocked(version.Length)
	}
	if offset := c.unstableOffset; offset != noLimit {
		c.unstableOffset = noLimit
		c.dropPagesLocked(min(offset, c.shortReadEnd))
	}
}

// showDirectRead precedes the reply to a direct read up to endOffset. Its bytes can be of a change whose refresh has yet
// to raise the cached size, and a program may use them through a mapping next.
func (s *server) showDirectRead(handle *fileHandle, endOffset int64) {
	c := s.getCache(handle.node)
	c.mutex.Lock()
	// A refresh to an older version would lower an inflated size below these bytes.
	mayBeLowered := c.mayBeDirty && c.isInflated && endOffset > c.admittedVersion.Length
	needsRefresh := (c.mayBeDirty || c.hasPages) && endOffset > c.stableSize || mayBeLowered
	c.mutex.Unlock()
	if !needsRefresh {
		return
	}
	// A failure means an outage, in which the expiry inflates the size.
	task := s.startTask(handle.inode, 0, func(ctx context.Context) error {
		attributes, err := s.fileSystem.GetAttributes(ctx, c.node.inode)
		if err != nil {
			return err
		}
		return c.refreshCache(ctx, attributes.GetContentVersion())
	})
	<-task.done
}
