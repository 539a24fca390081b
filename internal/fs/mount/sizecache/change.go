package sizecache

// The kernel applies the size of a SETATTR reply, and the end offset of a write, whatever has happened since the
// request. It holds the inode lock until it has done so. So a reply counts as applied once its thread sends
// another request, or once a later holder of that lock does, which can be the mount itself.

import (
	"context"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// changeState is the part of Cache that describes the changes through its node.
type changeState struct {
	// resizeCount counts the requests in service during which the kernel discards the size of a stat.
	resizeCount int
	// changeCount counts the completed changes. version includes the first versionChangeCount of them.
	changeCount, versionChangeCount int
	// unappliedUpdate is nil, or the reply to a SETATTR or FALLOCATE request.
	unappliedUpdate *unappliedUpdate
	unappliedRaise  unappliedRaise
	// raisingCalls has the replies of unappliedRaise, by the ID of their thread.
	raisingCalls   map[uint32]raisingCall
	hasLockBarrier bool
	// hasShrunk is set by a version that may be shorter than the cached size, until a holder of the inode lock has seen that lowered.
	hasShrunk bool
}

type unappliedUpdate struct {
	threadID uint32
	// watch is nil after a FALLOCATE, whose reply zeroes cached bytes. Otherwise the reply sets the cached size to size.
	watch *int64
	size  int64
}

// unappliedRaise stands for the replies that can raise the cached size to size.
type unappliedRaise struct {
	// threadID is 0 unless they all went to one thread.
	threadID uint32
	size     int64
	// loweringCount is the count of the cache at the first reply.
	loweringCount int
	// isObservable reports that nothing else can raise the cached size that far.
	isObservable bool
}

// RecordRequest notes a request of threadID, which proves that the replies to its earlier calls have been applied.
func (c *Cache) RecordRequest(threadID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if threadID != 0 && c.unappliedUpdate != nil && c.unappliedUpdate.threadID == threadID {
		c.applyUpdateLocked()
	}
	if threadID != 0 && c.unappliedRaise.threadID == threadID {
		c.applyRaiseLocked()
	}
}

// RecordWrite notes a WRITE request, whose caller holds the inode lock, at least shared.
func (c *Cache) RecordWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyUpdateLocked()
}

// RecordExclusiveRequest notes the first request of a call that holds the inode lock exclusively.
func (c *Cache) RecordExclusiveRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyUpdateLocked()
	c.applyRaiseLocked()
}

// BeginResize is RecordExclusiveRequest for a truncation, an allocation or a copy. end must precede the reply.
func (c *Cache) BeginResize() (end func()) {
	c.RecordExclusiveRequest()
	addResizes := func(count int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.resizeCount += count
		c.changed.Broadcast()
	}
	addResizes(1)
	return func() { addResizes(-1) }
}

func (c *Cache) applyUpdateLocked() {
	if update := c.unappliedUpdate; update != nil {
		if c.unappliedUpdate = nil; update.watch != nil {
			c.limitSizeLocked(update.watch, update.size)
		}
		c.changed.Broadcast()
	}
}

func (c *Cache) applyRaiseLocked() {
	if c.unappliedRaise.loweringCount == c.loweringCount && len(c.answeredStats) == 0 {
		c.minSize = max(c.minSize, c.unappliedRaise.size)
	}
	c.unappliedRaise = unappliedRaise{}
	clear(c.raisingCalls)
	c.changed.Broadcast()
}

// getUnappliedSizeLocked returns the size that a SETATTR reply may still set, or 0.
func (c *Cache) getUnappliedSizeLocked() int64 {
	if c.unappliedUpdate == nil {
		return 0
	}
	return c.unappliedUpdate.size
}

// mayReplyUndoLocked reports whether an unapplied reply may undo a raise to size or, with includesPages, damage a page that is read now.
func (c *Cache) mayReplyUndoLocked(size int64, includesPages bool) bool {
	update := c.unappliedUpdate
	return update != nil && (update.watch != nil && update.size < size || update.watch == nil && includesPages)
}

// startLockBarrierLocked queues the mount for the inode lock. While it has the lock, nothing prevents a lowering.
func (c *Cache) startLockBarrierLocked() {
	if c.hasLockBarrier {
		return
	}
	c.hasLockBarrier = true
	update, hasLocked := c.unappliedUpdate, false
	c.startStepLocked(func() {
		c.kernelInode.RunWithLock(func() {
			c.RecordExclusiveRequest()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.tryLoweringLocked(c.table.config.Lifetime)
			hasLocked, c.hasShrunk = true, c.maxSize > c.version.Length
		})
	}, func() {
		c.hasShrunk = c.hasShrunk && hasLocked
		if c.hasLockBarrier = false; c.unappliedUpdate == update {
			c.applyUpdateLocked() // The kernel has no inode.
		}
	})
}

