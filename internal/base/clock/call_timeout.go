package clock

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxCallWaitDepth limits the chain of calls that wait for each other, because that chain can be a cycle.
const maxCallWaitDepth = 5

// WithCallTimeout is context.WithTimeout for a call that may wait in queues. The timeout restarts
// whenever a queue advances that BeginQueueWait has announced with the returned context or a descendant.
//
// Each layer of a call has its own timeout, and only the innermost layer knows what the call waits for.
func WithCallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	parent, progress := WithCallProgress(parent)
	return WithSlidingTimeout(parent, timeout, func() time.Time { return progress.GetLastTime().Add(timeout) })
}

// WithKeepaliveTimeout is WithCallTimeout for a timeout that infers a failure, and after which the work is repeated.
// It also restarts with each keepalive, which means that a live server is working on the call but has completed nothing yet.
//
// One step of slow work can take longer than such a timeout, and its repetition would take as long.
func WithKeepaliveTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	parent, progress := WithCallProgress(parent)
	return WithSlidingTimeout(parent, timeout, func() time.Time { return progress.GetKeepaliveTime().Add(timeout) })
}

// WithCallProgress returns the progress of the call of ctx. If ctx belongs to no call, it begins one.
func WithCallProgress(ctx context.Context) (context.Context, *CallProgress) {
	if progress := findCallProgress(ctx); progress != nil {
		return ctx, progress
	}
	return WithSeparateCallProgress(ctx)
}

// WithSeparateCallProgress begins a call whose progress restarts no timeout of ctx.
func WithSeparateCallProgress(ctx context.Context) (context.Context, *CallProgress) {
	call := &callContext{Context: ctx, progress: CallProgress{startTime: time.Now()}}
	return call, &call.progress
}

// BeginQueueWait announces that the call of ctx waits in a queue until endWait. getAdvanceTime
// returns when that queue last advanced. Any goroutine may call it, so it must not block.
func BeginQueueWait(ctx context.Context, getAdvanceTime func() time.Time) (endWait func()) {
	return beginWait(ctx, &queueWait{getAdvanceTime: getAdvanceTime})
}

// BeginServedWait is BeginQueueWait for a queue whose server is known to be live, and needs up to maxStepDuration for each advance.
// The wait is a keepalive (see WithKeepaliveTimeout) for that long after its start and after each advance.
func BeginServedWait(ctx context.Context, maxStepDuration time.Duration, getAdvanceTime func() time.Time) (endWait func()) {
	return beginWait(ctx, &queueWait{getAdvanceTime: getAdvanceTime, startTime: time.Now(), maxStepDuration: maxStepDuration})
}

// BeginCallWait is BeginQueueWait for a call that waits for another call. findCall returns the progress of the other call, or nil.
func BeginCallWait(ctx context.Context, findCall func() *CallProgress) (endWait func()) {
	return beginWait(ctx, &queueWait{findCall: findCall})
}

// RecordProgress restarts the timeouts of the call of ctx.
func RecordProgress(ctx context.Context) {
	if progress := findCallProgress(ctx); progress != nil {
		progress.raiseTimes(progressTimes{advanceTime: time.Now()})
	}
}

// RecordKeepalive restarts only those timeouts of the call of ctx that derive from WithKeepaliveTimeout.
func RecordKeepalive(ctx context.Context) {
	if progress := findCallProgress(ctx); progress != nil {
		progress.raiseTimes(progressTimes{keepaliveTime: time.Now()})
	}
}

func beginWait(ctx context.Context, wait *queueWait) (endWait func()) {
	progress := findCallProgress(ctx)
	if progress == nil {
		return func() {}
	}
	return progress.beginWait(wait)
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
	// times holds the latest events that have been observed.
	times progressTimes
}

// progressTimes has the zero time for an event that has not happened.
type progressTimes struct{ advanceTime, keepaliveTime time.Time }

// queueWait has either findCall or getAdvanceTime.
type queueWait struct {
	findCall       func() *CallProgress
	getAdvanceTime func() time.Time
	// These fields are zero unless the wait is from BeginServedWait.
	startTime       time.Time
	maxStepDuration time.Duration
}

func (w *queueWait) getTimes(depth int) (times progressTimes) {
	if w.findCall != nil {
		if other := w.findCall(); other != nil && depth < maxCallWaitDepth {
			return other.getTimes(depth + 1)
		}
		return times
	}
	if times.advanceTime = w.getAdvanceTime(); w.maxStepDuration > 0 {
		stepStartTime := SelectLaterTime(w.startTime, times.advanceTime)
		times.keepaliveTime = stepStartTime.Add(min(time.Since(stepStartTime), w.maxStepDuration))
	}
	return times
}

func (p *CallProgress) beginWait(wait *queueWait) (endWait func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waits = append(p.waits, wait)
	return func() { p.endWait(wait) }
}

func (p *CallProgress) endWait(wait *queueWait) {
	p.raiseTimes(wait.getTimes(0))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waits = slices.DeleteFunc(p.waits, func(other *queueWait) bool { return other == wait })
}

func (p *CallProgress) raiseTimes(times progressTimes) progressTimes {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.times.advanceTime = SelectLaterTime(p.times.advanceTime, times.advanceTime)
	p.times.keepaliveTime = SelectLaterTime(p.times.keepaliveTime, times.keepaliveTime)
	return p.times
}

// GetStartTime returns when the outermost layer of the call began.
func (p *CallProgress) GetStartTime() time.Time { return p.startTime }

// GetLastTime returns when a queue of the call last advanced, or the zero time.
func (p *CallProgress) GetLastTime() time.Time { return p.getTimes(0).advanceTime }

// GetKeepaliveTime returns the later of GetLastTime and the last keepalive of the call.
func (p *CallProgress) GetKeepaliveTime() time.Time {
	times := p.getTimes(0)
	return SelectLaterTime(times.advanceTime, times.keepaliveTime)
}

func (p *CallProgress) getTimes(depth int) progressTimes {
	p.mutex.Lock()
	times, waits := p.times, slices.Clone(p.waits)
	p.mutex.Unlock()
	for _, wait := range waits {
		times = p.raiseTimes(wait.getTimes(depth))
	}
	return times
}

// SelectLaterTime is max for times.
func SelectLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
