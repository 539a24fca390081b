package caller

import (
	"sync/atomic"
	"time"
)

// blockedAccessDelay is the duration after which an access to a caller's memory is presumed to wait for its mmap_lock.
const blockedAccessDelay = 40 * time.Millisecond

var blockedAccessCount atomic.Int32

// HasBlockedAccess reports whether this process is waiting for the memory or the mappings of a caller.
func HasBlockedAccess() bool { return blockedAccessCount.Load() > 0 }

// beginAccess precedes such an access, and returns the function that must follow it.
func beginAccess() (endAccess func()) {
	timer := time.AfterFunc(blockedAccessDelay, func() { blockedAccessCount.Add(1) })
	return func() {
		if !timer.Stop() {
			blockedAccessCount.Add(-1)
		}
	}
}
