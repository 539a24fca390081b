package mount

// A splice takes a cached page without its lock or a request (filemap_get_pages), so it could read the locked pages
// of an expired node (lockedpages.go). But each call first asks fanotify for permission (rw_verify_area). The barrier
// is a fanotify group that marks the inode and answers nothing. Its callers continue when the group is closed.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxSpliceBarrierCount leaves half of the default fs.fanotify.max_user_groups to other processes.
const maxSpliceBarrierCount = 64

var spliceBarrierSlots = semaphore.NewWeighted(maxSpliceBarrierCount)

// openPermissionGroup needs CAP_SYS_ADMIN.
func openPermissionGroup() (int, error) {
	// The kernel permits a call whose event does not fit in the queue.
	return unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_UNLIMITED_QUEUE|unix.FAN_CLOEXEC, unix.O_RDONLY)
}

func markAccesses(group, descriptor int, flags uint) error {
	return unix.FanotifyMark(group, unix.FAN_MARK_ADD|flags, unix.FAN_ACCESS_PERM, descriptor, "")
}

// enableSpliceBarriers marks the filesystem with an event that the same mark ignores. Since Linux 6.14, a file
// asks for permission only if there was such a mark when it was opened.
func (s *server) enableSpliceBarriers() {
	group, err := openPermissionGroup()
	if err != nil {
		return
	}
	s.filesystemGroup = group
	context.AfterFunc(s.ctx, func() { _ = unix.Close(group) })
	cache := s.getCache(s.nodes.findNode(fuse.FUSE_ROOT_ID))
	s.hasSpliceBarriers.Store(cache.callOwnMount(&ownCall{readsAttributes: true}, unix.O_RDONLY, func(root int) error {
		if err := markAccesses(group, root, unix.FAN_MARK_FILESYSTEM|unix.FAN_MARK_IGNORED_MASK|unix.FAN_MARK_IGNORED_SURV_MODIFY); err != nil {
			return err
		}
		return markAccesses(group, root, unix.FAN_MARK_FILESYSTEM)
	}))
}

// blockSplices reports whether each later read or splice of the node waits until it has no locked page.
func (c nodeCache) blockSplices() bool {
	return (c.countLockedPages(0) == 0 || c.startSpliceBarrier()) && !c.hasUnmarkedOpen.Load()
}

// startSpliceBarrier reports whether the node has a barrier.
func (c nodeCache) startSpliceBarrier() bool {
	s := c.server
	if c.hasSpliceBarrier() {
		return true
	}
	if !s.hasSpliceBarriers.Load() {
		return false
	}
	isBlocking := make(chan bool, 2)
	return s.cacheTasks.StartTask(func() {
		defer func() { isBlocking <- false }()
		if !spliceBarrierSlots.TryAcquire(1) {
			return
		}
		defer spliceBarrierSlots.Release(1)
		// No other thread may have the group, which lasts until its last descriptor is closed.
		c.callOwnMount(&ownCall{}, unix.O_RDONLY, func(descriptor int) error {
			// The end of that group waits for the blocked calls (fsnotify_destroy_group), so a killed thread must not hold both.
			if s.ctx.Err() != nil {
				return s.ctx.Err() // Another file may have its number.
			}
			_ = unix.Close(s.filesystemGroup)
			group, err := openPermissionGroup()
			if err != nil {
				return fmt.Errorf("create a fanotify group: %w", err)
			}
			if err = markAccesses(group, descriptor, 0); err == nil {
				c.holdSpliceBarrier(func() { isBlocking <- true })
			}
			return errors.Join(err, unix.Close(group))
		})
	}) && <-isBlocking
}

func (c *kernelCache) hasSpliceBarrier() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.spliceBarrierCount > 0
}

// holdSpliceBarrier counts a barrier, calls onCounted, and returns once the node has no locked page and no expiry.
func (c nodeCache) holdSpliceBarrier(onCounted func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spliceBarrierCount++
	onCounted()
	for c.countLockedPagesLocked(0) > 0 || c.runningExpiryCount > 0 { // The end of the connection ends both.
		c.mutex.Unlock()
		time.Sleep(outagePollInterval)
		c.mutex.Lock()
	}
	c.spliceBarrierCount--
}

// waitForSpliceBarrier delays a page read, whose splice may have begun before the barrier and continue with a locked page.
func (c nodeCache) waitForSpliceBarrier(ctx context.Context) error {
	for c.hasSpliceBarrier() {
		if err := c.waitBeforeRetry(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitForEarlierSplices returns once the last page is not locked, or no such splice waits for its destination.
func (c nodeCache) waitForEarlierSplices() {
	var threadIDs []uint32
	for c.hasLockedLastPage() {
		previousIDs := threadIDs
		threadIDs = c.listEarlierSplices()
		c.waitForSplices(previousIDs) // A thread that has been woken is not listed.
		if len(threadIDs)+len(previousIDs) == 0 || !clock.Sleep(c.server.ctx, blockedExpiryDelay) {
			return
		}
	}
}

// listEarlierSplices returns their threads, in the processes that are known to use the file.
func (c nodeCache) listEarlierSplices() (threadIDs []uint32) {
	state, userIDs := c.server.inodes.findState(c.node.inode), map[uint32]struct{}{c.lastCallerID.Load(): {}}
	state.mutex.Lock()
	for handle := range state.handles {
		userIDs[handle.openerID] = struct{}{}
	}
	state.mutex.Unlock()
	isVisited := map[uint32]bool{0: true}
	for userID := range userIDs {
		processID := caller.FindProcessID(userID)
		if isVisited[processID] {
			continue
		}
		isVisited[processID] = true
		for _, threadID := range caller.ListSplicingThreads(processID, c.server.connection.device, c.node.inode) {
			if _, isReading := c.readingThreads.Load(threadID); !isReading {
				threadIDs = append(threadIDs, threadID)
			}
		}
	}
	return threadIDs
}
