package flowcontrol

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/credit"
)

// gate makes goroutines wait for the credits of one credit.Scheduler.
type gate struct {
	mutex     sync.Mutex
	scheduler *credit.Scheduler
	// signals has a channel for each waiting request. It is closed when the request stops waiting.
	signals map[credit.ID]chan struct{}
}

func newGate() *gate {
	return &gate{scheduler: credit.NewScheduler(), signals: map[credit.ID]chan struct{}{}}
}

// updateScheduler runs change under the mutex, and then wakes the requests that have got their credits.
func (g *gate) updateScheduler(change func(now time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	change(now)
	for _, id := range g.scheduler.GrantCredits(now) {
		g.wakeWaitersLocked(id)
	}
}

func (g *gate) wakeWaitersLocked(id credit.ID) {
	if signal := g.signals[id]; signal != nil {
		close(signal)
		delete(g.signals, id)
	}
}

// waitForCredit reports false if timeout fires, which leaves request in the queue. The end of ctx removes it.
func (g *gate) waitForCredit(ctx context.Context, request credit.Request, timeout <-chan time.Time) (isGranted bool, err error) {
	var signal chan struct{}
	g.updateScheduler(func(now time.Time) {
		if isGranted = g.scheduler.AddRequest(request, now); !isGranted && g.signals[request.ID] == nil {
			g.signals[request.ID] = make(chan struct{})
		}
		signal = g.signals[request.ID]
	})
	if isGranted {
		return true, nil
	}
	select {
	case <-signal:
		return true, nil
	case <-timeout:
		return false, nil
	case <-ctx.Done():
		g.cancelRequest(request.ID)
		return false, ctx.Err()
	}
}

func (g *gate) cancelRequest(id credit.ID) {
	g.updateScheduler(func(time.Time) { g.cancelRequestLocked(id) })
}

func (g *gate) cancelRequestLocked(id credit.ID) {
	g.scheduler.CancelRequest(id)
	g.wakeWaitersLocked(id)
}

func (g *gate) completeRequest(id credit.ID) {
	g.updateScheduler(func(now time.Time) {
		g.scheduler.CompleteRequest(id, now)
		g.wakeWaitersLocked(id)
	})
}

func (g *gate) getStatistics() credit.Statistics {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.scheduler.GetStatistics(time.Now())
}

func (g *gate) getDeliveryCount() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.scheduler.GetDeliveryCount()
}
