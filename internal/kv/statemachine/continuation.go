package statemachine

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// A continuation is a lock that holds an mvcc.Remainder. Its transaction has committed, so
// it cannot be aborted: every resolution, whatever its commit timestamp, runs one more step,
// at the transaction's timestamp. The lock hides the partial state, as it does in
// a participant that is not yet resolved. Its timestamp is just below the transaction's, so exactly
// the reads that include the transaction wait.

// GetContinuationID returns the attempt ID of the continuations of the commit that had outcome.
// For a transaction without an ID, it also names the stored outcome, if the outcome has pending values.
func GetContinuationID(outcome *wire.Outcome) *wire.RequestID {
	return &wire.RequestID{Timestamp: outcome.Timestamp}
}

// runCommittedOperations sets the values of outcome, and returns the continuations that it has added.
func (e *evaluation) runCommittedOperations(commit *wire.CommitCommand, outcome *wire.Outcome) []*wire.LockRow {
	if outcome.Values = e.writer.Mutate(commit.Operations); len(e.writer.GetRemainders()) == 0 {
		return nil
	}
	for index, value := range outcome.Values {
		if value == nil {
			outcome.Values[index], outcome.PendingValueIndexes = &wire.Value{}, append(outcome.PendingValueIndexes, uint32(index))
		}
	}
	id := GetContinuationID(outcome)
	if commit.RequestId == nil && len(outcome.PendingValueIndexes) > 0 {
		e.storeOutcome(id, outcome)
	}
	return e.addContinuations(&wire.PrepareRequest{AttemptId: id, RequestId: cmp.Or(commit.RequestId, id), AnchorGroup: e.group})
}

// addContinuations stores the writer's remainders, with the IDs and the anchor of origin.
func (e *evaluation) addContinuations(origin *wire.PrepareRequest) (rows []*wire.LockRow) {
	for _, remainder := range e.writer.GetRemainders() {
		row := e.storeContinuation(origin, remainder)
		e.indexLockRow(row)
		rows = append(rows, row)
	}
	return rows
}

func (e *evaluation) storeContinuation(origin *wire.PrepareRequest, remainder *mvcc.Remainder) *wire.LockRow {
	row := &wire.LockRow{
		Group:        remainder.Group,
		AttemptId:    origin.AttemptId,
		Timestamp:    remainder.Progress.Timestamp - 1,
		Prepare:      &wire.PrepareRequest{AttemptId: origin.AttemptId, RequestId: origin.RequestId, AnchorGroup: origin.AnchorGroup, Operations: remainder.Operations},
		Continuation: remainder.Progress,
	}
	e.writer.SetEngineRow(encodeRequestKey(engine.TableLock, row.Group, row.AttemptId), row)
	return row
}

// advanceContinuation runs one step, and returns the continuation if it needs another.
func (e *evaluation) advanceContinuation(lock *Lock) []*wire.LockRow {
	e.storePendingValues(lock.Prepare.RequestId, e.writer.Resume(lock.Prepare.Operations, lock.Continuation))
	remainders := e.writer.GetRemainders()
	if len(remainders) == 0 {
		e.removeLock(lock)
		return nil
	}
	row := e.storeContinuation(lock.Prepare, remainders[0])
	// Sharing the channel wakes the waiters only after the last step.
	e.locks[e.group][slices.Index(e.locks[e.group], lock)] = &Lock{LockRow: row, released: lock.released}
	return []*wire.LockRow{row}
}

// storePendingValues takes one value for each pending index of the outcome of id, or nil if it stays pending.
func (e *evaluation) storePendingValues(id *wire.RequestID, values []*wire.Value) {
	outcome := e.findDecision(id)
	indexes := outcome.GetPendingValueIndexes()
	if len(values) == 0 || len(indexes) == 0 {
		return // The group is not the anchor, no value was requested, or the outcome has expired.
	}
	outcome.PendingValueIndexes = nil
	for position, index := range indexes {
		if values[position] == nil {
			outcome.PendingValueIndexes = append(outcome.PendingValueIndexes, index)
		} else {
			outcome.Values[index] = values[position]
		}
	}
	e.storeOutcome(id, outcome)
}
