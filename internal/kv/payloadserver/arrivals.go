package payloadserver

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// arrivalTimeout is how long after the proposal of a key the writer's bytes are expected. Backfill leaves them alone meanwhile.
const arrivalTimeout = 2 * time.Second

// arrivalTable matches keys and bytes, which arrive in either order.
type arrivalTable struct {
	mutex sync.Mutex
	// waiters holds a channel for each request that has the bytes of a part and waits for its key.
	waiters map[wire.PayloadID][]chan struct{}
	// deadlines holds the parts whose bytes are expected: their keys are new, or their writers wait for a credit or have one.
	deadlines map[wire.PayloadID]time.Time
}

// watchKey returns a channel that is signaled while a key of the part is being applied.
func (t *arrivalTable) watchKey(id wire.PayloadID) (applied <-chan struct{}, stop func()) {
	signal := make(chan struct{}, 1)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters[id] = append(t.waiters[id], signal)
	return signal, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.waiters[id] = slices.DeleteFunc(t.waiters[id], func(other chan struct{}) bool { return other == signal }); len(t.waiters[id]) == 0 {
			delete(t.waiters, id)
		}
	}
}

// observeKey wakes the waiters of a part, and expects its bytes for duration if duration is positive.
func (t *arrivalTable) observeKey(id wire.PayloadID, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if deadline := time.Now().Add(duration); duration > 0 && deadline.After(t.deadlines[id]) {
		t.deadlines[id] = deadline
	}
	for _, signal := range t.waiters[id] {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}

// expectPart restarts arrivalTimeout for a part whose writer waits for a credit or has one.
func (t *arrivalTable) expectPart(id wire.PayloadID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deadlines[id] = time.Now().Add(arrivalTimeout)
}

func (t *arrivalTable) forgetPart(id wire.PayloadID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.deadlines, id)
}

func (t *arrivalTable) isExpected(id wire.PayloadID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.deadlines[id])
}

// dropOverdueParts reports whether the bytes of some part have not arrived in time.
func (t *arrivalTable) dropOverdueParts() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, count := time.Now(), len(t.deadlines)
	maps.DeleteFunc(t.deadlines, func(_ wire.PayloadID, deadline time.Time) bool { return !now.Before(deadline) })
	return len(t.deadlines) < count
}
