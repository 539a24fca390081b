package payload

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// stallTimeout is far above the latency of a drive that is only busy.
const stallTimeout = 10 * time.Second

// operationTracker records the operations that wait for the drive. The zero value is empty.
type operationTracker struct {
	begunCount atomic.Uint64

	mutex sync.Mutex
	// startTimes holds a time.Time for each, the oldest first.
	startTimes list.List
}

func (t *operationTracker) beginOperation() *list.Element {
	t.begunCount.Add(1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTimes.PushBack(time.Now())
}

func (t *operationTracker) endOperation(operation *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes.Remove(operation)
}

// IsDriveStalled reports whether an operation has waited for the drive for stallTimeout.
// It does no I/O. On an idle drive, that operation is the probe of the version file.
func (s *Store) IsDriveStalled() bool {
	tracker := &s.files.operations
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	oldest := tracker.startTimes.Front()
	return oldest != nil && time.Since(oldest.Value.(time.Time)) >= stallTimeout
}
