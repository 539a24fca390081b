package statemachine

import (
	"iter"
	"maps"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// applyCommit decides a request, or returns the decision that an earlier command made.
func (e *evaluation) applyCommit(commit *wire.CommitCommand) *Result {
	if commit.RequestId != nil {
		if outcome := e.findDecision(commit.RequestId); outcome != nil {
			return &Result{Outcome: outcome}
		}
	}
	if commit.AttemptId != nil && e.findDecision(commit.AttemptId) != nil {
		return &Result{Err: ErrAttemptAborted}
	}
	result := e.evaluateCommit(commit)
	if result.Outcome != nil && commit.RequestId != nil {
		e.storeOutcome(commit.RequestId, result.Outcome)
	}
	return result
}

func (e *evaluation) evaluateCommit(commit *wire.CommitCommand) *Result {
	if commit.Failure != nil {
		commit.Failure.Timestamp = e.state.Timestamp
		return &Result{Outcome: commit.Failure}
	}
	for _, operation := range commit.Operations {
		if !e.descriptor.ContainsGroup(operation.Group) {
			return &Result{Err: ErrOutOfBounds}
		}
		if reference := operation.GetPut().GetPayload(); reference != nil && !e.descriptor.AcceptsPayload(operation.Group, reference) {
			return &Result{Err: ErrPayloadRefused}
		}
	}
	if refusal := e.checkDelegations(commit.Operations); refusal != nil {
		return refusal
	}
	if lock := e.findWriteConflict(commit.Operations); lock != nil {
		return &Result{Conflict: lock}
	}
	if failure := e.checkConditions(commit.Operations); failure != nil {
		if len(commit.OperationIndexes) > 0 {
			failure.FailedOperationIndex = commit.OperationIndexes[failure.FailedOperationIndex]
		}
		return &Result{Outcome: failure}
	}
	outcome := e.newOutcome(wire.Outcome_COMMITTED)
	continuations := e.runCommittedOperations(commit, outcome)
	e.changeDelegation(commit.Operations, outcome)
	if commit.AttemptId != nil {
		e.addLockRow(&wire.LockRow{AttemptId: commit.AttemptId, ParticipantGroups: commit.ParticipantGroups})
	}
	return &Result{Outcome: outcome, IsAttemptCommitted: commit.AttemptId != nil, Continuations: continuations}
}

// applyForget deletes commit records. After that the attempt appears aborted,
// which is right for any lock that remains, because it can only be a duplicate.
func (e *evaluation) applyForget(forget *wire.ForgetCommand) *Result {
	for _, id := range forget.AttemptIds {
		if record := e.commitRecords[id.GetKey()]; record != nil {
			e.writer.DeleteEngineRow(encodeRequestKey(engine.TableLock, record.Group, id))
			delete(e.commitRecords, id.GetKey())
		}
	}
	return &Result{}
}

// ListCommitRecords yields the commit records whose participants may be unresolved.
func (m *Machine) ListCommitRecords() iter.Seq[*wire.LockRow] {
	return maps.Values(m.commitRecords)
}
