package statemachine

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// DelegatedError reports a request that can succeed only after Delegations have ended. It had no effect.
type DelegatedError struct {
	Delegations []*wire.Delegation
}

func (e *DelegatedError) Error() string {
	return fmt.Sprintf("group %#x has a write delegation", e.Delegations[0].GetGroup())
}

func newDelegatedResult(delegation *wire.Delegation) *Result {
	return &Result{Err: &DelegatedError{[]*wire.Delegation{delegation}}}
}

// FindDelegation returns the delegation of group, which is immutable, or nil.
func (m *Machine) FindDelegation(group uint64) *wire.Delegation {
	return m.delegations[group].GetDelegation()
}

// FindDelegations returns the delegations whose header is in span.
func (m *Machine) FindDelegations(span mvcc.Span) (found []*wire.Delegation) {
	addIfInSpan := func(row *wire.LockRow) {
		if row != nil && span.ContainsKey(row.Group, row.Delegation.HeaderKey) {
			found = append(found, row.Delegation)
		}
	}
	if span.FirstGroup == span.LastGroup {
		addIfInSpan(m.delegations[span.FirstGroup])
		return found
	}
	for _, row := range m.delegations {
		addIfInSpan(row)
	}
	return found
}

// ListDelegations yields the rows of the delegations. The timestamp of a row is the timestamp of its grant or last checkpoint.
func (m *Machine) ListDelegations() iter.Seq[*wire.LockRow] {
	return maps.Values(m.delegations)
}

// findDelegationConflict returns a delegation that excludes one of operations, or nil.
// No prepare may lock a delegated header, because a revocation must not wait for another range.
func (m *Machine) findDelegationConflict(operations []*wire.Operation, takesLocks bool) *wire.Delegation {
	for _, operation := range operations {
		delegation := m.FindDelegation(operation.Group)
		if delegation != nil && (delegation.ConflictsWith(operation) || takesLocks && bytes.Equal(operation.Key, delegation.HeaderKey)) {
			return delegation
		}
	}
	return nil
}

// checkDelegations returns nil if the delegations permit a commit of operations.
func (e *evaluation) checkDelegations(operations []*wire.Operation) *Result {
	if checkpoint := wire.FindCheckpoint(operations); checkpoint != nil {
		delegation := e.FindDelegation(e.group)
		if !delegation.HasID(checkpoint.DelegationId) || delegation.CheckpointSequence != checkpoint.BaseSequence {
			return &Result{Outcome: e.newOutcome(wire.Outcome_CONDITION_FAILED)}
		}
	} else if delegation := e.findDelegationConflict(operations, false); delegation != nil {
		return newDelegatedResult(delegation)
	}
	return nil
}

// changeDelegation follows the mutations of a commit of operations, which may end one delegation and grant the next.
func (e *evaluation) changeDelegation(operations []*wire.Operation, outcome *wire.Outcome) {
	if checkpoint := wire.FindCheckpoint(operations); checkpoint.GetEndsDelegation() {
		e.endDelegation(checkpoint)
	} else if checkpoint != nil {
		delegation := e.FindDelegation(e.group)
		outcome.BufferBytes = max(delegation.GetBufferLimit(), checkpoint.BufferBytes)
		e.storeDelegation(delegation, checkpoint.Sequence, checkpoint.VersionTimestamp, outcome.BufferBytes)
	}
	if grant := wire.FindGrant(operations); grant != nil && e.mayGrant(grant) {
		outcome.IsDelegated, outcome.BufferBytes = true, grant.GetBufferLimit()
		e.storeDelegation(grant, 0, e.state.Timestamp, outcome.BufferBytes)
	}
}

func (e *evaluation) mayGrant(grant *wire.Delegation) bool {
	// A snapshot that has yet to choose its timestamp could include what follows a record, but not the record.
	isSnapshotPending := slices.ContainsFunc(e.state.Holds, func(hold *wire.Hold) bool {
		return hold.FirstGroup <= e.group && e.group <= hold.LastGroup && hold.ReadTimestamp == 0
	})
	return !isSnapshotPending && len(e.locks[e.group]) == 0 && e.delegations[e.group] == nil &&
		e.findDecision(grant.GetID()) == nil && e.checkConditions(grant.Requirements) == nil
}

func (e *evaluation) endDelegation(checkpoint *wire.Checkpoint) {
	e.writer.DeleteEngineRow(encodeRequestKey(engine.TableLock, e.group, checkpoint.DelegationId))
	delete(e.delegations, e.group)
	outcome := e.newOutcome(wire.Outcome_COMMITTED)
	outcome.LastSequence = checkpoint.Sequence
	e.storeOutcome(checkpoint.DelegationId, outcome)
}

func (e *evaluation) storeDelegation(previous *wire.Delegation, checkpointSequence uint64, versionTimestamp, bufferBytes int64) {
	delegation := previous.CloneVT()
	delegation.CheckpointSequence, delegation.VersionTimestamp, delegation.BufferBytes = checkpointSequence, versionTimestamp, bufferBytes
	e.addLockRow(&wire.LockRow{AttemptId: delegation.GetID(), Delegation: delegation})
}
