package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxShortReaderCount bounds pageState.shortReadThreadIDs for a file that never changes.
const maxShortReaderCount = 64

// blockedReadDuration is the age from which a page read no longer delays the writers on other mounts.
const blockedReadDuration = time.Second

// pageState is the part of kernelCache that describes the cached pages.
type pageState struct {
	// hasPages reports that the kernel may cache a page. It keeps them after the last close.
	hasPages bool
	// pageTimestamp is that of a version than which no cached page is older.
	pageTimestamp int64
	// mayBeDirty reports that a handle has been open for reading and writing, as a
	// writable shared mapping requires, since handleCount was last 0.
	mayBeDirty bool
	// isSharedMemory reports that such a mapping has been seen since then.
	isSharedMemory bool
	// dirtiableBlocks holds the offsets of the blocks in which a drop expects dirty pages. See paralleldrop.go.
	dirtiableBlocks map[int64]struct{}
	// shortReadEnd is the lowest end of the file in a page that is cached or being read, or noLimit.
	shortReadEnd int64
	// shortReadThreadIDs holds the threads that have requested those pages.
	shortReadThreadIDs []uint32
	// pageReplyTime is the active time at which the last page read has succeeded.
	pageReplyTime time.Time
	// readCounts counts the page reads that may still wait for the cluster.
	readCounts map[pageInterval]int
	// readingThreads holds the IDs of their threads.
	readingThreads sync.Map
	// blockedReadCount counts the reads whose first attempt has lasted for blockedReadDuration.
	blockedReadCount int
}

// IsBlocked implements fs.BlockableCache. A committed truncation holds back the dirty pages while it waits for
// other mounts, which can be doing the same. An expiry keeps splices from those pages only with a barrier.
func (c nodeCache) IsBlocked() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isTruncating := !c.truncationCommitTime.IsZero() && c.server.hasSpliceBarriers.Load()
	return (c.blockedReadCount > 0 || isTruncating) && c.loweringCount.Load() == 0 // An expiry cannot undo that lowering.
}

// watchPageRead counts a read as blocked from blockedReadDuration until the first call of stop.
// An expiry repeats the read, so counting the repetition too could starve it on a slow link.
func (c *kernelCache) watchPageRead() (stop func()) {
	addBlockedReads := func(count int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.blockedReadCount += count
	}
	timer := time.AfterFunc(blockedReadDuration, func() { addBlockedReads(1) })
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			addBlockedReads(-1)
		}
	})
}

func (c *kernelCache) isWritablyOpen() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayBeDirty
}

func (c *kernelCache) beginPageRead(interval pageInterval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasPages {
		c.hasPages, c.pageTimestamp = true, c.version.Timestamp
	}
	if c.readCounts == nil {
		c.readCounts = map[pageInterval]int{}
	}
	if c.readCounts[interval]++; c.mayBeDirty {
		c.recordDirtiableLocked(interval)
	}
}

// endPageRead precedes the reply, which has length bytes of pages. Unless the read has failed, it only reports
// false if there has been an expiry since expiryCount was read, because that has dropped every page but those of the read.
func (c nodeCache) endPageRead(interval pageInterval, expiryCount int, pages []byte, length int, hasFailed bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !hasFailed {
		stableSize, isSizeBounded := c.findStableSizeLocked(interval.offset + int64(length))
		if c.expiryCount != expiryCount {
			return false
		}
		c.storeSuppliedPagesLocked(pages, interval.offset, length, stableSize, isSizeBounded)
		c.pageReplyTime = getActiveTime()
	}
	if c.readCounts[interval]--; c.readCounts[interval] == 0 {
		delete(c.readCounts, interval)
	}
	return true
}

// readPages serves a read that fills the page cache.
func (s *server) readPages(ctx context.Context, threadID uint32, handle *fileHandle, destination []byte, offset int64) (length int, err error) {
	cache, interval := s.getCache(handle.node), pageInterval{offset, roundUpToPage(offset + int64(len(destination)))}
	cache.beginPageRead(interval)
	cache.lastCallerID.Store(threadID)
	cache.readingThreads.Store(threadID, nil)
	defer cache.readingThreads.Delete(threadID)
	ctx, release := cache.withReadCancellation(ctx, interval)
	defer release()
	for stopWatching, loweringTime := cache.watchPageRead(), new(time.Time); ; {
		expiryCount := cache.getExpiryCount()
		handle.inode.waitForCommits()
		cache.subscribe()
		length, err = cache.readWithinCachedSize(ctx, threadID, handle.file, destination, offset, loweringTime)
		if cause := context.Cause(ctx); errors.Is(cause, errBlocksWriters) {
			err = cause // The cancellation can have ended the wait for a lowering.
		}
		if stopWatching(); cache.endPageRead(interval, expiryCount, destination, length, err != nil) {
			break
		}
	}
	if err == nil {
		cache.enforceCopyBudget()
	}
	return length, err
}

