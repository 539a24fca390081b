package mount

import (
	"bytes"
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// blockedRefreshDelay is the duration after which a refresh is presumed to be waiting for a writeback.
const blockedRefreshDelay = 2 * time.Millisecond

// writePages serves the writeback of dirty pages.
func (s *server) writePages(input *fuse.WriteIn, data []byte) fuse.Status {
	handle := s.files.find(input.Fh)
	if handle == nil {
		return fuse.EBADF
	}
	cache, state, offset := s.getCache(handle.node), handle.inode, int64(input.Offset)
	// The commit can outlast the buffer of the request.
	data, credentials := bytes.Clone(data), getWriteCredentials(input)
	base, earlierCommits := cache.recordWriteback(data, offset), state.listEarlierCommits(data, offset)
	commit := s.startTask(state, len(data), func(ctx context.Context) error {
		defer cache.recordCommitEnd()
		for _, earlier := range earlierCommits {
			<-earlier.done
		}
		err := handle.file.WriteChanges(state.deferredChange.Defer(ctx), credentials, data, base, offset)
		if err != nil {
			cache.copies.markUncommitted(data, base, offset)
			cache.discardUncommittedStores()
		}
		return err
	})
	if cache.waitForCommit(state, commit, data, offset) {
		return fuse.OK
	}
	err := commit.err
	if err == nil {
		err = cache.publishUnlessBlocking(s.ctx, state, func(time.Duration) bool {
			return cache.refreshLock.isHeldLongerThan(blockedRefreshDelay) || cache.isExpiring()
		})
	}
	if err != nil {
		state.recordFailure(err, handle.node)
	}
	return s.getStatus(&input.InHeader, err)
}

// recordWriteback returns what data, which belongs at offset, was before programs stored to it.
func (c nodeCache) recordWriteback(data []byte, offset int64) (base []byte) {
	c.mutex.Lock()
	c.isSharedMemory, c.startedCommitCount = true, c.startedCommitCount+1
	if c.update != nil && offset+int64(len(data)) > c.update.zeroedOffset {
		// From now on, a byte there that is not zero can be this node's own store.
		c.update.zeroedOffset = noLimit
	}
	c.mutex.Unlock()
	defer c.enforceCopyBudget()
	return c.copies.exchangeBytes(data, offset)
}

// discardUncommittedStores follows a failed writeback, whose pages the kernel keeps as clean.
func (c nodeCache) discardUncommittedStores() {
	c.mutex.Lock()
	c.pageTimestamp = 0
	version := c.version
	c.mutex.Unlock()
	c.server.cacheTasks.StartTask(func() {
		c.refreshLock.lock()
		defer c.refreshLock.unlock()
		c.dropOutdatedPages(version)
	})
}

func (c *kernelCache) mayHaveDirtyPages() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayBeDirty && c.hasPages
}

// startWriteback queues the dirty pages in large requests. An invalidation would write each in a commit of its own.
func (c nodeCache) startWriteback() {
	c.callOwnMount(&ownCall{}, unix.O_RDONLY, func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// flushPages returns once the writebacks of the node's dirty pages have been answered. The caller must hold no inode lock.
func (c nodeCache) flushPages() {
	isOpened := c.callOwnMount(&ownCall{}, unix.O_RDONLY, func(descriptor int) error {
		_ = unix.Fsync(descriptor) // writePages has recorded its error.
		return nil
	})
	if !isOpened {
		c.invalidateConcurrently(0)
	}
}

// flushOtherNodes writes back the dirty pages of the other names of handle, which the kernel does only for its own node.
// It takes no inode lock, but waits for a truncation of those nodes.
func (s *server) flushOtherNodes(handle *fileHandle) { s.flushNodes(handle.inode, handle.node) }

// flushNodes is flushOtherNodes for all nodes of state but excluded, which may be nil.
func (s *server) flushNodes(state *inodeState, excluded *node) {
	for _, other := range state.listDirtyNodes() {
		if other != excluded {
			s.getCache(other).startWriteback()
			s.getCache(other).invalidateConcurrently(0)
		}
	}
	state.waitForCommits()
}

// syncStores serves fsync, close and an unlock, once the node of handle has written back its dirty pages.
// It returns when all stores are durable and visible, or with a failure for which isReported returns true.
func (s *server) syncStores(handle *fileHandle, isReported func(*lostStores) bool) error {
	s.flushOtherNodes(handle)
	handle.inode.waitForPublications()
	return handle.inode.reportFailure(handle, isReported)
}

// seekWithStores serves SEEK_DATA and SEEK_HOLE. A file that may have dirty pages has no hole, because the kernel writes none back first.
func (s *server) seekWithStores(ctx context.Context, handle *fileHandle, offset int64, whence int) (int64, error) {
	if len(handle.inode.listDirtyNodes()) == 0 {
		return handle.file.Seek(ctx, offset, whence)
	}
	switch attributes, err := s.fileSystem.GetAttributes(ctx, handle.node.inode); {
	case err != nil:
		return 0, err
	case offset >= attributes.Size:
		return 0, unix.ENXIO
	case whence == unix.SEEK_HOLE:
		return attributes.Size, nil
	default:
		return offset, nil
	}
}
