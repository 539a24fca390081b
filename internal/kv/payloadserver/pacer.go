package payloadserver

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node restores idleRestoreCount parts at once, and busyRestoreCount within busyPeriod of a client's request.
	idleRestoreCount = 8
	busyRestoreCount = 2
	busyPeriod       = 100 * time.Millisecond
)

// pacer admits the restorations of a node, the least protected payload first.
type pacer struct {
	// foregroundTime is the Unix time in nanoseconds of the last request of a client.
	foregroundTime atomic.Int64

	mutex        sync.Mutex
	runningCount int
	// waiters is in order of spareCount, and then of arrival.
	waiters []*pacerWaiter
}

type pacerWaiter struct {
	spareCount int
	admitted   chan struct{}
}

func (p *pacer) observeForeground() {
	p.foregroundTime.Store(time.Now().UnixNano())
}

// acquireSlot waits for the turn of a payload that survives spareCount further failures. After success, releaseSlot must follow.
func (p *pacer) acquireSlot(ctx context.Context, spareCount int) error {
	waiter := &pacerWaiter{spareCount, make(chan struct{})}
	p.mutex.Lock()
	p.waiters = slices.Insert(p.waiters, sort.Search(len(p.waiters), func(index int) bool { return p.waiters[index].spareCount > spareCount }), waiter)
	p.admitWaiters()
	p.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, waiter); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
	} else {
		p.runningCount--
		p.admitWaiters()
	}
	return ctx.Err()
}

func (p *pacer) releaseSlot() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	p.admitWaiters()
}

// admitWaiters does not make a payload yield that the next failure would destroy.
func (p *pacer) admitWaiters() {
	isBusy := time.Since(time.Unix(0, p.foregroundTime.Load())).Abs() < busyPeriod
	for len(p.waiters) > 0 && p.runningCount < idleRestoreCount && (!isBusy || p.waiters[0].spareCount <= 0 || p.runningCount < busyRestoreCount) {
		close(p.waiters[0].admitted)
		p.waiters, p.runningCount = p.waiters[1:], p.runningCount+1
	}
}
