package mount

// Every reply with the attributes of a regular file passes through this file,
// because the kernel copies its size into the cache.
//
// The kernel also prefers its cached size to a reply in two cases. lseek(SEEK_END)
// always returns the cached size. On some kernels (server.kernel.ClampsSize), stat returns
// at most the cached size while a growing truncate or fallocate is outstanding. The
// mount cannot know of one, because the kernel marks the inode before it sends the
// request. There, every stat raises the cached size.

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// retryInterval is that of waitBeforeRetry.
const retryInterval = time.Millisecond

func replaceSize(attributes *fs.Attributes, size int64) *fs.Attributes {
	if attributes.Size == size {
		return attributes
	}
	replaced := *attributes
	replaced.Size = size
	return &replaced
}

// readAttributes returns the reply to a GETATTR or STATX request with getattrFlags.
func (s *server) readAttributes(ctx context.Context, threadID uint32, target *node, getattrFlags uint32, handleID uint64) (*fs.Attributes, error) {
	cache := s.getCache(target)
	switch call := s.findOwnCall(threadID); {
	case call != nil && !call.readsAttributes && target.id == fuse.FUSE_ROOT_ID:
		return target.directoryAttributes.Load(), nil // openNode opens the root.
	case target.directoryAttributes.Load() != nil:
		return s.readDirectoryAttributes(ctx, threadID, target)
	case !target.isRegular:
		return s.fileSystem.GetAttributes(ctx, target.inode)
	case call != nil && call.maySeek != nil:
		if !call.maySeek() {
			return nil, syscall.ENXIO
		}
	case call != nil:
		return cache.answerOwnCall(ctx, call)
	case s.lacksHandles.Load() && !cache.isOpen() || cache.lastCallerID.Load() == 0:
		cache.lastCallerID.Store(threadID) // This can be the permission check of the first open.
	}
	// Of the calls on a file with direct I/O, only lseek names its handle.
	isSeek := getattrFlags&fuse.FUSE_GETATTR_FH != 0
	if isSeek {
		if handle := s.files.find(handleID); handle != nil && handle.isBuffered && !s.inspector.IsSeeking(threadID) {
			return cache.readBufferedAttributes(ctx, threadID, handle)
		}
		cache.recordLockedRequest(threadID)
		cache.recordExclusiveRequest()
		defer cache.lockedRequests.beginRequest().endRequest()
	} else if cache.recordRequest(threadID); s.kernel.ClampsSize && cache.hasUpdate() && !s.inspector.IsCheckingPermission(threadID) {
		cache.waitForUpdate(noLimit) // It waits for the inode lock, which a permission check can hold.
	}
	attributes, err := s.readFileAttributes(ctx, threadID, target)
	switch {
	case err != nil:
		return nil, err
	case isSeek:
		return cache.prepareSeekReply(ctx, attributes)
	default:
		defer s.settleSizes(target)
		return attributes, cache.prepareStatReply(ctx, attributes)
	}
}

// admitReplySize returns the size that the kernel may cache for version. The caller holds refreshLock.
func (c nodeCache) admitReplySize(version fs.ContentVersion) int64 {
	c.mutex.Lock()
	size := version.Length
	if c.isInflated && c.needsInflationLocked() {
		size = fs.MaxFileSize
	}
	c.mutex.Unlock()
	var mayDiscardStores bool
	c.admitSize(size, func() {
		c.recordSizeLocked(size)
		// An expiry has kept correctCache from lowering the size. A mapping counts as a reader.
		mayDiscardStores = c.mayBeDirty && c.readerCount > 0 && size < c.stableSize
	})
	if mayDiscardStores {
		c.server.connection.invalidateAttributes(c.node.id)
	}
	return size
}

// prepareStatReply makes the kernel report attributes without caching them, if it may not cache their size.
func (c nodeCache) prepareStatReply(ctx context.Context, attributes *fs.Attributes) error {
	if err := c.confirmVersion(ctx, attributes.GetContentVersion()); err != nil {
		return err
	}
	if size, isAdmitted := c.admitUnchangedSize(); isAdmitted && size == attributes.Size {
		return nil
	}
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	version := c.correctCache(0)
	if c.server.kernel.ClampsSize {
		c.raiseSize(version.Length)
	}
	if c.admitReplySize(version) != attributes.Size {
		c.server.connection.invalidateAttributes(c.node.id)
	}
	return nil
}

// prepareLookupReply returns the attributes for the reply to a LOOKUP, whose size no caller sees.
func (c nodeCache) prepareLookupReply(ctx context.Context, attributes *fs.Attributes) (*fs.Attributes, error) {
	if !c.node.isRegular {
		return attributes, nil
	}
	if err := c.confirmVersion(ctx, attributes.GetContentVersion()); err != nil {
		return nil, err
	}
	if size, isAdmitted := c.admitUnchangedSize(); isAdmitted {
		return replaceSize(attributes, size), nil
	}
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	return replaceSize(attributes, c.admitReplySize(c.correctCache(0))), nil
}

// subscribeAndLock acquires refreshLock at a time when the size needs no inflation, unless it fails.
// It waits for the cluster without the lock, so that an outage delays no other holder.
func (c nodeCache) subscribeAndLock(ctx context.Context, observed fs.ContentVersion) error {
	for {
		set := c.subscribe()
		if err := c.confirmVersion(ctx, observed); err != nil {
			return err
		}
		c.refreshLock.lock()
		c.mutex.Lock()
		isSubscribed := c.set == set && !c.needsInflationLocked()
		c.mutex.Unlock()
		if isSubscribed {
			return nil
		}
		c.refreshLock.unlock()
		if err := c.waitBeforeRetry(ctx); err != nil {
			return err
		}
	}
}

// waitBeforeRetry delays a request that an expiry or a truncation has outdated.
func (c nodeCache) waitBeforeRetry(ctx context.Context) error {
	if !clock.Sleep(ctx, retryInterval) {
		return fmt.Errorf("wait for the cached size of inode %#x: %w", c.node.inode, ctx.Err())
	}
	return nil
}

// prepareSeekReply returns once the kernel caches the size of attributes, or a later one.
// The caller of lseek holds the inode lock, which excludes SETATTR and synchronous writes.
func (c nodeCache) prepareSeekReply(ctx context.Context, attributes *fs.Attributes) (*fs.Attributes, error) {
	for {
		if err := c.subscribeAndLock(ctx, attributes.GetContentVersion()); err != nil {
			return nil, err
		}
		size, isExact := c.makeSizeExact()
		c.refreshLock.unlock()
		if isExact {
			return replaceSize(attributes, size), nil
		}
	}
}

// makeSizeExact reports false if an expiry has interfered. The caller holds refreshLock.
func (c nodeCache) makeSizeExact() (size int64, isExact bool) {
	resizeSequence := c.getTruncationState().resizeSequence
	version := c.correctCache(noLimit)
	size = version.Length
	c.mutex.Lock()
	mayBeHigher := c.maxSize > size
	c.mutex.Unlock()
	if mayBeHigher {
		c.setExactSize(version, resizeSequence)
	} else {
		c.raiseSize(size)
	}
	c.admitSize(size, func() {
		if isExact = c.resizeSequence == resizeSequence && !c.needsInflationLocked() && !c.isBelowShownSizeLocked(version); isExact {
			c.recordSizeLocked(size)
			c.recordExactReplyLocked()
		}
	})
	return size, isExact
}
