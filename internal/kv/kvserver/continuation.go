package kvserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/singleflight"

	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// CostLimit bounds the bytes and rows that one command writes, and so its memory and the time for which it occupies its range.
const CostLimit = 8 << 20

// startContinuations finishes the continuations of a command that this node has proposed.
// After a failure, a waiter or the sweep does so, as for any lock.
func (r *rangeServer) startContinuations(rows []*wire.LockRow) {
	for _, row := range rows {
		r.startContinuation(row.Group, row.AttemptId)
	}
}

// startContinuation proposes steps until the continuation of attemptID is gone. The result is the last *wire.Outcome.
func (r *rangeServer) startContinuation(group uint64, attemptID *wire.RequestID) <-chan singleflight.Result {
	return r.continuations.DoChan(fmt.Sprint(group, attemptID.GetKey()), func() (any, error) {
		if !r.store.tasks.BeginTask() {
			return nil, errClosed
		}
		defer r.store.tasks.EndTask()
		for {
			// Any later lock of attemptID is from a duplicate prepare, which a commit timestamp of 0 discards.
			result, err := r.tryCommand(r.store.lifetime, newResolveCommand(group, &wire.ResolveRequest{AttemptId: attemptID}))
			if err != nil {
				return nil, err
			}
			if len(result.Continuations) == 0 {
				return result.Outcome, nil
			}
		}
	})
}

func (r *rangeServer) finishContinuation(ctx context.Context, group uint64, attemptID *wire.RequestID) (*wire.Outcome, error) {
	defer slowlog.BeginStep().End(ctx, "continue the mutations")
	defer r.replica.BeginLogWait(ctx)()
	select {
	case result := <-r.startContinuation(group, attemptID):
		outcome, _ := result.Val.(*wire.Outcome)
		return outcome, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func newResolveCommand(group uint64, resolve *wire.ResolveRequest) *wire.Command {
	return &wire.Command{Group: group, Body: &wire.Command_Resolve{Resolve: resolve}}
}

// resolveLock applies resolve to a prepared lock, or finishes a continuation.
func (r *rangeServer) resolveLock(ctx context.Context, group uint64, resolve *wire.ResolveRequest) (*wire.Outcome, error) {
	var lock *statemachine.Lock
	err := r.replica.View(func(*wire.RangeDescriptor) error {
		lock = r.FindLock(group, resolve.AttemptId)
		return nil
	})
	if err == nil && lock != nil && lock.Continuation != nil {
		return r.finishContinuation(ctx, group, resolve.AttemptId)
	}
	return r.proposeForOutcome(ctx, newResolveCommand(group, resolve))
}

// completeOutcome returns outcome, which belongs to the request id or to a transaction without one, with all of its values.
func (r *rangeServer) completeOutcome(ctx context.Context, group uint64, id *wire.RequestID, outcome *wire.Outcome) (*wire.Outcome, error) {
	if len(outcome.GetPendingValueIndexes()) == 0 {
		return outcome, nil
	}
	continuationID := statemachine.GetContinuationID(outcome)
	if _, err := r.finishContinuation(ctx, group, continuationID); err != nil {
		return nil, hideErrorCode(err)
	}
	var completed *wire.Outcome
	err := r.replica.View(func(descriptor *wire.RangeDescriptor) (err error) {
		if !descriptor.ContainsGroup(group) {
			return statemachine.ErrOutOfBounds
		}
		completed, err = r.GetOutcome(group, cmp.Or(id, continuationID))
		return err
	})
	return completed, hideErrorCode(err)
}

// hideErrorCode makes err UNAVAILABLE, the only code with which a request may have taken effect.
func hideErrorCode(err error) error {
	if err == nil {
		return nil
	}
	return errors.New("complete the outcome of a committed transaction: " + err.Error())
}
