package sizecache

// Without mapping inodes, a file with direct I/O has no shared mapping, even a read-only one, and
// mmap fails without a request. On such a kernel, a read-only handle therefore reads through the page cache.
//
// The kernel starts each such call with a GETATTR, and then copies cached pages unseen. The call is one snapshot
// because the cache has exactly that version at the reply, and until the thread has returned, its pages come from
// that snapshot and no correction to a later version runs. See journal/design/older-kernels.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// bufferedReadSweepInterval is how long the snapshot of a thread's last read outlasts the call.
	bufferedReadSweepInterval = time.Second
	// maxYieldDuration bounds how long a change waits for the reads that earlier changes have restarted.
	maxYieldDuration = kernelTimeout / 2
)

// bufferedRead is a read call that may be in progress. It is immutable.
type bufferedRead struct {
	threadID uint32
	call     caller.Call
	// view spans [offset, endOffset), which holds every request that can overlap the call.
	view              *fs.View
	version           fs.ContentVersion
	offset, endOffset int64
}

func (r *bufferedRead) spansRequest(read pageRead) bool {
	return r.offset <= read.offset && read.endOffset <= r.endOffset
}

// bufferedReadState is the part of Cache that describes the buffered reads.
type bufferedReadState struct {
	// bufferedReads all have one version.
	bufferedReads []*bufferedRead
	// restartedReadCount counts the reads whose first snapshot a change has outdated.
	restartedReadCount int
	isSweeping         bool
}

// PrepareBufferedRead returns the size for the reply to a GETATTR of threadID that precedes a read of the page cache through file.
func (c *Cache) PrepareBufferedRead(ctx context.Context, threadID uint32, file *fs.File, version fs.ContentVersion) (int64, error) {
	config := &c.table.config
	call, offset, err := config.Inspector.FindBufferedRead(threadID, config.Connection.GetDevice(), c.inode)
	if errors.Is(err, caller.ErrNotInspectable) {
		return c.PrepareLookupReply(ctx, version)
	} else if err != nil {
		return 0, err
	}
	offset, margin := min(offset, fs.MaxFileSize), int64(config.Connection.GetMaxRequestLength())
	for attemptCount := 0; ; attemptCount++ {
		if attemptCount == 1 {
			c.addRestartedReads(1)
			defer c.addRestartedReads(-1)
		}
		read := &bufferedRead{threadID: threadID, call: call, offset: max(0, offset-margin), endOffset: offset + call.Length + margin}
		if read.view, err = file.OpenViewWithoutReadahead(ctx, read.offset, read.endOffset-read.offset); err != nil {
			return 0, err
		}
		read.version = read.view.GetContentVersion()
		hasBegun, err := c.beginBufferedRead(ctx, read)
		if hasBegun {
			return read.version.Length, nil
		}
		if read.view.Close(); err != nil {
			return 0, err
		}
	}
}

func (c *Cache) addRestartedReads(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restartedReadCount += count
	c.changed.Broadcast()
}

// beginBufferedRead gives the cache exactly the version of read, and adds read. It reports false if there is a later version.
func (c *Cache) beginBufferedRead(ctx context.Context, read *bufferedRead) (hasBegun bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeBufferedReadsLocked(func(other *bufferedRead) bool { return other.threadID == read.threadID })
	_, err = c.confirmVersionLocked(ctx, read.version)
	for size := read.version.Length; err == nil && c.version == read.version; {
		if err = c.correctLocked(ctx, goal{version: read.version, includesPages: true}); err != nil || c.version != read.version {
			break
		}
		if c.maxSize <= size || read.endOffset <= size {
			c.bufferedReads = append(c.bufferedReads, read)
			c.admitReplySizeLocked(size)
			c.startSweepsLocked()
			return true, nil
		}
		if c.tryLoweringLocked(ctx); c.maxSize > size {
			c.startLockBarrierLocked()
			err = c.changed.WaitAtMost(ctx, &c.mutex, loweringRoundInterval)
		}
	}
	return false, errors.Join(err, ctx.Err())
}

// yieldToBufferedReadsLocked delays a writer, so that a restarted read finds the file unchanged. The mutex is released meanwhile.
func (c *Cache) yieldToBufferedReadsLocked(ctx context.Context) {
	if c.restartedReadCount == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxYieldDuration)
	defer cancel()
	for c.restartedReadCount > 0 && c.changed.Wait(ctx, &c.mutex) == nil {
	}
}

func (c *Cache) removeBufferedReadsLocked(isRemoved func(*bufferedRead) bool) {
	c.bufferedReads = slices.DeleteFunc(c.bufferedReads, func(read *bufferedRead) bool {
		if !isRemoved(read) {
			return false
		}
		read.view.Close()
		c.changed.Broadcast()
		return true
	})
}

func (c *Cache) startSweepsLocked() {
	if c.isSweeping {
		return
	}
	c.isSweeping = c.table.config.Tasks.StartTask(func() {
		for isSweeping := true; isSweeping && clock.Sleep(c.table.config.Lifetime, bufferedReadSweepInterval); {
			c.mutex.Lock()
			c.sweepBufferedReadsLocked()
			isSweeping = len(c.bufferedReads) > 0
			c.isSweeping = isSweeping
			c.mutex.Unlock()
		}
	})
}

// sweepBufferedReadsLocked removes the reads that have returned. The mutex is released meanwhile.
func (c *Cache) sweepBufferedReadsLocked() {
	if len(c.bufferedReads) == 0 {
		return
	}
	reads := slices.Clone(c.bufferedReads)
	c.mutex.Unlock()
	ended := slices.DeleteFunc(reads, func(read *bufferedRead) bool {
		isInProgress, err := c.table.config.Inspector.IsInProgress(&read.call)
		return isInProgress || err != nil
	})
	c.mutex.Lock()
	c.removeBufferedReadsLocked(func(read *bufferedRead) bool { return slices.Contains(ended, read) })
}

// pollBufferedReadsLocked waits a moment, and then is sweepBufferedReadsLocked.
func (c *Cache) pollBufferedReadsLocked(ctx context.Context) error {
	if err := c.changed.WaitAtMost(ctx, &c.mutex, pollInterval); err != nil {
		return fmt.Errorf("wait for the reads in progress: %w", err)
	}
	c.sweepBufferedReadsLocked()
	return nil
}

func (c *Cache) hasOlderBufferedReadLocked(version fs.ContentVersion) bool {
	return len(c.bufferedReads) > 0 && version.IsAfter(c.bufferedReads[0].version)
}

// isAwaitedByBufferedReadLocked reports whether a cached size of size could shorten a read.
func (c *Cache) isAwaitedByBufferedReadLocked(size int64) bool {
	return slices.ContainsFunc(c.bufferedReads, func(read *bufferedRead) bool { return size < min(read.version.Length, read.endOffset) })
}

// findBufferedReadLocked returns a call in progress that may use the pages of read, or nil. The mutex is released meanwhile.
func (c *Cache) findBufferedReadLocked(read pageRead) *bufferedRead {
	c.sweepBufferedReadsLocked()
	if index := slices.IndexFunc(c.bufferedReads, func(call *bufferedRead) bool { return call.spansRequest(read) }); index >= 0 {
		return c.bufferedReads[index]
	}
	return nil
}

// needsOtherVersionLocked reports whether a call that may use the pages of read has another version.
func (c *Cache) needsOtherVersionLocked(read pageRead, version fs.ContentVersion) bool {
	return slices.ContainsFunc(c.bufferedReads, func(call *bufferedRead) bool { return call.spansRequest(read) && call.version != version })
}
