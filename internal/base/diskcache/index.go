package diskcache

import (
	"container/list"
	"sync"
	"time"
)

const (
	// minChargedBytes is the least that a file counts for, which bounds the number of files and the memory of the index.
	minChargedBytes = 256 << 10
	// probationaryShareDivisor gives the part of the cache that protected windows leave to the others.
	probationaryShareDivisor = 4
	// useRecordInterval separates the updates of a protected file's modification time.
	useRecordInterval = time.Minute
)

// index orders the windows for their eviction. It may list a file that no longer exists. It is safe for concurrent use.
type index struct {
	mutex                   sync.Mutex
	entries                 map[window]*indexEntry
	probationary, protected windowQueue
}

// windowQueue begins with its least recently used window.
type windowQueue struct {
	windows   list.List
	byteCount int64
}

type indexEntry struct {
	byteCount int64
	queue     *windowQueue
	element   *list.Element
	// recordedUseTime is the last time at which recordUse has reported true.
	recordedUseTime time.Time
}

func (e *indexEntry) leaveQueue() {
	e.queue.windows.Remove(e.element)
	e.queue.byteCount -= e.byteCount
}

func (e *indexEntry) enterQueue(queue *windowQueue, entered window) {
	e.queue, e.element = queue, queue.windows.PushBack(entered)
	queue.byteCount += e.byteCount
}

// recordFile records the size of the file of recorded. isProtected matters only for a window that is not listed.
func (x *index) recordFile(recorded window, byteCount int64, isProtected bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	entry := x.entries[recorded]
	switch {
	case entry != nil:
		entry.leaveQueue()
	case isProtected:
		entry = &indexEntry{queue: &x.protected}
	default:
		entry = &indexEntry{queue: &x.probationary}
	}
	x.entries[recorded], entry.byteCount = entry, max(byteCount, minChargedBytes)
	entry.enterQueue(entry.queue, recorded)
}

// recordUse protects used, and reports whether its file should record the use.
func (x *index) recordUse(used window, now time.Time) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	entry := x.entries[used]
	if entry == nil {
		return false
	}
	entry.leaveQueue()
	entry.enterQueue(&x.protected, used)
	if now.Sub(entry.recordedUseTime) < useRecordInterval {
		return false
	}
	entry.recordedUseTime = now
	return true
}

// removeExcess removes and returns the windows that exceed limitBytes.
func (x *index) removeExcess(limitBytes int64) (removed []window) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for x.probationary.byteCount+x.protected.byteCount > limitBytes {
		queue := &x.probationary
		if x.protected.byteCount > limitBytes-limitBytes/probationaryShareDivisor {
			queue = &x.protected
		}
		oldest := queue.windows.Front().Value.(window)
		x.entries[oldest].leaveQueue()
		delete(x.entries, oldest)
		removed = append(removed, oldest)
	}
	return removed
}

func (x *index) getByteCount() int64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.probationary.byteCount + x.protected.byteCount
}
