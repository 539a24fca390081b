package mount

// Every reply with the attributes of a regular file passes through this file,
// because the kernel copies its size into the cache.
//
// The kernel also prefers its cached size to a reply in two cases. lseek(SEEK_END)
// always returns the cached size. On some kernels (server.kernel.clampsSize), stat returns
// at most the cached size while a growing truncate or fallocate is outstanding. The
// mount cannot know of one, because the kernel marks the inode before it sends the
// request. There, every stat raises the cached size.

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
)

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
	case call != nil:
		return cache.answerOwnCall(ctx, call)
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
	} else if cache.recordRequest(threadID); s.kernel.clampsSize && cache.hasUpdate() && !s.inspector.IsCheckingPermission(threadID) {
		cache.waitForUpdate(noLimit) // It waits for the inode lock, which a permission check can hold.
	}
	attributes, err := s.readFileAttributes(ctx, threadID, target)
	switch {
	case err != nil:
		return nil, err
	case isSeek:
		return cache.prepareSeekReply(ctx, attributes)
	default:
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
	if c.mayHideAppend(size) {
		c.raiseSize(size) // The reply would raise it at any time.
	}
	c.admitSize(size, func() { c.recordSizeLocked(size) })
	return size
}

// prepareStatReply makes the kernel report attributes without caching them, if it may not cache their size.
func (c nodeCache) prepareStatReply(ctx context.Context, attributes *fs.Attributes) error {
	if err := c.confirmVersion(ctx, attributes.GetContentVersion()); err != nil {
		return err
	}
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	version := c.correctCache(0)
	if c.server.kernel.clampsSize {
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
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	return replaceSize(attributes, c.admitReplySize(c.correctCache(0))), nil
}

// prepareSeekReply returns once the kernel caches the size of attributes, or a later one.
// The caller of lseek holds the inode lock, which excludes SETATTR and synchronous writes.
func (c nodeCache) prepareSeekReply(ctx context.Context, attributes *fs.Attributes) (*fs.Attributes, error) {
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.subscribe()
	if err := c.confirmVersion(ctx, attributes.GetContentVersion()); err != nil {
		return nil, err
	}
	size := c.correctCache(noLimit).Length
	c.mutex.Lock()
	mayBeHigher := c.maxSize > size
	c.recordExactReplyLocked()
	c.growthCount = 0
	c.mutex.Unlock()
	if mayBeHigher {
		c.setExactSize(size)
	} else {
		c.raiseSize(size)
	}
	c.admitSize(size, func() { c.recordSizeLocked(size) })
	return replaceSize(attributes, size), nil
}

// applyUpdate runs change, which commits a SETATTR request of threadID, and returns the attributes for the reply.
func (c nodeCache) applyUpdate(
	ctx context.Context, threadID uint32, isTruncation bool, change func(context.Context) (*fs.Attributes, error),
) (attributes *fs.Attributes, err error) {
	if !c.node.isRegular {
		return change(ctx)
	}
	c.recordExclusiveRequest()
	defer c.lockedRequests.beginRequest().endRequest()
	update := c.beginUpdate(threadID)
	// The kernel holds back its writebacks during a truncation, so dropping a dirty page
	// would deadlock. It drops the pages itself when the reply changes the size.
	if isTruncation && c.isWritablyOpen() {
		if attributes, err = change(c.deferredChange.Defer(ctx)); err == nil {
			err = c.publishUnlessBlocking(ctx, kernelTimeout)
		}
		if err == nil {
			err = c.confirmVersion(ctx, attributes.GetContentVersion())
			c.waitForBufferedReads(attributes.Version, false)
		}
	} else if attributes, err = change(ctx); err == nil {
		if err = c.refreshOtherNodes(ctx); err == nil {
			c.refreshLock.lock()
			defer c.refreshLock.unlock()
			c.subscribe()
			err = c.confirmVersion(ctx, attributes.GetContentVersion())
			c.correctCache(noLimit)
		}
	}
	if err != nil {
		c.forgetUpdate(update)
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A refresh has not waited for this reply so far, so the reply must have the latest size.
	update.size, update.replyTime = c.version.Length, time.Now()
	c.recordExactReplyLocked()
	c.recordSizeLocked(update.size)
	c.allowSizeLocked(update.size)
	c.recordRaiseLocked(threadID, update.size)
	return replaceSize(attributes, update.size), nil
}
