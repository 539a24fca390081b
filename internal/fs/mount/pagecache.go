package mount

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// outagePollInterval is how soon dropPagesDuringOutage passes a request that blocks it.
	outagePollInterval = 5 * time.Millisecond
	// maxShortReaderCount bounds pageState.shortReadThreadIDs for a file that never changes.
	maxShortReaderCount = 64
)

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
	// shortReadEnd is the lowest end of the file in a page that is cached or being read, or noLimit.
	shortReadEnd int64
	// shortReadThreadIDs holds the threads that have requested those pages.
	shortReadThreadIDs []uint32
	// requestCounts counts the page reads and writebacks in progress by their end offset.
	requestCounts map[int64]int
}

func (c *kernelCache) isWritablyOpen() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayBeDirty
}

// beginPageRequest records a page read or a writeback, and returns the function that ends it.
func (c *kernelCache) beginPageRequest(endOffset int64) (end func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasPages {
		c.hasPages, c.pageTimestamp = true, c.version.Timestamp
	}
	if c.requestCounts == nil {
		c.requestCounts = map[int64]int{}
	}
	c.requestCounts[endOffset]++
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.requestCounts[endOffset]--; c.requestCounts[endOffset] == 0 {
			delete(c.requestCounts, endOffset)
		}
	}
}

// readPages serves a read that fills the page cache.
func (s *server) readPages(ctx context.Context, threadID uint32, handle *fileHandle, destination []byte, offset int64) (int, error) {
	cache := s.getCache(handle.node)
	defer cache.beginPageRequest(offset + int64(len(destination)))()
	cache.lastCallerID.Store(threadID)
	cache.subscribe()
	if err := cache.confirmVersion(ctx, fs.ContentVersion{}); err != nil {
		return 0, err
	}
	length, err := cache.readWithinCachedSize(ctx, threadID, handle.file, destination, offset)
	if err == nil && cache.isWritablyOpen() {
		clear(destination[length:])
		cache.storeCopies(destination, offset)
	}
	return length, err
}

// readWithinCachedSize returns a short count only while the cached size is at most the end of the file.
func (c nodeCache) readWithinCachedSize(ctx context.Context, threadID uint32, file *fs.File, destination []byte, offset int64) (int, error) {
	for recordedSize := int64(noLimit); ; {
		length, size, err := c.readWithSize(ctx, file, destination, offset)
		if err != nil || c.recordPageRead(threadID, offset+int64(len(destination)), size) {
			return length, err
		}
		// Lowering the size must not undo a refresh to a later version. Since
		// recordedSize was recorded, every refresh beyond it has been waiting for this read.
		if size >= recordedSize {
			return length, c.lowerSize(ctx, c.beginLowering(size))
		}
		recordedSize = size
	}
}

// beginLowering returns the size that a page read must set if the file ends at size.
func (c *kernelCache) beginLowering(size int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loweredSize = min(c.loweredSize, size)
	return c.loweredSize
}

// recordPageRead records a read up to endOffset of a file that ends at size, and reports whether the cached size allows its reply.
func (c *kernelCache) recordPageRead(threadID uint32, endOffset, size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size = min(size, c.loweredSize); endOffset <= size {
		return true
	}
	c.shortReadEnd, c.minSize = min(c.shortReadEnd, size), min(c.minSize, size)
	if !slices.Contains(c.shortReadThreadIDs, threadID) {
		c.shortReadThreadIDs = append(c.shortReadThreadIDs[max(0, len(c.shortReadThreadIDs)-maxShortReaderCount):], threadID)
	}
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
		// The invalidation would write each dirty page in a commit of its own.
		c.callOwnMount(&ownCall{}, unix.O_RDONLY, func(descriptor int) error {
			return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
		})
	}
	c.server.connection.invalidatePages(c.node.id, offset)
	for c.loweringCount.Load() > 0 && c.server.ctx.Err() == nil {
		time.Sleep(kernelPollInterval)
	}
	// A splice keeps the page that it has read, and only then looks at the cached size.
	for _, threadID := range threadIDs {
		pollKernel(c.server.ctx, caller.WatchProgress(threadID))
	}
}

// dropOutdatedPages drops the cached pages if one may be older than version. The caller holds refreshLock.
func (c nodeCache) dropOutdatedPages(version fs.ContentVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasPages && c.pageTimestamp < version.Timestamp {
		c.hasPages, c.pageTimestamp = c.readerCount > 0, version.Timestamp
		c.dropPagesLocked(0)
	}
}

// dropPagesDuringOutage drops all pages, although requests may be waiting for the cluster.
// An invalidation stops at the pages of such a request, so another starts after each.
func (c nodeCache) dropPagesDuringOutage() {
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		c.server.connection.invalidatePages(c.node.id, 0)
	}()
	for isPassed := map[int64]bool{}; ; {
		select {
		case <-dropped:
			return
		case <-time.After(outagePollInterval):
		}
		c.mutex.Lock()
		endOffsets := slices.Collect(maps.Keys(c.requestCounts))
		c.mutex.Unlock()
		for _, offset := range endOffsets {
			if !isPassed[offset] {
				isPassed[offset] = true
				c.server.cacheTasks.StartTask(func() { c.server.connection.invalidatePages(c.node.id, offset) })
			}
		}
	}
}
