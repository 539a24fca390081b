package bench

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFailureOfOneParticipantEndsAll(t *testing.T) {
	mounts, errInjected := []string{t.TempDir()}, errors.New("injected error")
	steps := []func(context.Context, *sharedRun) error{
		func(ctx context.Context, run *sharedRun) error { return run.waitForParticipants(ctx, "staged") },
		func(ctx context.Context, _ *sharedRun) error { <-ctx.Done(); return ctx.Err() },
		func(context.Context, *sharedRun) error { return nil },
		func(context.Context, *sharedRun) error { return errInjected },
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errs := make([]error, len(steps))
	var group sync.WaitGroup
	for index, step := range steps {
		participant := Participant{RunName: "test", Index: index, Count: len(steps), Timeout: time.Hour}
		group.Go(func() {
			_, errs[index] = runParticipant(ctx, participant, mounts, "failure", 0, func(ctx context.Context, run *sharedRun) (int, error) {
				return 0, step(ctx, run)
			})
		})
	}
	group.Wait()
	for _, err := range errs[:3] {
		assert.EqualError(t, err, "participant 3 failed: injected error")
	}
	assert.ErrorIs(t, errs[3], errInjected)
}
