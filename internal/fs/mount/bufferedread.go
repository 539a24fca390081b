package mount

// Before Linux 6.6, a file with direct I/O cannot have a shared mapping, even a
// read-only one, and mmap fails without a request. On such a kernel, a read-only
// handle therefore reads through the page cache.
//
// The kernel starts each such call with a GETATTR, and then copies cached pages
// unseen. The call is one snapshot because, until its thread has returned:
//
//  1. Its pages come from the snapshot that beginBufferedRead has taken.
//  2. Nothing gives the kernel the size of a later version. See waitForBufferedReads.
//
// See journal/design/older-kernels.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// bufferedReadSweepInterval is how long the snapshot of a thread's last read outlasts the call.
const bufferedReadSweepInterval = time.Second

// bufferedRead is a read call that may be in progress. It is immutable.
type bufferedRead struct {
	threadID uint32
	call     caller.Call
	// view is nil, and timestamp 0, until the call has its snapshot.
	view      *fs.View
	timestamp int64
	// The view spans every request that can overlap the call.
	offset, endOffset int64
	// isCopying reports that the call's GETATTR waits for nothing more.
	isCopying bool
}

// getRequiredSize returns a cached size that does not shorten the call.
func (r *bufferedRead) getRequiredSize() int64 { return min(r.view.GetSize(), r.endOffset) }

// bufferedReadState is the part of kernelCache that describes the buffered reads.
type bufferedReadState struct {
	// bufferedReads is in the order of the snapshots. It is replaced, never changed in place.
	bufferedReads []*bufferedRead
	isSweeping    bool
	// No cached page is newer than newestPageVersion.
	newestPageVersion fs.ContentVersion
}

// needsBufferedReads reports whether an open by threadID must do without direct I/O.
// A caller that is not inspectable keeps it, and with it the atomicity of each request.
func (s *server) needsBufferedReads(threadID, flags uint32) bool {
	if s.kernel.MapsDirectFiles || flags&(unix.O_ACCMODE|unix.O_DIRECT) != unix.O_RDONLY {
		return false
	}
	_, isOpening := s.inspector.GetOpenFlags(threadID)
	return isOpening
}

// readBufferedAttributes returns the reply to a GETATTR that precedes a read of the page cache.
func (c nodeCache) readBufferedAttributes(ctx context.Context, threadID uint32, handle *fileHandle) (*fs.Attributes, error) {
	c.recordRequest(threadID)
	attributes, err := c.server.fileSystem.GetAttributes(ctx, c.node.inode)
	if err != nil {
		return nil, err
	}
	call, offset, err := c.server.inspector.FindBufferedRead(threadID, c.server.connection.device, c.node.inode)
	if errors.Is(err, caller.ErrNotInspectable) {
		return c.prepareSeekReply(ctx, attributes)
	} else if err != nil {
		return nil, err
	}
	read := bufferedRead{threadID: threadID, call: call}
	offset = min(offset, fs.MaxFileSize)
	read.offset, read.endOffset = max(0, offset-smallRequestLength), offset+call.Length+smallRequestLength
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.subscribe()
	for {
		version, hasBegun, err := c.beginBufferedRead(ctx, handle.file, read)
		if err != nil {
			return nil, err
		} else if hasBegun {
			return replaceSize(attributes, c.admitReplySize(version)), nil
		}
	}
}

