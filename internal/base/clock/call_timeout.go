package clock

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxCallWaitDepth limits the chain of calls that wait for each other, because that chain can be a cycle.
const maxCallWaitDepth = 3

// WithCallTimeout is context.WithTimeout for a call that may wait in queues. The timeout restarts
// whenever a queue advances that BeginQueueWait has announced with the returned context or a descendant.
//
// Each layer of a call has its own timeout, and only the innermost layer knows what the call waits for.
func WithCallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	parent, progress := WithCallProgress(parent)
	return WithSlidingTimeout(parent, timeout, func() time.Time { return progress.GetLastTime().Add(timeout) })
}

// WithCallProgress returns the progress of the call of ctx. If ctx belongs to no call, it begins one.
func WithCallProgress(ctx context.Context) (context.Context, *CallProgress) {
	if progress := findCallProgress(ctx); progress != nil {
		return ctx, progress
	}
	call := &callContext{Context: ctx, progress: CallProgress{startTime: time.Now()}}
	return call, &call.progress
}

// BeginQueueWait announces that the call of ctx waits in a queue until endWait. getAdvanceTime
// returns when that queue last advanced. Any goroutine may call it, so it must not block.
func BeginQueueWait(ctx context.Context, getAdvanceTime func() time.Time) (endWait func()) {
	return beginWait(ctx, &queueWait{getAdvanceTime: getAdvanceTime})
}

// BeginCallWait is BeginQueueWait for a call that waits for another call. findCall returns the progress of the other call, or nil.
func BeginCallWait(ctx context.Context, findCall func() *CallProgress) (endWait func()) {
	return beginWait(ctx, &queueWait{findCall: findCall})
}

// RecordProgress restarts the timeouts of the call of ctx.
func RecordProgress(ctx context.Context) {
	if progress := findCallProgress(ctx); progress != nil {
		progress.raiseLastTime(time.Now())
	}
}

func beginWait(ctx context.Context, wait *queueWait) (endWait func()) {
	progress := findCallProgress(ctx)
	if progress == nil {
		return func() {}
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.waits = append(progress.waits, wait)
	return func() { progress.endWait(wait) }
}

type callProgressKey struct{}

func findCallProgress(ctx context.Context) *CallProgress {
	progress, _ := ctx.Value(callProgressKey{}).(*CallProgress)
	return progress
}

// callContext is context.WithValue with one allocation for the context and the value.
type callContext struct {
	context.Context
	progress CallProgress
}

func (c *callContext) Value(key any) any {
	if key == (callProgressKey{}) {
		return &c.progress
	}
	return c.Context.Value(key)
}

// CallProgress is shared by all timeouts of one call. It is safe for concurrent use.
type CallProgress struct {
	startTime time.Time

	mutex sync.Mutex
	waits []*queueWait
	// lastTime is the latest advance that has been observed.
	lastTime time.Time
}

// queueWait has exactly one of its fields set.
type queueWait struct {
	getAdvanceTime func() time.Time
	findCall       func() *CallProgress
}

func (w *queueWait) getLastTime(depth int) time.Time {
	if w.getAdvanceTime != nil {
		return w.getAdvanceTime()
	}
	if other := w.findCall(); other != nil && depth < maxCallWaitDepth {
		return other.getLastTime(depth + 1)
	}
	return time.Time{}
}

func (p *CallProgress) endWait(wait *queueWait) {
	p.raiseLastTime(wait.getLastTime(0))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waits = slices.DeleteFunc(p.waits, func(other *queueWait) bool { return other == wait })
}

func (p *CallProgress) raiseLastTime(advanceTime time.Time) (lastTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if advanceTime.After(p.lastTime) {
		p.lastTime = advanceTime
	}
	return p.lastTime
}

// GetStartTime returns when the outermost layer of the call began.
func (p *CallProgress) GetStartTime() time.Time { return p.startTime }

// GetLastTime returns when a queue of the call last advanced, or the zero time.
func (p *CallProgress) GetLastTime() time.Time { return p.getLastTime(0) }

func (p *CallProgress) getLastTime(depth int) time.Time {
	p.mutex.Lock()
	lastTime, waits := p.lastTime, slices.Clone(p.waits)
	p.mutex.Unlock()
	for _, wait := range waits {
		lastTime = p.raiseLastTime(wait.getLastTime(depth))
	}
	return lastTime
}
