package sizecache

// The kernel copies the size of each attribute reply into its cache, at an unknown time, and then zeroes the cached
// bytes beyond it. But it discards a reply if the size has changed since the request. So a reply that has the
// cached size of some instant after its request changes nothing, and the mount makes the kernel discard any other.

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/fs"
)

// InitializeSize replaces PrepareOpen for a CREATE, and returns the size for its reply.
func (c *Cache) InitializeSize(ctx context.Context, version fs.ContentVersion) (int64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	period, err := c.confirmVersionLocked(ctx, version)
	if err != nil {
		return 0, err
	}
	c.initializeSizeLocked()
	c.refreshedPeriod = period
	return c.maxSize, nil
}

func (c *Cache) initializeSizeLocked() {
	if !c.hasSize {
		c.hasSize, c.minSize, c.maxSize = true, c.version.Length, c.version.Length
		c.kernelInode.RecordSize(c.maxSize)
	}
}

// PrepareLookupReply returns the size for a reply that gives the kernel an entry of version. No program sees that size.
func (c *Cache) PrepareLookupReply(ctx context.Context, version fs.ContentVersion) (int64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.showVersionLocked(ctx, version); err != nil {
		return 0, err
	}
	c.admitReplySizeLocked(c.minSize)
	return c.minSize, nil
}

// PrepareStatReply precedes a GETATTR reply to threadID with the size of version.
func (c *Cache) PrepareStatReply(ctx context.Context, threadID uint32, version fs.ContentVersion) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.admitReplySizeLocked(version.Length)
	if c.mayReplyUndoLocked(version.Length, false) {
		// The raise waits for the inode lock, which a permission check can hold.
		c.mutex.Unlock()
		ignoresSize := c.table.config.Inspector.IsCheckingPermission(threadID)
		if c.mutex.Lock(); ignoresSize {
			return nil
		}
	}
	return c.showVersionLocked(ctx, version)
}

// GetUnchangedSize returns the size for a reply that must not wait. The kernel applies its other attributes if the cached size is known.
func (c *Cache) GetUnchangedSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.minSize == c.maxSize {
		return c.minSize
	}
	if size := c.readCachedSizeLocked(); size != noLimit {
		return size
	}
	c.admitReplySizeLocked(c.minSize)
	return c.minSize
}

// admitReplySizeLocked makes the kernel discard the outstanding attribute replies, unless it is known to cache size.
func (c *Cache) admitReplySizeLocked(size int64) {
	if c.minSize != size || c.maxSize != size {
		c.invalidateAttributes()
	}
}

// showVersionLocked returns once a program may be told the size of version. The mutex is released meanwhile.
func (c *Cache) showVersionLocked(ctx context.Context, version fs.ContentVersion) error {
	if _, err := c.confirmVersionLocked(ctx, version); err != nil {
		return err
	}
	if c.initializeSizeLocked(); c.minSize >= min(version.Length, c.version.Length) && c.maxSize <= c.version.Length {
		return nil
	}
	// The caller can hold the inode lock that the raise waits for.
	bounded, cancel := context.WithTimeout(ctx, kernelTimeout)
	defer cancel()
	if c.correctLocked(bounded, goal{version: version}) != nil {
		c.raiseUnprovenLocked(ctx, version)
		c.mutex.Unlock()
		defer c.mutex.Lock()
		if c.closeGate(true) {
			c.startRefresh()
		}
		return ctx.Err()
	}
	// Nothing could prove a lowering below the end of a write that may still raise the size.
	if c.maxSize > c.version.Length && c.unappliedRaise.size > c.version.Length {
		defer c.startLockBarrierLocked()
	}
	if c.maxSize > c.version.Length && c.set == nil && c.versionChangeCount != c.changeCount {
		if err := c.readVersionLocked(ctx); err != nil {
			return err
		}
	}
	c.tryLoweringLocked(bounded)
	return nil
}

// raiseUnprovenLocked raises the cached size although an unapplied reply may undo the raise.
// During a truncation, stat returns at most the cached size. The mutex is released meanwhile.
func (c *Cache) raiseUnprovenLocked(ctx context.Context, version fs.ContentVersion) {
	if !c.isDropping && c.shortPageEnd < version.Length {
		c.dropPagesLocked(c.shortPageEnd, c.pageTimestamp)
	}
	if size := min(version.Length, c.version.Length); c.getValidSizeLocked() >= size && !c.hasOlderBufferedReadLocked(version) {
		c.startRaiseLocked(size, func() {})
		ctx, cancel := context.WithTimeout(ctx, kernelTimeout)
		defer cancel()
		for c.raisingSize != 0 && c.changed.Wait(ctx, &c.mutex) == nil {
		}
	}
}

// readVersionLocked makes c.version include the node's own changes. The mutex is released meanwhile.
func (c *Cache) readVersionLocked(ctx context.Context) error {
	changeCount := c.changeCount
	c.mutex.Unlock()
	attributes, err := c.table.config.FileSystem.GetAttributes(ctx, c.inode)
	if c.mutex.Lock(); err == nil {
		_, err = c.confirmVersionLocked(ctx, attributes.GetContentVersion())
	}
	if err == nil {
		c.versionChangeCount = max(c.versionChangeCount, changeCount)
	}
	return err
}

// ShowBytes precedes the reply to a direct read up to endOffset, which can be of a change whose refresh has yet to raise the cached size.
func (c *Cache) ShowBytes(ctx context.Context, endOffset int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if endOffset <= max(c.minSize, c.unappliedRaise.size) {
		return nil
	}
	if err := c.readVersionLocked(ctx); err != nil {
		return err
	}
	return c.correctLocked(ctx, goal{version: c.version})
}

// PrepareSeekReply returns the size for the GETATTR of lseek(SEEK_END), once the kernel caches that of version or a
// later one. lseek returns the cached size, and not the size of the reply. Its caller holds the inode lock.
func (c *Cache) PrepareSeekReply(ctx context.Context, version fs.ContentVersion) (int64, error) {
	c.RecordExclusiveRequest()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.confirmVersionLocked(ctx, version); err != nil {
		return 0, err
	}
	c.versionChangeCount = c.changeCount
	for {
		if err := c.correctLocked(ctx, goal{version: c.version}); err != nil {
			return 0, err
		}
		if c.maxSize <= c.version.Length {
			c.admitReplySizeLocked(c.minSize)
			return c.minSize, nil
		}
		if c.tryLoweringLocked(ctx); c.maxSize <= c.version.Length {
			continue
		}
		if err := c.pollBufferedReadsLocked(ctx); err != nil {
			return 0, fmt.Errorf("lower the cached size of inode %#x: %w", c.inode, err)
		}
	}
}