// beginBufferedRead takes the snapshot of read, and returns the version whose size the kernel caches.
// hasBegun is false if the file has been truncated since the snapshot. The caller holds refreshLock.
func (c nodeCache) beginBufferedRead(ctx context.Context, file *fs.File, read bufferedRead) (version fs.ContentVersion, hasBegun bool, err error) {
	// applyUpdate can run without refreshLock, and must wait for this read too.
	c.recordBufferedRead(read)
	if read.view, err = file.OpenViewWithoutReadahead(ctx, read.offset, read.endOffset-read.offset); err != nil {
		return version, false, err
	}
	snapshot := read.view.GetContentVersion()
	read.timestamp = snapshot.Timestamp
	c.recordBufferedRead(read)
	if err := c.confirmVersion(ctx, snapshot); err != nil {
		return version, false, err
	}
	if version = c.correctCache(0); version.IsAfter(snapshot) {
		// The writer of that version may not have seen the subscription.
		c.server.cacheTasks.StartTask(func() { _ = c.refreshCache(c.server.ctx, fs.ContentVersion{}) })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minSize := min(version.Length, c.minSize)
	if c.newestPageVersion.IsAfter(snapshot) {
		c.dropPagesLocked(0)
		minSize = min(minSize, c.minSize, c.newestPageVersion.Length)
	}
	read.isCopying = minSize >= read.getRequiredSize()
	c.recordBufferedReadLocked(read)
	return version, read.isCopying, nil
}

func (c nodeCache) recordBufferedRead(read bufferedRead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordBufferedReadLocked(read)
}

// recordBufferedReadLocked replaces the previous record of the thread of read.
func (c nodeCache) recordBufferedReadLocked(read bufferedRead) {
	if index := slices.IndexFunc(c.bufferedReads, func(other *bufferedRead) bool { return other.threadID == read.threadID }); index >= 0 {
		c.removeBufferedReadLocked(index, read.view)
	}
	c.bufferedReads = append(slices.Clip(c.bufferedReads), &read)
	if !c.isSweeping {
		c.isSweeping = true
		c.server.cacheTasks.StartTask(c.sweepBufferedReads)
	}
}

// removeBufferedReadLocked also closes the view of the read, unless that is keptView.
func (s *bufferedReadState) removeBufferedReadLocked(index int, keptView *fs.View) {
	if view := s.bufferedReads[index].view; view != nil && view != keptView {
		view.Close()
	}
	s.bufferedReads = slices.Concat(s.bufferedReads[:index], s.bufferedReads[index+1:])
}

func (c nodeCache) sweepBufferedReads() {
	for isSweeping := true; isSweeping && clock.Sleep(c.server.ctx, bufferedReadSweepInterval); {
		c.listBufferedReads(noLimit)
		c.mutex.Lock()
		isSweeping = len(c.bufferedReads) > 0
		c.isSweeping = isSweeping
		c.mutex.Unlock()
	}
}

// listBufferedReads returns the reads in progress that are older than timestamp, and removes those that have ended.
func (c nodeCache) listBufferedReads(timestamp int64) (olderReads []*bufferedRead) {
	c.mutex.Lock()
	reads := c.bufferedReads
	c.mutex.Unlock()
	for _, read := range reads {
		if read.timestamp >= timestamp {
			continue
		}
		if isInProgress, err := c.server.inspector.IsInProgress(&read.call); isInProgress || err != nil {
			olderReads = append(olderReads, read)
			continue
		}
		c.mutex.Lock()
		if index := slices.Index(c.bufferedReads, read); index >= 0 {
			c.removeBufferedReadLocked(index, nil)
		}
		c.mutex.Unlock()
	}
	return olderReads
}

// waitForBufferedReads returns once no thread is reading a version before timestamp. If the
// caller holds refreshLock, a read that is not copying is the caller's own, or has failed.
func (c nodeCache) waitForBufferedReads(timestamp int64, holdsRefreshLock bool) {
	if c.server.kernel.MapsDirectFiles {
		return
	}
	startTime := time.Now()
	isAwaited := func(read *bufferedRead) bool {
		return (read.isCopying || !holdsRefreshLock) && time.Since(startTime) < c.server.getRequestTimeout(read.call.Length)
	}
	for slices.ContainsFunc(c.listBufferedReads(timestamp), isAwaited) {
		if !clock.Sleep(c.server.ctx, kernelPollInterval) {
			return
		}
	}
}

// readWithSize reads the current pages, unless a buffered read needs older ones. version is the current one.
func (c nodeCache) readWithSize(ctx context.Context, file *fs.File, destination []byte, offset int64) (length int, size int64, version fs.ContentVersion, err error) {
	endOffset := offset + int64(len(destination))
	view, err := file.OpenView(ctx, offset, endOffset-offset)
	if err != nil {
		return 0, 0, version, err
	}
	defer view.Close()
	if length, err = view.ReadAt(ctx, destination, offset); err != nil {
		return 0, 0, version, err
	}
	version = view.GetContentVersion()
	c.mutex.Lock()
	if version.IsAfter(c.newestPageVersion) {
		c.newestPageVersion = version
	}
	c.mutex.Unlock()
	for {
		olderReads, source := c.listBufferedReads(version.Timestamp), view
		if index := slices.IndexFunc(olderReads, func(read *bufferedRead) bool {
			return read.view != nil && read.offset <= offset && endOffset <= read.endOffset
		}); index >= 0 {
			olderReads, source = olderReads[:index], olderReads[index].view
		}
		// A short count lowers the cached size, which an older read may still need.
		if size = source.GetSize(); size >= endOffset || !slices.ContainsFunc(olderReads, func(read *bufferedRead) bool {
			return read.isCopying && read.getRequiredSize() > size
		}) {
			if source != view {
				c.mutex.Lock()
				c.pageTimestamp = min(c.pageTimestamp, source.GetContentVersion().Timestamp)
				c.mutex.Unlock()
				length, err = source.ReadAt(ctx, destination, offset)
			}
			return length, size, version, err
		}
		if !clock.Sleep(ctx, kernelPollInterval) {
			return 0, 0, version, fmt.Errorf("wait for the reads of inode %#x that precede its truncation: %w", c.node.inode, ctx.Err())
		}
	}
}
