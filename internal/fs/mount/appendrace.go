package mount

// The kernel reads its cached size twice for an asynchronous append: to choose the
// offset, and then to decide whether the submitter blocks. If the size rises in between,
// the submitter continues, and an RWF_APPEND call is identical to an overwrite. Both
// reads are under the inode lock, so the mount raises the size only while that lock
// is held by itself, or by a request that it is serving. See journal/design/asynchronous-appends.md.

import (
	"sync"
	"sync/atomic"
	"time"
)

// inodeLockTimeout bounds the wait for the inode lock, whose holder may be waiting for the raise.
const inodeLockTimeout = 250 * time.Millisecond

// lockedRequests counts the requests in service whose callers hold the inode lock.
type lockedRequests struct {
	count atomic.Int32
	// lastNumber counts the requests that have begun.
	lastNumber atomic.Uint64
	// endMutex delays their replies during a raise.
	endMutex sync.Mutex
}

// beginRequest returns r, on which endRequest must precede the reply.
func (r *lockedRequests) beginRequest() *lockedRequests {
	r.lastNumber.Add(1)
	r.count.Add(1)
	return r
}

func (r *lockedRequests) endRequest() {
	r.endMutex.Lock()
	defer r.endMutex.Unlock()
	r.count.Add(-1)
}

// runDuringRequest reports false, and does not call function, if no request is in service.
func (r *lockedRequests) runDuringRequest(function func()) bool {
	r.endMutex.Lock()
	defer r.endMutex.Unlock()
	if r.count.Load() == 0 {
		return false
	}
	function()
	return true
}

// mayHideAppend reports whether size raises the cached size of a node on which an append or a rollback can be reading it.
func (c nodeCache) mayHideAppend(size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writerCount > 0 && size > c.appends.getOffsets().latest
}

// runBetweenAppends calls raise while no append is between its two reads of the cached size.
// If that is impossible, the former size becomes ambiguous.
func (c nodeCache) runBetweenAppends(raise func()) {
	if c.lockedRequests.runDuringRequest(raise) {
		return
	}
	raised := make(chan struct{})
	defer close(raised)
	var ambiguous *ambiguousSize
	isLocked := c.startWithInodeLock(func() {
		if <-raised; ambiguous != nil {
			c.queueRelease(ambiguous)
		}
	})
	for startTime := getActiveTime(); getActiveDuration(startTime) < inodeLockTimeout; {
		select {
		case hasLock := <-isLocked:
			if !hasLock {
				defer c.appends.recordUnlock(c.appends.recordUnlockedRaise(false))
			}
			raise()
			return
		case <-time.After(kernelPollInterval):
		}
		if c.lockedRequests.runDuringRequest(raise) {
			return
		}
	}
	ambiguous = c.appends.recordUnlockedRaise(c.appends.hasUnknownWriter.Load())
	ambiguous.followsTimeout.Store(true)
	raise()
	c.server.cacheTasks.StartTask(func() {
		select {
		case <-isLocked:
			c.appends.recordUnlock(ambiguous)
		case <-c.server.ctx.Done():
		}
	})
}
