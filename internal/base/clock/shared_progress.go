package clock

import (
	"context"
	"time"
)

// SharedProgress passes the progress of the calls that work on something to the calls that
// wait for it. The zero value is ready for concurrent use.
type SharedProgress struct {
	progress CallProgress
}

// BeginWork shares the progress of the call of ctx until endWork. A success is an advance too. If ctx belongs to no call, it begins one.
func (s *SharedProgress) BeginWork(ctx context.Context) (_ context.Context, endWork func(hasSucceeded bool)) {
	ctx, progress := WithCallProgress(ctx)
	endWait := s.progress.beginWait(&queueWait{findCall: func() *CallProgress { return progress }})
	return ctx, func(hasSucceeded bool) {
		if endWait(); hasSucceeded {
			s.progress.raiseTimes(progressTimes{advanceTime: time.Now()})
		}
	}
}

// BeginWait is BeginCallWait for all calls between BeginWork and its end.
func (s *SharedProgress) BeginWait(ctx context.Context) (endWait func()) {
	return BeginCallWait(ctx, func() *CallProgress { return &s.progress })
}