// readWithinCachedSize returns a short count only while the cached size is at most the end of the file.
// loweringTime is when an attempt of this request first had to lower that size.
func (c nodeCache) readWithinCachedSize(ctx context.Context, threadID uint32, file *fs.File, destination []byte, offset int64, loweringTime *time.Time) (int, error) {
	for recordedSize, isWatched := int64(noLimit), false; ; {
		truncation := c.getTruncationState()
		// After an expiry, the writers wait again only from the renewal.
		if err := c.confirmVersion(ctx, fs.ContentVersion{}); err != nil {
			return 0, err
		}
		length, size, version, err := c.readWithSize(ctx, file, destination, offset)
		if err == nil {
			err = c.waitForSpliceBarrier(ctx)
		}
		if err != nil || c.recordPageRead(threadID, offset+int64(len(destination)), size) {
			return length, err
		}
		if loweringTime.IsZero() {
			*loweringTime = getActiveTime()
		}
		if !isWatched {
			isWatched = true
			defer c.watchLowering()()
		}
		switch {
		case !c.mayLower(truncation.resizeSequence):
			err = c.waitToLowerSize(ctx, size, truncation)
		case size >= recordedSize:
			// Lowering the size must not undo a refresh to a later version. Since
			// recordedSize was recorded, every refresh beyond it has been waiting for this read.
			err = c.lowerSize(ctx, size, version, truncation.resizeSequence)
		default:
			recordedSize = size
			continue
		}
		if errors.Is(err, errTruncated) && c.isAwaitedByTruncation(*loweringTime) {
			err = fmt.Errorf("%w of inode %#x after a truncation", errSizeUnstable, c.node.inode)
		}
		switch isUnstable := errors.Is(err, errSizeUnstable); {
		case isUnstable && c.allocationCount.Load() > 0 && ctx.Err() == nil: // That waits for the cluster, and not for this read.
		case isUnstable && c.server.inspector.IsInPageFault(threadID):
			// A mapping shows zeros after the end of a file in any case. The call that prevents the lowering then drops the page.
			return length, nil
		case !errors.Is(err, errTruncated):
			return length, err
		}
		recordedSize = noLimit
	}
}

// recordPageRead records a read up to endOffset of a file that ends at size, and reports whether the cached size allows its reply.
func (c *kernelCache) recordPageRead(threadID uint32, endOffset, size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size = min(size, c.getShowableSizeLocked())
	c.shownSize = min(max(c.shownSize, min(endOffset, size, c.maxSize)), c.newestPageVersion.Length)
	if (endOffset > size || c.mayBeDirty && endOffset > c.stableSize) && !slices.Contains(c.shortReadThreadIDs, threadID) {
		c.shortReadThreadIDs = append(c.shortReadThreadIDs[max(0, len(c.shortReadThreadIDs)-maxShortReaderCount):], threadID)
	}
	if endOffset <= size {
		return true
	}
	c.shortReadEnd, c.minSize = min(c.shortReadEnd, size), min(c.minSize, size)
	return c.maxSize <= size
}

// admitSize must precede whatever can raise the cached size to size. It drops the pages in which the
// file ends earlier, and calls record under the mutex once there is none. The caller holds refreshLock.
func (c nodeCache) admitSize(size int64, record func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.shortReadEnd < size {
		c.dropPagesLocked(c.shortReadEnd)
	}
	c.allowSizeLocked(size)
	record()
}

// dropPagesLocked drops the pages from offset, which is at most shortReadEnd. The
// caller holds refreshLock and the mutex, which is released meanwhile.
func (c nodeCache) dropPagesLocked(offset int64) {
	mayBeDirty, threadIDs := c.mayBeDirty, c.shortReadThreadIDs
	c.shortReadEnd, c.shortReadThreadIDs = noLimit, nil
	c.mutex.Unlock()
	defer c.mutex.Lock()
	if mayBeDirty && offset == 0 {
		c.startWriteback()
	}
	c.invalidateConcurrently(offset)
	for c.loweringCount.Load() > 0 && c.server.ctx.Err() == nil {
		time.Sleep(kernelPollInterval)
	}
	c.waitForSplices(threadIDs)
}

// waitForSplices follows the drop of a page that threadIDs have read. A splice keeps its page, and only then looks at the cached size.
func (c nodeCache) waitForSplices(threadIDs []uint32) {
	waitForProgress(c.server.ctx, threadIDs, kernelTimeout, caller.WatchProgress)
}

// waitForProgress watches all of threadIDs at once, for a timeout of at most kernelTimeout.
func waitForProgress(ctx context.Context, threadIDs []uint32, timeout time.Duration, watchProgress func(threadID uint32) func() bool) {
	var pending []func() bool
	for _, threadID := range threadIDs {
		pending = append(pending, watchProgress(threadID))
	}
	startTime := getActiveTime()
	pollKernel(ctx, func() bool {
		for len(pending) > 0 && pending[0]() {
			pending = pending[1:]
		}
		return len(pending) == 0 || getActiveDuration(startTime) >= timeout
	})
}

// dropOutdatedPages drops the cached pages if one may be older than version. The caller holds refreshLock.
func (c nodeCache) dropOutdatedPages(version fs.ContentVersion) {
	c.waitForOwnVersions(version.Timestamp)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasPages && c.pageTimestamp < version.Timestamp {
		c.hasPages, c.pageTimestamp = c.readerCount > 0, version.Timestamp
		c.skipOwnVersionsLocked()
		c.dropPagesLocked(0)
	}
}

// deliverRead precedes the reply to a direct read, whose buffer can be a mapping that has lost the pages that the kernel has pinned.
func (s *server) deliverRead(input *fuse.ReadIn, handle *fileHandle, data []byte) error {
	if len(data) > 0 {
		s.showDirectRead(handle, int64(input.Offset)+int64(len(data)))
	}
	// A buffer can be a file of another mount too. Where looking costs more than the read, only this mount's files count.
	const minQueriedLength = 256
	isCheap := caller.CanQueryMappings() && input.Size >= minQueriedLength
	if len(data) == 0 || !isCheap && !s.copyBudget.hasCopies() {
		return nil
	}
	return s.inspector.DeliverRead(s.newRequest(&input.InHeader, handle, input.Offset, int(input.Size)), data)
}
