package clock

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// CallSemaphore is a weighted semaphore whose waiters' timeouts restart with the progress or the success of any holder (see WithCallTimeout).
type CallSemaphore struct {
	units   *semaphore.Weighted
	holders SharedProgress
}

// NewCallSemaphore returns a semaphore with capacity free units.
func NewCallSemaphore(capacity int64) *CallSemaphore {
	return &CallSemaphore{units: semaphore.NewWeighted(capacity)}
}

// Acquire takes unitCount units, or returns the error of ctx if ctx ends first.
// A failed holder is no progress, or each timeout in an outage would extend that of all waiters.
func (s *CallSemaphore) Acquire(ctx context.Context, unitCount int64) (release func(hasSucceeded bool), _ error) {
	endWait := s.holders.BeginWait(ctx)
	err := s.units.Acquire(ctx, unitCount)
	if endWait(); err != nil {
		return nil, err
	}
	_, endWork := s.holders.BeginWork(ctx)
	return func(hasSucceeded bool) {
		endWork(hasSucceeded)
		s.units.Release(unitCount)
	}, nil
}
