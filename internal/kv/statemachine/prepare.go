package statemachine

import (
	"github.com/nereidfs/nereid/internal/net/wire"
)

// applyPrepare locks the keys of one group. An IN_PROGRESS outcome gives the lock's timestamp.
func (e *evaluation) applyPrepare(prepare *wire.PrepareRequest) *Result {
	if lock := e.FindLock(e.group, prepare.AttemptId); lock != nil {
		return &Result{Outcome: &wire.Outcome{Timestamp: lock.Timestamp}}
	}
	if delegation := e.findDelegationConflict(prepare.Operations, true); delegation != nil {
		return newDelegatedResult(delegation)
	}
	if lock := e.findWriteConflict(prepare.Operations); lock != nil {
		return &Result{Conflict: lock}
	}
	if failure := e.checkConditions(prepare.Operations); failure != nil {
		return &Result{Outcome: failure}
	}
	e.addLockRow(&wire.LockRow{AttemptId: prepare.AttemptId, Prepare: prepare})
	return &Result{Outcome: e.newOutcome(wire.Outcome_IN_PROGRESS)}
}

// applyResolve releases a lock, and runs its mutations if its attempt committed.
//
// A commit's timestamp exceeds the timestamps of its prepares, and this command raises the
// range's clock to it. A lock at or above it therefore comes from a prepare
// that arrived again after the resolution, and must not be applied twice.
func (e *evaluation) applyResolve(resolve *wire.ResolveRequest) *Result {
	e.state.Timestamp = max(e.state.Timestamp, resolve.CommitTimestamp)
	result := &Result{}
	if lock := e.FindLock(e.group, resolve.AttemptId); lock != nil && lock.Continuation != nil {
		result.Continuations = e.advanceContinuation(lock)
	} else if lock != nil {
		e.removeLock(lock)
		if lock.Timestamp < resolve.CommitTimestamp {
			e.writer.Timestamp = e.getVersionTimestamp(lock, resolve.CommitTimestamp)
			e.state.Timestamp = max(e.state.Timestamp, e.writer.Timestamp)
			e.writer.Mutate(lock.Prepare.Operations)
			result.Continuations = e.addContinuations(lock.Prepare)
		}
	}
	result.Outcome = e.newOutcome(wire.Outcome_COMMITTED)
	return result
}

// getVersionTimestamp returns commitTimestamp, unless another increment has
// overtaken this one. That cannot happen to a commit that a snapshot may observe.
func (e *evaluation) getVersionTimestamp(lock *Lock, commitTimestamp int64) int64 {
	timestamp := commitTimestamp
	for _, operation := range lock.Prepare.Operations {
		if getLockMode(operation) == modeIncrement {
			timestamp = max(timestamp, e.writer.Get(operation.Group, operation.Key).GetTimestamp()+1)
		}
	}
	return timestamp
}
