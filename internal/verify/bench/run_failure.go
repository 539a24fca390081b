package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// failureFileName is one name for all participants, so that the cost of a poll is independent of their count.
	failureFileName     = "failure.json"
	failurePollInterval = time.Second
)

// participantError is the error with which one participant ends the run for all.
type participantError struct {
	Index   int
	Message string
}

func (e *participantError) Error() string {
	return fmt.Sprintf("participant %d failed: %s", e.Index, e.Message)
}

// runWithSharedFailure calls execute with a context that ends when another
// participant fails, and reports an error of execute to the other participants.
func (r *sharedRun) runWithSharedFailure(ctx context.Context, execute func(context.Context) error) error {
	if r.participant.Count == 1 {
		return execute(ctx)
	}
	runContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(r.waitForFailure(runContext)) }()
	err := execute(runContext)
	if err == nil {
		return nil
	}
	if failure, isRemote := errors.AsType[*participantError](context.Cause(runContext)); isRemote {
		return failure
	}
	return errors.Join(err, r.publishFailure(ctx, err))
}

// waitForFailure returns the error of another participant, or nil when ctx ends.
// It ignores read errors, because the cluster may be recovering from a fault.
func (r *sharedRun) waitForFailure(ctx context.Context) error {
	for clock.Sleep(ctx, failurePollInterval) {
		failure := &participantError{}
		if encoded, err := os.ReadFile(r.getPath(0, failureFileName)); err == nil && json.Unmarshal(encoded, failure) == nil {
			return failure
		}
	}
	return nil
}

// publishFailure retries after EIO, because an outage is a likely reason for cause.
func (r *sharedRun) publishFailure(ctx context.Context, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, r.participant.Timeout)
	defer cancel()
	for {
		err := r.participant.writeMessage(r.getPath(0, failureFileName), participantError{Index: r.participant.Index, Message: cause.Error()})
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EIO) || !clock.Sleep(ctx, failurePollInterval) {
			return fmt.Errorf("report the failure to the other participants: %w", err)
		}
	}
}
