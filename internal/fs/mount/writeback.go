package mount

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
)

// blockedRefreshDelay is the duration after which a refresh is presumed to be waiting for a writeback.
const blockedRefreshDelay = 2 * time.Millisecond

// writePages serves the writeback of dirty pages.
func (s *server) writePages(ctx context.Context, credentials fs.Credentials, handle *fileHandle, data []byte, offset int64) error {
	cache := s.getCache(handle.node)
	defer cache.beginPageRequest(offset + int64(len(data)))()
	cache.recordSharedMemory()
	base := cache.copies.buildBase(data, offset)
	if err := handle.file.WriteChanges(cache.deferredChange.Defer(ctx), credentials, data, base, offset); err != nil {
		return err
	}
	cache.storeCopies(data, offset)
	return cache.publishUnlessBlocking(ctx, blockedRefreshDelay)
}

// publishDeferredChange returns once every other cache of the file shows this node's deferred changes.
func (c nodeCache) publishDeferredChange(ctx context.Context) error {
	if err := c.refreshOtherNodes(ctx); err != nil {
		return err
	}
	return c.server.fileSystem.WaitForCaches(ctx, &c.deferredChange)
}

// publishUnlessBlocking is publishDeferredChange for a request that a refresh of this node may wait
// for. Another node may be doing the same, and each would wait for the other's refresh. So it
// returns early once a refresh has lasted for delay, and leaves the wait to fsync and close.
func (c nodeCache) publishUnlessBlocking(ctx context.Context, delay time.Duration) error {
	if c.refreshLock.isHeldLongerThan(delay) {
		return nil
	}
	result := make(chan error, 1)
	c.server.cacheTasks.StartTask(func() { result <- c.publishDeferredChange(c.server.ctx) })
	for !c.refreshLock.isHeldLongerThan(delay) {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(blockedRefreshDelay):
		}
	}
	return nil
}

// publishWritebacks serves fsync and close, before which the kernel has written back the dirty pages.
func (c nodeCache) publishWritebacks(ctx context.Context) error {
	if !c.isWritablyOpen() {
		return nil
	}
	return c.publishDeferredChange(ctx)
}

// flushPages returns once the stores to the node's mappings are durable and visible. The caller must not hold the inode lock.
func (c nodeCache) flushPages() {
	c.callOwnMount(&ownCall{}, unix.O_RDONLY, unix.Fsync)
}
