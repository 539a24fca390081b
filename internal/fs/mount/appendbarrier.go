package mount

// An expiry, and a raise that has timed out, change the cached size without the inode lock, which makes the former size ambiguous (appendrace.go).
// An append that has read that size queues its requests before it releases the lock. So the mount then takes the lock,
// and queues a RELEASE, which waits for a background slot behind them. No request with a higher ID is of that append.
// A stat waits for that barrier, so that a write after it is not refused.

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ownHandleFlag separates the IDs of the mount's own handles from those of a handleTable.
const ownHandleFlag = 1 << 63

// beginInflation returns the function that must follow the inflation.
func (c nodeCache) beginInflation() (endInflation func()) {
	requests := &c.lockedRequests
	requestNumber, wasLocked := requests.lastNumber.Load(), requests.count.Load() > 0
	needsBarrier := c.appends.hasUnknownWriter.Load()
	ambiguous := c.appends.recordUnlockedRaise(needsBarrier)
	return func() {
		if wasLocked && requests.count.Load() > 0 && requests.lastNumber.Load() == requestNumber {
			ambiguous.barrierID.Store(1) // One request has held the lock throughout.
		} else if needsBarrier && c.server.cacheTasks.StartTask(func() { c.runAppendBarrier(ambiguous) }) {
			return
		}
		c.appends.recordUnlock(ambiguous)
	}
}

func (c nodeCache) runAppendBarrier(ambiguous *ambiguousSize) {
	slots := c.server.barrierSlots
	if !slots.TryAcquire(1) {
		// The barriers of an unavailable range can hold every slot for longer than the size stays ambiguous without one.
		c.appends.recordUnlock(ambiguous)
		ctx, cancel := context.WithTimeout(c.server.ctx, recentSizeDuration)
		defer cancel()
		if slots.Acquire(ctx, 1) != nil {
			return
		}
	} else {
		defer c.appends.recordUnlock(ambiguous)
	}
	defer slots.Release(1)
	c.callOwnMount(&ownCall{holdInodeLock: func() { c.queueRelease(ambiguous) }}, unix.O_RDONLY, waitForInodeLock)
}

// queueRelease makes a new RELEASE request the barrier of ambiguous, and waits for it for up to inodeLockTimeout. The mount holds the inode lock.
func (c nodeCache) queueRelease(ambiguous *ambiguousSize) {
	c.server.cacheTasks.StartTask(func() {
		c.callOwnMount(&ownCall{barrierSize: ambiguous}, unix.O_RDONLY, func(int) error { return nil })
	})
	startTime := getActiveTime()
	pollKernel(c.server.ctx, func() bool { return ambiguous.barrierID.Load() != 0 || getActiveDuration(startTime) > inodeLockTimeout })
}

// waitForAppendBarriers precedes the reply to a stat. A permission check can hold the inode lock that they need, so each times out once.
// A raise that has timed out since arrival was read may have been waiting for this request, and so would its barrier.
func (c nodeCache) waitForAppendBarriers(arrival appendOffsets) {
	earlierSizes := slices.DeleteFunc(slices.Clone(c.appends.getOffsets().ambiguous), func(a *ambiguousSize) bool {
		return a.followsTimeout.Load() && !slices.Contains(arrival.ambiguous, a)
	})
	isAwaited := func(a *ambiguousSize) bool {
		return a.delaysStats.Load() && a.barrierID.Load() == 0 && slices.Contains(earlierSizes, a)
	}
	if len(earlierSizes) == 0 || pollKernel(c.server.ctx, func() bool { return !slices.ContainsFunc(c.appends.getOffsets().ambiguous, isAwaited) }) {
		return
	}
	for _, ambiguous := range earlierSizes {
		ambiguous.delaysStats.Store(false)
	}
}

// recordRefusal makes the next stat wait for the unlocked raises that can have overtaken w, also for those without a barrier.
func (w *directWrite) recordRefusal() {
	for _, ambiguous := range w.offsets.ambiguous {
		if ambiguous.mayNotBlock && ambiguous.size <= w.request.Offset {
			ambiguous.delaysStats.Store(true)
		}
	}
}

// answerOwnOpen serves the OPEN request of call.
func (s *server) answerOwnOpen(call *ownCall, input *fuse.OpenIn, out *fuse.OpenOut) {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	if call.barrierSize != nil {
		out.Fh = ownHandleFlag | input.Unique
		s.ownReleases.Store(out.Fh, call.barrierSize)
	}
}

// answerOwnRelease reports whether the request is that of queueRelease.
func (s *server) answerOwnRelease(input *fuse.ReleaseIn) bool {
	ambiguous, isOwn := s.ownReleases.LoadAndDelete(input.Fh)
	if isOwn {
		ambiguous.(*ambiguousSize).barrierID.Store(input.Unique)
	}
	return isOwn
}
