package mount

// When its subscription expires, a node drops its pages and inflates its cached size, so that every use
// of the file needs a request. The writers stop waiting soon afterwards, so this waits for nothing that
// needs the cluster: not for refreshLock, not for a page read, and not for the commit of a writeback.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// outagePollInterval is how soon an expiry passes a request that blocks it.
	outagePollInterval = 2 * time.Millisecond
	// blockedExpiryDelay is the duration after which an expiry presumes that the kernel holds back a dirty page.
	blockedExpiryDelay = 20 * time.Millisecond
	// outageReplyTimeout bounds the wait for a reply whose application the mount cannot observe.
	outageReplyTimeout = 400 * time.Millisecond
	// minSpliceTimeout is how long an expiry waits for a thread that may be splicing a cached page.
	minSpliceTimeout = 10 * time.Millisecond
	// maxLaunderedPageCount is the number of pages above which it pays to queue the dirty ones before an invalidation.
	maxLaunderedPageCount = 32
)

// pageInterval is the bytes [offset, endOffset) of whole pages.
type pageInterval struct{ offset, endOffset int64 }

// expiryState is the part of kernelCache that describes the expiries.
type expiryState struct {
	// expiryCount counts the calls of Expire, and runningExpiryCount those that have not returned.
	expiryCount, runningExpiryCount int
	// droppingCount counts those that are dropping pages. It was last 0 at droppingStartTime, an active time.
	droppingCount     int
	droppingStartTime time.Time
	// heldWriteback is nil, or the pages of that writeback. See heldwriteback.go.
	heldWriteback *pageInterval
	// lockedPages counts the invalidations of single pages that have not returned, by offset. See lockedpages.go.
	lockedPages map[int64]int
	// unmappingCount counts those of them whose page can still be mapped.
	unmappingCount atomic.Int32
	// hasUnmarkedOpen reports an open before enableSpliceBarriers, whose file may ignore a barrier.
	hasUnmarkedOpen atomic.Bool
	// spliceBarrierCount counts the barriers that keep splices from those pages. See splicebarrier.go.
	spliceBarrierCount int
	// cancelTruncation is nil, or ends the truncation in service.
	cancelTruncation context.CancelFunc
}

func (c *kernelCache) getExpiryCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.expiryCount
}

func (c *kernelCache) isExpiring() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runningExpiryCount > 0 || len(c.lockedPages) > 0
}

// Expire implements fs.Cache.
func (c nodeCache) Expire() {
	s := c.server
	if !s.cacheTasks.BeginTask() {
		return
	}
	defer s.cacheTasks.EndTask()
	defer pollKernel(s.ctx, func() bool { return c.unmappingCount.Load() == 0 })
	// A lowering that the expiry interrupts keeps its size in use until the next refresh.
	for startTime := time.Now(); c.loweringCount.Load() > 0 && time.Since(startTime) < blockedExpiryDelay; {
		time.Sleep(kernelPollInterval)
	}
	c.dropExpiredPages(c.beginExpiry())
	if c.mayTruncationAwaitRead() {
		// Nothing can lower an inflated size for that read until the truncation has had its page, and it cannot end during an expiry.
		c.endExpiry()
		c.waitForExactReply()
		c.dropExpiredPages(c.beginExpiry())
	}
	defer c.endExpiry()
	if s.expirySlots.Acquire(s.ctx, 1) != nil {
		return
	}
	defer s.expirySlots.Release(1)
	c.waitForExactReply()
	c.suspendAppends()
	c.mutex.Lock()
	hasReader := c.readerCount > 0
	c.isInflated = c.isInflated || hasReader
	c.mutex.Unlock()
	if hasReader {
		c.sizes.RecordSize(fs.MaxFileSize)
		c.notifySize(fs.MaxFileSize)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.minSize = fs.MaxFileSize
		c.setStableSizeLocked(fs.MaxFileSize)
	}
}

// beginExpiry outdates the page reads and the lowerings in progress. Until endExpiry, no reply gives the kernel an end of the file.
func (c *kernelCache) beginExpiry() (hasPages bool, shortReadThreadIDs []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiryCount, c.runningExpiryCount, c.resizeSequence = c.expiryCount+1, c.runningExpiryCount+1, c.resizeSequence+2
	c.allowSizeLocked(fs.MaxFileSize)
	if c.hasPages {
		if c.droppingCount++; c.droppingCount == 1 {
			c.droppingStartTime = getActiveTime()
		}
	}
	return c.hasPages, c.shortReadThreadIDs
}

func (c *kernelCache) endExpiry() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningExpiryCount, c.resizeSequence = c.runningExpiryCount-1, c.resizeSequence+2
}

// mayTruncationAwaitRead reports whether the kernel may be waiting for a page read after the reply to a truncation.
func (c *kernelCache) mayTruncationAwaitRead() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayZeroPagesLocked() && !c.update.isPresumedApplied(c.update.replyTime, outageReplyTimeout)
}

// isDroppingLongerThanLocked reports whether an expiry has been dropping pages for over duration of active time.
func (c *kernelCache) isDroppingLongerThanLocked(duration time.Duration) bool {
	return c.droppingCount > 0 && getActiveDuration(c.droppingStartTime) > duration
}

