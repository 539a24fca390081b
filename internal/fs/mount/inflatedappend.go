package mount

// A cut-off mount inflates the cached size, from which the kernel derives the offset of an
// append and the file position after it. The kernel reads that size under the inode lock,
// so the mount holds the lock until the size is exact again.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxSuspensionCount bounds the nodes with suspended appends, each of which takes a thread.
const maxSuspensionCount = 2048

// suspensionTimeout bounds the wait for the inode lock, because the inflation must precede the end of the writers' wait.
const suspensionTimeout = 20 * time.Millisecond

// suspendAppends blocks the node's appends in the kernel until the size is exact, or that has timed out.
func (c nodeCache) suspendAppends() {
	s := c.server
	if c.node.appenderCount.Load() == 0 && !c.hasAppended.Load() || !s.suspensionSlots.TryAcquire(1) {
		return
	}
	isLocked := c.startWithInodeLock(func() {
		defer s.suspensionSlots.Release(1)
		c.recordExclusiveRequest()
		defer c.lockedRequests.beginRequest().endRequest()
		// As a request, this wait counts toward the timeouts of the calls behind it. See queuedcalls.go.
		ctx := s.beginRequest(0)
		ctx.header = &fuse.InHeader{NodeId: c.node.id}
		defer ctx.close()
		s.recordResult(ctx, c.deflateSize(ctx))
	})
	hasResult := make(chan struct{})
	go func() {
		defer close(hasResult)
		if !<-isLocked {
			s.suspensionSlots.Release(1)
		}
	}()
	// Without handles, the search for a descriptor takes too much of the time that is left for the inflation.
	if c.lockedRequests.count.Load() == 0 && !s.lacksHandles.Load() {
		select {
		case <-hasResult:
		case <-time.After(c.getSuspensionTimeout()):
		}
	}
}

// getSuspensionTimeout deducts the time since the subscription has expired, because Expire runs late on a loaded machine.
func (c *kernelCache) getSuspensionTimeout() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.set == nil {
		return suspensionTimeout
	}
	return suspensionTimeout - max(0, clock.Now().Sub(c.set.GetExpiry()))
}

// deflateSize returns once the subscription has been renewed and the cached size corrected.
func (c nodeCache) deflateSize(ctx context.Context) error {
	for {
		expiryCount := c.getExpiryCount()
		if err := c.subscribeAndLock(ctx, fs.ContentVersion{}); err != nil {
			return err
		}
		c.correctCache(0)
		c.refreshLock.unlock()
		// The first renewal after an outage can arrive so late that it expires at once.
		if c.getExpiryCount() == expiryCount {
			return nil
		}
	}
}

// prepareInflatedAppend precedes the first request of a write. If suspendAppends has not blocked an append, its offset is
// the inflated size. It appends all the same, and the mount corrects the size and the position that the kernel derives from that.
func (w *directWrite) prepareInflatedAppend() {
	c := w.cache
	if w.input.Flags&unix.O_APPEND != 0 {
		c.hasAppended.Store(true)
		c.watchSizeLimit(w.request.ThreadID)
	}
	if w.request.Offset >= fs.MaxFileSize {
		c.startPositionRepair(w.request)
	}
}

// startPositionRepair returns once a seek to the end of the file is queued behind the call of request, on its own
// open file description. The seek holds or waits for the lock of the position, so the caller's later uses follow it.
func (c nodeCache) startPositionRepair(request caller.Request) {
	s := c.server
	position, err := s.inspector.FindWritePosition(request)
	if err != nil {
		return
	}
	var seekerID atomic.Uint32
	var hasEnded atomic.Bool
	seekToEnd := func() error {
		descriptor, err := position.DuplicateDescriptor()
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		threadID := uint32(unix.Gettid())
		s.ownThreads.Store(threadID, &ownCall{maySeek: func() (isInflated bool) {
			// The kernel counts a call just before it sets the position.
			for endedCount := 0; endedCount < 2 && clock.Sleep(s.ctx, kernelPollInterval); {
				offset, hasEnded := s.inspector.ReadWritePosition(position, threadID, descriptor)
				if isInflated = offset > fs.MaxFileSize; hasEnded {
					endedCount++
				}
			}
			return isInflated
		}})
		defer s.ownThreads.Delete(threadID)
		seekerID.Store(threadID)
		_, err = unix.Seek(descriptor, 0, unix.SEEK_END)
		return err
	}
	s.cacheTasks.StartTask(func() {
		defer hasEnded.Store(true)
		_ = s.connection.runIsolated(seekToEnd) // After a failure, the next append at an exact size sets the position.
	})
	pollKernel(s.ctx, func() bool { return hasEnded.Load() || seekerID.Load() != 0 && s.inspector.IsSeeking(seekerID.Load()) })
}

// admitWriteEnd precedes the reply after which the kernel raises its cached size to endOffset. The caller holds refreshLock.
func (c nodeCache) admitWriteEnd(threadID uint32, endOffset int64) {
	isInflating, passesEnd := endOffset > fs.MaxFileSize, false
	c.admitSize(endOffset, func() {
		c.recordRaiseLocked(threadID, endOffset)
		c.isInflated = c.isInflated || isInflating
		passesEnd = endOffset > c.version.Length
	})
	if isInflating || passesEnd && c.hasLimitedAppender.Load() {
		c.suspendAppends()
	}
}
