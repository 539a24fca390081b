package concurrent

import (
	"context"
	"sync"
	"time"
)

// Cond is a sync.Cond whose waits can be canceled. One mutex must be held during each call. The zero value is ready.
type Cond struct {
	// changed is nil while nobody waits.
	changed chan struct{}
}

// Broadcast ends all waits.
func (c *Cond) Broadcast() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// Wait releases mutex until the next Broadcast or the end of ctx, and returns the error of ctx.
func (c *Cond) Wait(ctx context.Context, mutex sync.Locker) error {
	return c.waitUntil(ctx, mutex, nil)
}

// WaitAtMost is Wait with a timeout, which is no error.
func (c *Cond) WaitAtMost(ctx context.Context, mutex sync.Locker, timeout time.Duration) error {
	return c.waitUntil(ctx, mutex, time.After(timeout))
}

func (c *Cond) waitUntil(ctx context.Context, mutex sync.Locker, timeout <-chan time.Time) error {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	mutex.Unlock()
	defer mutex.Lock()
	select {
	case <-changed:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err()
}
