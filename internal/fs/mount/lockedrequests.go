package mount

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
