package clock

import (
	"context"
	"slices"
	"sync"
	"time"
)

// WithCallTimeout is context.WithTimeout for a call that may wait in queues. The timeout restarts
// whenever a queue advances that BeginQueueWait has announced with the returned context or a descendant.
//
// Each layer of a call has its own timeout, and only the innermost layer knows what the call waits for.
func WithCallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	progress, isNested := parent.Value(callProgressKey{}).(*callProgress)
	if !isNested {
		progress = &callProgress{}
		parent = context.WithValue(parent, callProgressKey{}, progress)
	}
	return WithSlidingTimeout(parent, timeout, func() time.Time { return progress.getLastTime().Add(timeout) })
}

// BeginQueueWait announces that the call of ctx waits in a queue until endWait. getAdvanceTime
// returns when that queue last advanced. Any goroutine may call it, so it must not block.
func BeginQueueWait(ctx context.Context, getAdvanceTime func() time.Time) (endWait func()) {
	progress, hasTimeout := ctx.Value(callProgressKey{}).(*callProgress)
	if !hasTimeout {
		return func() {}
	}
	wait := &queueWait{getAdvanceTime}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.waits = append(progress.waits, wait)
	return func() { progress.endWait(wait) }
}

type callProgressKey struct{}

// callProgress is shared by all timeouts of one call.
type callProgress struct {
	mutex sync.Mutex
	waits []*queueWait
	// lastTime is the latest advance of a queue in which the call no longer waits.
	lastTime time.Time
}

type queueWait struct{ getAdvanceTime func() time.Time }

func (p *callProgress) endWait(wait *queueWait) {
	advanceTime := wait.getAdvanceTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waits = slices.DeleteFunc(p.waits, func(other *queueWait) bool { return other == wait })
	if advanceTime.After(p.lastTime) {
		p.lastTime = advanceTime
	}
}

func (p *callProgress) getLastTime() time.Time {
	p.mutex.Lock()
	times, waits := []time.Time{p.lastTime}, slices.Clone(p.waits)
	p.mutex.Unlock()
	for _, wait := range waits {
		times = append(times, wait.getAdvanceTime())
	}
	return slices.MaxFunc(times, time.Time.Compare)
}
