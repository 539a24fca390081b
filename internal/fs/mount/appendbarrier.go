package mount

// An expiry inflates the cached size without the inode lock, which makes the former size ambiguous (appendrace.go).
// An append that has read that size queues its requests before it releases the lock. So the mount then takes the lock,
// and queues a RELEASE, which waits for a background slot behind them. No request with a higher ID is of that append.

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ownHandleFlag separates the IDs of the mount's own handles from those of a handleTable.
const ownHandleFlag = 1 << 63

// beginInflation returns the function that must follow the inflation.
func (c nodeCache) beginInflation() (endInflation func()) {
	requests := &c.lockedRequests
	requestNumber, wasLocked := requests.lastNumber.Load(), requests.count.Load() > 0
	ambiguous := c.appends.recordUnlockedRaise()
	return func() {
		if wasLocked && requests.count.Load() > 0 && requests.lastNumber.Load() == requestNumber {
			ambiguous.barrierID.Store(1) // One request has held the lock throughout.
		} else if c.appends.hasUnknownWriter.Load() && c.startAppendBarrier(ambiguous) {
			return
		}
		c.appends.recordUnlock(ambiguous)
	}
}

// startAppendBarrier reports whether it will call recordUnlock.
func (c nodeCache) startAppendBarrier(ambiguous *ambiguousSize) bool {
	s := c.server
	return s.barrierSlots.TryAcquire(1) && s.cacheTasks.StartTask(func() {
		defer s.barrierSlots.Release(1)
		defer c.appends.recordUnlock(ambiguous)
		c.callOwnMount(&ownCall{holdInodeLock: func() { ambiguous.barrierID.Store(c.queueRelease()) }}, unix.O_RDONLY, waitForInodeLock)
	})
}

// queueRelease returns the ID of a new RELEASE request, or 0 if that has not arrived within inodeLockTimeout.
func (c nodeCache) queueRelease() uint64 {
	call := &ownCall{releaseID: make(chan uint64, 1)}
	c.server.cacheTasks.StartTask(func() { c.callOwnMount(call, unix.O_RDONLY, func(int) error { return nil }) })
	select {
	case requestID := <-call.releaseID:
		return requestID
	case <-time.After(inodeLockTimeout):
		return 0
	}
}

// answerOwnOpen serves the OPEN request of call.
func (s *server) answerOwnOpen(call *ownCall, input *fuse.OpenIn, out *fuse.OpenOut) {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	if call.releaseID != nil {
		out.Fh = ownHandleFlag | input.Unique
		s.ownReleases.Store(out.Fh, call.releaseID)
	}
}

// answerOwnRelease reports whether the request is that of queueRelease.
func (s *server) answerOwnRelease(input *fuse.ReleaseIn) bool {
	releaseID, isOwn := s.ownReleases.LoadAndDelete(input.Fh)
	if isOwn {
		releaseID.(chan uint64) <- input.Unique
	}
	return isOwn
}
