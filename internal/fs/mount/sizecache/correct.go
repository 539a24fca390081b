package sizecache

import (
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// correctionState is the part of Cache that describes the running drop and raise.
type correctionState struct {
	isDropping bool
	// raisingSize is 0 unless a call of raiseSize is running.
	raisingSize int64
}

// goal is the state that correctLocked establishes.
type goal struct {
	// The cached size is at least that of version, or that of a later version.
	version fs.ContentVersion
	// includesPages means that no cached page is older than version.
	includesPages bool
	// endOffset is the size to which the reply of the caller then raises the cached size, or 0.
	endOffset int64
}

// Refresh implements fs.Cache.
func (c *Cache) Refresh(ctx context.Context, version fs.ContentVersion) error {
	ctx, cancel := c.table.withLifetime(ctx)
	defer cancel()
	if err := c.refresh(ctx, version); err != nil {
		return err
	}
	c.kernelInode.RecordRefresh()
	return nil
}

// PrepareOpen follows AddHandle, for an open that has read version. It does not wait for the refresh of a change that has not returned.
func (c *Cache) PrepareOpen(ctx context.Context, version fs.ContentVersion) error {
	c.mutex.Lock()
	isCovered := c.set == nil || c.isCurrentLocked()
	c.mutex.Unlock()
	if isCovered {
		return nil
	}
	return c.refresh(ctx, version)
}

func (c *Cache) refresh(ctx context.Context, observed fs.ContentVersion) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordLapseLocked()
	expiryCount := c.expiryCount
	period, err := c.confirmVersionLocked(ctx, observed)
	if err != nil {
		return err
	}
	if err := c.correctLocked(ctx, goal{version: c.version, includesPages: true}); err != nil {
		return err
	}
	// A SETATTR that sets a higher size would prevent the lowering while it waits for the page of a later read.
	for c.getUnappliedSizeLocked() > c.version.Length && c.readerCount > 0 {
		c.startLockBarrierLocked()
		if err := c.changed.Wait(ctx, &c.mutex); err != nil {
			return err
		}
	}
	if c.expiryCount == expiryCount {
		c.recordRefreshLocked(period)
	}
	c.yieldToBufferedReadsLocked(ctx)
	if c.maxSize <= c.version.Length && !c.mayHaveOutdatedWriteLocked() {
		return nil
	}
	c.mutex.Unlock()
	release, err := c.table.loweringSlots.Acquire(ctx, 1)
	if c.mutex.Lock(); err == nil {
		defer func() { release(ctx.Err() == nil) }()
		c.excludeOutdatedWritesLocked(ctx)
		c.tryLoweringLocked(ctx)
	}
	return err
}

// correctLocked returns once target holds. The mutex is released meanwhile.
func (c *Cache) correctLocked(ctx context.Context, target goal) (err error) {
	for hasInode := c.hasSize; err == nil && hasInode; {
		size := min(target.version.Length, c.version.Length)
		requiredSize := max(size, target.endOffset)
		isHighEnough := c.minSize >= size || target.endOffset >= size
		hasOldPages := target.includesPages && c.hasPages && c.pageTimestamp < target.version.Timestamp
		mustWaitForReads := target.includesPages && c.hasOlderBufferedReadLocked(target.version)
		switch {
		case !hasOldPages && isHighEnough && !mustWaitForReads && c.getValidSizeLocked() >= requiredSize:
			return nil
		case c.hasOlderBufferedReadLocked(target.version):
			err = c.pollBufferedReadsLocked(ctx)
		case c.mayReplyUndoLocked(requiredSize, hasOldPages):
			c.startLockBarrierLocked()
			err = c.changed.Wait(ctx, &c.mutex)
		case c.isDropping || c.getMinStatSizeLocked() < requiredSize:
			err = c.changed.Wait(ctx, &c.mutex)
		case hasOldPages:
			c.dropPagesLocked(0, target.version.Timestamp)
		case c.shortPageEnd < requiredSize:
			c.dropPagesLocked(c.shortPageEnd, c.pageTimestamp)
		case c.unappliedRaise.isObservable && c.unappliedRaise.size <= size:
			c.readCachedSizeLocked() // The mount's raise would hide that one.
			c.allowSizeLocked(size)
		default:
			c.startRaiseLocked(size, func() { hasInode = false })
			err = c.changed.Wait(ctx, &c.mutex)
		}
	}
	if err != nil {
		return fmt.Errorf("correct the kernel's cache of inode %#x: %w", c.inode, err)
	}
	return nil
}

// getValidSizeLocked returns the highest cached size that exposes no zeros beyond the end of a file.
func (c *Cache) getValidSizeLocked() int64 {
	return min(c.shortPageEnd, c.droppedShortPageEnd, c.getMinStatSizeLocked())
}

// startRaiseLocked starts a raise to size, unless one is running. onAbsence runs under the mutex if the kernel has forgotten the node.
func (c *Cache) startRaiseLocked(size int64, onAbsence func()) {
	if c.raisingSize != 0 {
		return
	}
	c.raisingSize = size
	c.allowSizeLocked(size)
	isRaised, loweringCount, mayBeUndone := false, c.loweringCount, c.mayReplyUndoLocked(size, false)
	c.startStepLocked(func() {
		c.kernelInode.RecordSize(size)
		// The kernel makes the inode of a created file only after the reply.
		if isRaised = c.raiseSize(size); !isRaised {
			time.Sleep(pollInterval)
		}
	}, func() {
		c.raisingSize = 0
		if isRaised && !mayBeUndone && c.loweringCount == loweringCount {
			c.minSize = max(c.minSize, size)
		} else if !isRaised && c.handleCount == 0 {
			onAbsence()
		}
	})
}

// dropPagesLocked drops the pages from offset, which is at most shortPageEnd. The
// remaining ones are then no older than timestamp. The mutex is released meanwhile.
func (c *Cache) dropPagesLocked(offset, timestamp int64) {
	threadIDs := c.shortReadThreadIDs
	c.isDropping, c.droppedShortPageEnd, c.shortPageEnd, c.shortReadThreadIDs = true, c.shortPageEnd, noLimit, nil
	c.nextPageTimestamp = timestamp
	c.mutex.Unlock()
	c.invalidatePages(offset, pagereads.SkipSuspended)
	waitForSplices(threadIDs, caller.WatchProgress)
	c.mutex.Lock()
	c.isDropping, c.droppedShortPageEnd, c.pageTimestamp = false, noLimit, c.nextPageTimestamp
	c.changed.Broadcast()
}

func (c *Cache) invalidatePages(offset int64, mode pagereads.SkipMode) {
	config := &c.table.config
	c.reads.DropPages(pagereads.NewSuffix(offset), mode, config.Tasks, func(offset, length int64) {
		config.Connection.InvalidatePages(c.nodeID, offset, length)
	})
}

// waitForSplices follows the drop of a short page that threadIDs have read. A splice
// keeps its page, and only then looks at the cached size. All threads share one timeout.
func waitForSplices(threadIDs []uint32, watchProgress func(threadID uint32) (hasProgressed func() bool)) {
	var pending []func() bool
	for _, threadID := range threadIDs {
		pending = append(pending, watchProgress(threadID))
	}
	for startTime := time.Now(); len(pending) > 0 && time.Since(startTime) < kernelTimeout; {
		if pending[0]() {
			pending = pending[1:]
		} else {
			time.Sleep(pollInterval)
		}
	}
}
