package mount

// The kernel sends no writeback during a truncation, while an fsync waits for the held writeback, or without a
// background slot. In an outage these last, so an expiry cannot drop the dirty pages. It leaves an invalidation
// blocked at each of them instead, which keeps the page locked and unmapped. See also heldwriteback.go and splicebarrier.go.

import (
	"context"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxLockedPageCount bounds those pages in the process, each of which takes two threads.
const maxLockedPageCount = 2048

var lockedPageSlots = semaphore.NewWeighted(maxLockedPageCount)

// watchWritebacks returns a function that reports whether the node has had no writeback for blockedExpiryDelay.
func (c *kernelCache) watchWritebacks() (isStalled func() bool) {
	commitCount, progressTime := 0, time.Now()
	return func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if commitCount != c.startedCommitCount {
			commitCount, progressTime = c.startedCommitCount, time.Now()
		}
		return c.mayBeDirty && time.Since(progressTime) > blockedExpiryDelay
	}
}

// lockPages starts an invalidation for each page of interval. It reports false if too many of them block.
func (c nodeCache) lockPages(interval pageInterval) bool {
	for _, offset := range c.copies.listOffsets(interval) {
		page := pageInterval{offset, offset + int64(os.Getpagesize())}
		if _, hasRead := c.excludeReads(page, true); !hasRead && !c.lockPage(page) {
			return false
		}
	}
	// The invalidations of the clean pages end meanwhile.
	for count := -1; count != c.countLockedPages(0); time.Sleep(outagePollInterval) {
		count = c.countLockedPages(0)
	}
	return true
}

func (c nodeCache) lockPage(page pageInterval) bool {
	c.mutex.Lock()
	isLocked := c.lockedPages[page.offset] > 0
	c.mutex.Unlock()
	if isLocked {
		return true
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, blockedExpiryDelay)
	defer cancel()
	if lockedPageSlots.Acquire(ctx, 1) != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startInvalidationLocked(page, func() { lockedPageSlots.Release(1) })
	return true
}

// startInvalidationLocked counts page as locked until its invalidation has returned, and then calls onEnd.
func (c nodeCache) startInvalidationLocked(page pageInterval, onEnd func()) {
	c.unmappingCount.Add(1)
	isStarted := c.server.cacheTasks.StartTask(func() {
		defer onEnd()
		c.invalidateAndUnmap(page)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.lockedPages[page.offset]--; c.lockedPages[page.offset] == 0 {
			delete(c.lockedPages, page.offset)
		}
	})
	if !isStarted {
		c.unmappingCount.Add(-1)
		onEnd()
		return
	}
	if c.lockedPages == nil {
		c.lockedPages = map[int64]int{}
	}
	c.lockedPages[page.offset]++
}

// invalidateAndUnmap drops page, and lowers unmappingCount once no mapping has it. An invalidation unmaps a page before
// it takes the lock, and a fault in between maps it again. So one that blocks is followed by another.
func (c nodeCache) invalidateAndUnmap(page pageInterval) {
	var invalidations sync.WaitGroup
	defer invalidations.Wait()
	defer c.unmappingCount.Add(-1)
	var isDropped atomic.Bool
	for count := 0; count < 2 && !isDropped.Load(); count++ {
		threadIDs := make(chan uint32, 1)
		invalidations.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs <- uint32(unix.Gettid())
			c.server.connection.invalidateInterval(c.node.id, page)
			isDropped.Store(true)
		})
		threadID := <-threadIDs
		time.Sleep(retryInterval) // A shorter wait can be for that fault.
		// The first invalidations of other files are more urgent, and their expiries queue for these slots.
		if slots := c.server.expirySlots; count == 0 && !isDropped.Load() && slots.Acquire(c.server.ctx, 1) == nil {
			slots.Release(1)
		}
		pollKernel(c.server.ctx, func() bool { return isDropped.Load() || caller.IsUninterruptible(threadID) })
	}
}

// countLockedPages counts those that end beyond size. It omits a page whose read has reached the mount only
// after the invalidation began: that page has no content, and its read can be waiting for the expiry.
func (c *kernelCache) countLockedPages(size int64) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countLockedPagesLocked(size)
}

func (c *kernelCache) countLockedPagesLocked(size int64) (count int) {
	reads := slices.Collect(maps.Keys(c.readCounts))
	for offset := range c.lockedPages {
		coversPage := func(read pageInterval) bool { return read.offset <= offset && offset < read.endOffset }
		if offset+int64(os.Getpagesize()) > size && !slices.ContainsFunc(reads, coversPage) {
			count++
		}
	}
	return count
}

func (c *kernelCache) hasLockedLastPage() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countLockedPagesLocked(c.stableSize) > 0
}

func (c nodeCache) waitForLastPage() {
	for c.server.ctx.Err() == nil && c.hasLockedLastPage() {
		time.Sleep(outagePollInterval)
	}
}
