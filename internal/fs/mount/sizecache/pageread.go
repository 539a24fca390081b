package sizecache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

const (
	// maxShortReaderCount bounds pageState.shortReadThreadIDs for a file that never changes.
	maxShortReaderCount = 64
	// A page read fails after maxSpliceRoundCount rounds in which it could not lower the cached size. The kernel repeats
	// a failed readahead, so that fails sooner. A read that may be for a fault, which would get SIGBUS, fails later.
	maxSpliceRoundCount    = 20
	maxReadaheadRoundCount = 3
	maxFaultRoundCount     = 100
	loweringRoundInterval  = 10 * time.Millisecond
)

// ErrPageAwaited fails a page read that needs a lower cached size, while a call that prevents the lowering waits for its page. A retry can succeed.
var ErrPageAwaited = errors.New("a change of the file waits for the page")

// pageState is the part of Cache that describes the cached pages.
type pageState struct {
	// hasPages is set by the first page read. The kernel can keep the pages after the last close.
	hasPages bool
	// pageTimestamp is the timestamp of a version than which no cached page is older. nextPageTimestamp replaces it after the running drop.
	pageTimestamp, nextPageTimestamp int64
	// shortPageEnd is the lowest end of the file in a cached page, or noLimit. droppedShortPageEnd is the lowest end of the pages in the running drop.
	shortPageEnd, droppedShortPageEnd int64
	// shortReadThreadIDs holds the threads that have requested those pages.
	shortReadThreadIDs []uint32
}

// pageRead is a READ request that fills the page cache.
type pageRead struct {
	*pagereads.Read
	threadID          uint32
	file              *fs.File
	destination       []byte
	offset, endOffset int64
}

// ReadPages serves a READ request of threadID that fills the page cache.
func (c *Cache) ReadPages(ctx context.Context, threadID uint32, file *fs.File, destination []byte, offset int64) (int, error) {
	read := pageRead{threadID: threadID, file: file, destination: destination, offset: offset, endOffset: offset + int64(len(destination))}
	ctx, read.Read = c.reads.BeginRead(ctx, offset, len(destination))
	defer read.End()
	c.mutex.Lock()
	if !c.hasPages {
		c.hasPages, c.pageTimestamp = true, c.version.Timestamp
	}
	c.mutex.Unlock()
	for {
		read.BeginAttempt()
		if err := c.followStores(ctx, read.Read); err != nil {
			return 0, err
		}
		if length, isAccepted, err := c.attemptRead(ctx, read); isAccepted || err != nil {
			return length, err
		}
	}
}

// attemptRead fills the destination of read, and reports whether the kernel may get that.
func (c *Cache) attemptRead(ctx context.Context, read pageRead) (length int, isAccepted bool, err error) {
	c.mutex.Lock()
	// After an expiry, the writers wait again only from the renewal.
	_, err = c.confirmVersionLocked(ctx, fs.ContentVersion{})
	buffered := c.findBufferedReadLocked(read)
	if c.mutex.Unlock(); err != nil {
		return 0, false, err
	}
	length, version, err := readPages(ctx, read, buffered)
	if err == nil {
		err = c.table.config.Mappings.ShowChanges(ctx, c.inode)
	}
	if err == nil && length > 0 {
		err = c.table.config.Mappings.ShowSize(ctx, c.inode, read.offset+int64(length))
	}
	if err != nil {
		return 0, false, err
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observeVersionLocked(version)
	// A call that has begun meanwhile can wait for these pages, and the lowering would wait for that call.
	if c.needsOtherVersionLocked(read, version) {
		return 0, false, nil
	}
	isShort := version.Length < read.endOffset
	if isShort && c.maxSize > version.Length {
		read.Suspend()
		if err := c.lowerForReadLocked(ctx, read, version.Length); err != nil || c.maxSize > version.Length {
			return 0, false, err
		}
	}
	if c.mayStatHideBytesLocked(read.offset + int64(length)) {
		return 0, false, fmt.Errorf("a lowering of the cached size of inode %#x has outlasted its subscription", c.inode)
	}
	if c.needsOtherVersionLocked(read, version) || !read.AcceptAttempt() {
		return 0, false, nil
	}
	c.guardEntry.RecordPages(read.endOffset, false)
	c.pageTimestamp = min(c.pageTimestamp, version.Timestamp)
	if isShort {
		c.recordShortPageLocked(read.threadID, version.Length)
	}
	return length, true, nil
}

// readPages reads the current pages, or the pages of buffered unless buffered is nil.
func readPages(ctx context.Context, read pageRead, buffered *bufferedRead) (length int, _ fs.ContentVersion, err error) {
	var view *fs.View
	if buffered != nil {
		view = buffered.view
	} else {
		if view, err = read.file.OpenView(ctx, read.offset, read.endOffset-read.offset); err != nil {
			return 0, fs.ContentVersion{}, err
		}
		defer view.Close()
	}
	length, err = view.ReadAt(ctx, read.destination, read.offset)
	return length, view.GetContentVersion(), err
}

// lowerForReadLocked returns once the cached size is at most size, or the file has another size. The mutex is released meanwhile.
func (c *Cache) lowerForReadLocked(ctx context.Context, read pageRead, size int64) error {
	isPending := func() bool { return c.maxSize > size && c.version.Length == size }
	for roundCount, roundTime := 0, time.Now(); isPending(); {
		c.removeReturnedRaisesLocked(size)
		// A stat that waits for the page of this read prevents another one, and may have lowered the size far enough.
		if c.tryLoweringLocked(ctx); isPending() {
			c.measureSizeLocked()
		}
		if !isPending() {
			break
		}
		if c.getValidSizeLocked() < size {
			c.startRefresh()
		}
		// Calls that prevent a lowering can follow each other without a pause.
		c.startLockBarrierLocked()
		c.sweepBufferedReadsLocked()
		if err := c.changed.WaitAtMost(ctx, &c.mutex, loweringRoundInterval); err != nil {
			return err
		}
		// Counting rounds instead of the time makes a pause of the mount harmless.
		if c.resizeCount > 0 || c.isAwaitedByBufferedReadLocked(size) {
			roundCount = 0
		} else if time.Since(roundTime) >= loweringRoundInterval {
			roundCount, roundTime = roundCount+1, time.Now()
		}
		if roundCount > c.getMaxRoundCount(read) {
			return fmt.Errorf("lower the cached size of inode %#x to %d: %w", c.inode, size, ErrPageAwaited)
		}
	}
	return ctx.Err()
}

func (c *Cache) getMaxRoundCount(read pageRead) int {
	switch {
	case read.endOffset > pagereads.RoundUp(read.offset+1):
		return maxReadaheadRoundCount
	case c.table.config.HasMappedPages:
		return maxFaultRoundCount
	}
	return maxSpliceRoundCount
}

// mayStatHideBytesLocked reports whether a running stat may zero bytes below endOffset of a change that has
// returned during an expiry, where the gate does not protect them. The kernel repeats a fault once the stat has its page.
func (c *Cache) mayStatHideBytesLocked(endOffset int64) bool {
	for stat := range c.answeredStats {
		if c.table.config.HasMappedPages && stat.expiryCount != c.expiryCount && stat.size < endOffset {
			return true
		}
	}
	return false
}

func (c *Cache) recordShortPageLocked(threadID uint32, size int64) {
	c.shortPageEnd = min(c.shortPageEnd, size)
	if !slices.Contains(c.shortReadThreadIDs, threadID) {
		c.shortReadThreadIDs = append(c.shortReadThreadIDs[max(0, len(c.shortReadThreadIDs)-maxShortReaderCount):], threadID)
	}
}