// dropExpiredPages returns once an inflation can expose no zeros. Its arguments are the results of beginExpiry.
func (c nodeCache) dropExpiredPages(hasPages bool, shortReadThreadIDs []uint32) {
	if !hasPages {
		return
	}
	s := c.server
	if s.expirySlots.Acquire(s.ctx, 1) == nil {
		c.dropPagesAroundReads(0, true)
		s.expirySlots.Release(1)
	}
	// An inflation would expose the zeros that a locked page has beyond the cached size.
	if c.blockSplices() {
		c.waitForEarlierSplices()
	} else {
		c.waitForLastPage()
	}
	c.mutex.Lock()
	c.droppingCount--
	c.mutex.Unlock()
	waitForProgress(s.ctx, shortReadThreadIDs, c.getExpirySpliceTimeout(), caller.WatchProgress)
}

// getExpirySpliceTimeout bounds the equivalent of waitForSplices in an expiry. It counts from the last page read,
// because a thread that has long left its read can be waiting for a processor, and the writers do not wait for that.
func (c *kernelCache) getExpirySpliceTimeout() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(minSpliceTimeout, kernelTimeout-getActiveDuration(c.pageReplyTime))
}

// dropPagesAroundReads drops the pages from offset but those that are being read or, with mayLock, held, at which an invalidation
// would stop. It abandons an invalidation only for a read that has begun since, and so for a blocked thread, or with mayLock, for lockPages.
func (c nodeCache) dropPagesAroundReads(offset int64, mayLock bool) {
	startTime, isStalled := time.Now(), c.watchWritebacks()
	// waitUnless reports whether step has returned before isBlocked was true.
	waitUnless := func(step func(), isBlocked func() bool) bool {
		done := make(chan struct{})
		if !c.server.cacheTasks.StartTask(func() { defer close(done); step() }) {
			return true
		}
		for {
			select {
			case <-done:
				return true
			case <-time.After(outagePollInterval):
			}
			if isBlocked() {
				return false
			}
		}
	}
	hasStartedWriteback := false
	for intervals := []pageInterval{{offset, noLimit}}; len(intervals) > 0; intervals = intervals[1:] {
		// The first dirty page is written alone, so that few pages are held.
		if !hasStartedWriteback && c.getHeldWriteback() != nil && c.copies.countPages() > maxLaunderedPageCount {
			hasStartedWriteback = true
			waitUnless(c.startWriteback, func() bool { return time.Since(startTime) > blockedExpiryDelay })
		}
		interval := intervals[0]
		splitAtReads := func() bool {
			gaps, hasRead := c.excludeReads(interval, mayLock)
			if hasRead {
				intervals = append(intervals, gaps...)
			}
			return hasRead
		}
		lockIfStalled := func() bool {
			if !mayLock || !isStalled() {
				return false
			}
			c.startSpliceBarrier() // Locking hundreds of pages can outlast the wait of the writers.
			isLocked := c.lockPages(interval)
			if !isLocked {
				c.cancelCutOffTruncation()
			}
			return isLocked
		}
		if !splitAtReads() {
			waitUnless(func() { c.server.connection.invalidateInterval(c.node.id, interval) }, func() bool { return splitAtReads() || lockIfStalled() })
		}
	}
}

// excludeReads returns the parts of interval that neither a page read nor, with excludesHeld, the held writeback covers.
func (c *kernelCache) excludeReads(interval pageInterval, excludesHeld bool) (gaps []pageInterval, hasRead bool) {
	c.mutex.Lock()
	reads := slices.Collect(maps.Keys(c.readCounts))
	if excludesHeld && c.heldWriteback != nil {
		reads = append(reads, *c.heldWriteback)
	}
	c.mutex.Unlock()
	reads = slices.DeleteFunc(reads, func(read pageInterval) bool {
		return read.offset >= interval.endOffset || interval.offset >= read.endOffset
	})
	slices.SortFunc(reads, func(a, b pageInterval) int { return cmp.Compare(a.offset, b.offset) })
	offset := interval.offset
	for _, read := range append(reads, pageInterval{interval.endOffset, interval.endOffset}) {
		if offset < read.offset {
			gaps = append(gaps, pageInterval{offset, read.offset})
		}
		offset = max(offset, read.endOffset)
	}
	return gaps, len(reads) > 0
}

// waitForExactReply returns once the kernel has used the last reply to an lseek or a SETATTR. Both hold the
// inode lock until then. A later holder can keep that lock throughout the outage, but then its request shows.
func (c nodeCache) waitForExactReply() {
	isPending := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if update := c.getUpdateLocked(); update != nil && !update.replyTime.IsZero() && !update.isPresumedApplied(update.replyTime, outageReplyTimeout) {
			return true
		}
		return getActiveDuration(c.exactReplyTime) < outageReplyTimeout && c.exactRequestNumber == c.lockedRequests.lastNumber.Load()
	}
	if !isPending() {
		return
	}
	isLocked := c.startWithInodeLock(c.forgetAnsweredUpdate)
	for isPending() {
		select {
		case hasLock := <-isLocked:
			if hasLock {
				return
			}
		case <-time.After(outagePollInterval):
		}
	}
}
