package clock

import (
	"context"
	"sync"
	"time"
)

// WithSlidingTimeout is context.WithTimeout for work that may take longer while it makes progress.
// Whenever the deadline is reached, it moves to the result of getDeadline if the result is later than the start of that call.
// A process that is descheduled after getDeadline has read the clock therefore calls it again, and does not time out.
func WithSlidingTimeout(parent context.Context, timeout time.Duration, getDeadline func() time.Time) (context.Context, context.CancelFunc) {
	canceled, cancel := context.WithCancelCause(parent)
	ctx := &slidingContext{Context: parent, canceled: canceled}
	ctx.mutex.Lock()
	defer ctx.mutex.Unlock()
	ctx.timer = time.AfterFunc(timeout, func() {
		checkTime := time.Now()
		deadline := getDeadline()
		ctx.mutex.Lock()
		defer ctx.mutex.Unlock()
		if !deadline.After(checkTime) {
			cancel(context.DeadlineExceeded)
		} else if canceled.Err() == nil {
			ctx.timer.Reset(time.Until(deadline))
		}
	})
	return ctx, func() {
		cancel(nil)
		ctx.mutex.Lock()
		defer ctx.mutex.Unlock()
		ctx.timer.Stop()
	}
}

// slidingContext takes its values from the parent and not from canceled, so that its children use its own Err.
type slidingContext struct {
	context.Context
	canceled context.Context
	mutex    sync.Mutex
	timer    *time.Timer
}

func (c *slidingContext) Done() <-chan struct{} { return c.canceled.Done() }

func (c *slidingContext) Err() error {
	if context.Cause(c.canceled) == context.DeadlineExceeded { //nolint:errorlint // A cause that wraps it comes from a cancellation.
		return context.DeadlineExceeded
	}
	return c.canceled.Err()
}

// AfterFunc spares each child context a goroutine.
func (c *slidingContext) AfterFunc(function func()) (stop func() bool) {
	return context.AfterFunc(c.canceled, function)
}
