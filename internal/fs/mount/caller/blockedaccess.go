package caller

import (
	"container/list"
	"sync"
	"time"
)

// blockedAccessDelay is the duration after which an access to a caller's memory is presumed to wait for its mmap_lock.
const blockedAccessDelay = 40 * time.Millisecond

// accesses describes those in progress. A timer for each would wake another thread.
var accesses struct {
	mutex sync.Mutex
	// startTimes holds a time.Time for each, the oldest first.
	startTimes list.List
}

// HasBlockedAccess reports whether this process is waiting for the memory or the mappings of a caller.
func HasBlockedAccess() bool {
	accesses.mutex.Lock()
	defer accesses.mutex.Unlock()
	oldest := accesses.startTimes.Front()
	return oldest != nil && time.Since(oldest.Value.(time.Time)) > blockedAccessDelay
}

// beginAccess precedes such an access, and returns the function that must follow it.
func beginAccess() (endAccess func()) {
	accesses.mutex.Lock()
	defer accesses.mutex.Unlock()
	element := accesses.startTimes.PushBack(time.Now())
	return func() {
		accesses.mutex.Lock()
		defer accesses.mutex.Unlock()
		accesses.startTimes.Remove(element)
	}
}
