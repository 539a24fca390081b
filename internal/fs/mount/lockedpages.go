package mount

// The kernel sends no writeback during a truncation, while an fsync waits for the held writeback, or without a
// background slot. In an outage these last, so an expiry cannot drop the dirty pages. It leaves an invalidation
// blocked at each of them instead, which keeps the page locked and unmapped. See also heldwriteback.go.

import (
	"context"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxLockedPageCount bounds those invalidations in the process, each of which takes a thread.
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
		if _, hasRead := c.excludeReads(page); !hasRead && !c.lockPage(page) {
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
	s := c.server
	if !c.setPageLocked(page.offset, true) {
		return true
	}
	ctx, cancel := context.WithTimeout(s.ctx, blockedExpiryDelay)
	defer cancel()
	if lockedPageSlots.Acquire(ctx, 1) != nil {
		c.setPageLocked(page.offset, false)
		return false
	}
	release := func() {
		c.setPageLocked(page.offset, false)
		lockedPageSlots.Release(1)
	}
	if !s.cacheTasks.StartTask(func() { defer release(); s.connection.invalidateInterval(c.node.id, page) }) {
		release()
	}
	return true
}

// setPageLocked reports whether it has changed c.lockedPages.
func (c *kernelCache) setPageLocked(offset int64, isLocked bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lockedPages == nil {
		c.lockedPages = map[int64]struct{}{}
	}
	_, wasLocked := c.lockedPages[offset]
	if c.lockedPages[offset] = struct{}{}; !isLocked {
		delete(c.lockedPages, offset)
	}
	return wasLocked != isLocked
}

// countLockedPages counts those that end beyond size. It omits a page whose read has reached the mount only
// after the invalidation began: that page has no content, and its read can be waiting for the expiry.
func (c *kernelCache) countLockedPages(size int64) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reads := slices.Collect(maps.Keys(c.readCounts))
	for offset := range c.lockedPages {
		coversPage := func(read pageInterval) bool { return read.offset <= offset && offset < read.endOffset }
		if offset+int64(os.Getpagesize()) > size && !slices.ContainsFunc(reads, coversPage) {
			count++
		}
	}
	return count
}

// waitForLastPage returns once no locked page has zeros beyond the cached size, which an inflation would expose.
func (c nodeCache) waitForLastPage() {
	for c.server.ctx.Err() == nil {
		c.mutex.Lock()
		size := c.stableSize
		c.mutex.Unlock()
		if c.countLockedPages(size) == 0 {
			return
		}
		time.Sleep(outagePollInterval)
	}
}
