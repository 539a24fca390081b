package clock

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// CallMutex serializes calls. The timeouts of its waiters restart with the timeouts of its holder (see WithCallTimeout).
type CallMutex struct {
	slot *semaphore.Weighted
	// lastHolder outlasts Unlock, so that the next holder inherits its progress.
	lastHolder atomic.Pointer[CallProgress]
}

// NewCallMutex returns an unlocked mutex.
func NewCallMutex() *CallMutex { return &CallMutex{slot: semaphore.NewWeighted(1)} }

// Lock returns the error of ctx if ctx ends first.
func (m *CallMutex) Lock(ctx context.Context) error {
	if err := ctx.Err(); err != nil || m.TryLock(ctx) {
		return err
	}
	endWait := BeginCallWait(ctx, m.lastHolder.Load)
	err := m.slot.Acquire(ctx, 1)
	if endWait(); err == nil {
		m.lastHolder.Store(findCallProgress(ctx))
	}
	return err
}

// TryLock is Lock without a wait. It reports whether the call of ctx holds the mutex.
func (m *CallMutex) TryLock(ctx context.Context) bool {
	isLocked := m.slot.TryAcquire(1)
	if isLocked {
		m.lastHolder.Store(findCallProgress(ctx))
	}
	return isLocked
}

// Unlock admits the first waiter.
func (m *CallMutex) Unlock() { m.slot.Release(1) }