// CompleteChange must precede the reply to a request of threadID that has changed the file. After
// that reply, the kernel raises its cached size to endOffset, which can exceed the end of the file.
func (c *Cache) CompleteChange(ctx context.Context, threadID uint32, endOffset int64) error {
	if err := c.refreshOtherNodes(ctx); err != nil {
		return err
	}
	call := c.findRaisingCall(threadID, endOffset)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.confirmVersionLocked(ctx, fs.ContentVersion{}); err != nil {
		return err
	}
	c.yieldToBufferedReadsLocked(ctx)
	target := goal{endOffset: endOffset}
	if c.set != nil {
		target.version, target.includesPages = c.version, true
		// That makes the raise observable, and keeps readahead from locking the pages that the write drops before its raise.
		if endOffset > c.version.Length && c.correctLocked(ctx, target) == nil {
			c.tryLoweringLocked(ctx)
		}
	}
	return c.admitRaiseLocked(ctx, threadID, call, target)
}

// AcknowledgeChange replaces CompleteChange for a request whose call an earlier request has completed.
// It does not fail, because the kernel would report the call as short.
func (c *Cache) AcknowledgeChange(threadID uint32, endOffset int64) {
	call := c.findRaisingCall(threadID, endOffset)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.admitRaiseLocked(c.table.config.Lifetime, threadID, call, goal{endOffset: endOffset}) // It fails only at the end of the mount.
}

func (c *Cache) admitRaiseLocked(ctx context.Context, threadID uint32, call caller.ChangeCall, target goal) error {
	c.changeCount++
	if err := c.correctLocked(ctx, target); err != nil || target.endOffset == 0 {
		return err
	}
	isObservable := c.maxSize < target.endOffset
	c.allowSizeLocked(target.endOffset)
	c.recordThreadRaiseLocked(threadID, target.endOffset)
	c.recordRaisingCallLocked(threadID, raisingCall{call, target.endOffset})
	if raise := &c.unappliedRaise; raise.size == 0 {
		*raise = unappliedRaise{threadID: threadID, size: target.endOffset, loweringCount: c.loweringCount}
	} else if raise.size = max(raise.size, target.endOffset); raise.threadID != threadID {
		raise.threadID = 0
	}
	if c.unappliedRaise.isObservable = isObservable; c.set != nil && target.endOffset > c.version.Length {
		c.startLockBarrierLocked()
	}
	return nil
}

// RecordFailedWrite precedes the reply to a failed WRITE. If its call is asynchronous, the kernel omits the raises of its earlier requests.
func (c *Cache) RecordFailedWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordLoweringLocked(c.minSize)
}

// RecordHole follows CompleteChange for a FALLOCATE that zeroes bytes. The kernel does the same to its pages
// after the reply, even if they have got a later write by then. So they count as outdated until it has done so.
func (c *Cache) RecordHole(threadID uint32) {
	c.mutex.Lock()
	c.unappliedUpdate = &unappliedUpdate{threadID: threadID}
	c.pageTimestamp, c.nextPageTimestamp = 0, 0
	hasPages := c.hasPages
	c.mutex.Unlock()
	if hasPages && c.closeGate(false) {
		c.startRefresh()
	}
}

// CompleteUpdate must precede the reply to a SETATTR of threadID that has committed version. It returns the size for that reply.
func (c *Cache) CompleteUpdate(ctx context.Context, threadID uint32, version fs.ContentVersion) (int64, error) {
	if err := c.refreshOtherNodes(ctx); err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.confirmVersionLocked(ctx, version); err != nil {
		return 0, err
	}
	c.versionChangeCount = c.changeCount
	// The writer of a later version may already have returned.
	for version = (fs.ContentVersion{}); version != c.version; {
		version = c.version
		if err := c.correctLocked(ctx, goal{version: version, includesPages: c.set != nil}); err != nil {
			return 0, err
		}
	}
	c.hasShrunk = false
	c.recordLoweringLocked(version.Length)
	c.allowSizeLocked(version.Length)
	c.unappliedUpdate = &unappliedUpdate{threadID, c.watchRaisesLocked(version.Length), version.Length}
	return version.Length, nil
}

// refreshOtherNodes follows a change through this node. Each name of a file, and each appender, has its own node.
func (c *Cache) refreshOtherNodes(ctx context.Context) error {
	return c.table.RefreshNodes(ctx, c.inode, c)
}

// RefreshNodes follows a change of inode by this mount. It skips the cache changed, which may be nil.
func (t *Table) RefreshNodes(ctx context.Context, inode uint64, changed *Cache) error {
	for _, other := range t.config.FileSystem.ListCaches(inode) {
		if other == changed || t.config.Mappings.HasCache(other) {
			continue
		}
		if err := other.Refresh(ctx, fs.ContentVersion{}); err != nil {
			return err
		}
	}
	return nil
}
