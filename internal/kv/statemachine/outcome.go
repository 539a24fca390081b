package statemachine

import (
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

func encodeRequestKey(table engine.Table, group uint64, id *wire.RequestID) []byte {
	key := id.GetKey()
	return engine.EncodeKey(table, group, key[:])
}

// GetOutcome returns what the range knows of the request or attempt id, which is
// anchored at group. Without a heartbeat, an IN_PROGRESS outcome has the timestamp of id.
func (m *Machine) GetOutcome(group uint64, id *wire.RequestID) (*wire.Outcome, error) {
	return m.readOutcome(m.engine, group, id)
}

func (m *Machine) readOutcome(source engine.Reader, group uint64, id *wire.RequestID) (*wire.Outcome, error) {
	if record := m.commitRecords[id.GetKey()]; record != nil {
		return &wire.Outcome{Status: wire.Outcome_COMMITTED, Timestamp: record.Timestamp}, nil
	}
	if row := m.delegations[group]; row.GetDelegation().HasID(id) {
		return &wire.Outcome{Status: wire.Outcome_IN_PROGRESS, Timestamp: row.Timestamp}, nil
	}
	if !m.outcomes.mayContain(id) {
		return m.inferOutcome(id), nil
	}
	encoded, closer, err := source.Get(encodeRequestKey(engine.TableRecord, group, id))
	if errors.Is(err, engine.ErrNotFound) {
		return m.inferOutcome(id), nil
	} else if err != nil {
		return nil, err
	}
	outcome := &wire.Outcome{}
	if err := errors.Join(outcome.UnmarshalVT(encoded), closer.Close()); err != nil {
		return nil, fmt.Errorf("decode an outcome of group %#x: %w", group, err)
	}
	return outcome, nil
}

// inferOutcome returns the outcome of an id that has no row.
func (m *Machine) inferOutcome(id *wire.RequestID) *wire.Outcome {
	if id.GetTimestamp() < m.state.Floor {
		return &wire.Outcome{Status: wire.Outcome_EXPIRED}
	}
	return &wire.Outcome{Status: wire.Outcome_IN_PROGRESS, Timestamp: id.GetTimestamp()}
}

// findDecision returns the outcome of id if it can no longer commit, and otherwise nil.
func (e *evaluation) findDecision(id *wire.RequestID) *wire.Outcome {
	outcome, err := e.readOutcome(e.batch, e.group, id)
	e.err = errors.Join(e.err, err)
	if outcome.GetStatus() == wire.Outcome_IN_PROGRESS {
		return nil
	}
	return outcome
}

func (e *evaluation) storeOutcome(id *wire.RequestID, outcome *wire.Outcome) {
	e.writer.SetEngineRow(encodeRequestKey(engine.TableRecord, e.group, id), outcome)
	e.outcomes.addID(id)
	e.noteGarbage(max(outcome.Timestamp, id.GetTimestamp()))
}

// updateUndecided stores status for id unless it is decided, and returns the resulting outcome.
func (e *evaluation) updateUndecided(id *wire.RequestID, status wire.Outcome_Status) *Result {
	if delegation := e.FindDelegation(e.group); delegation.HasID(id) {
		return newDelegatedResult(delegation)
	}
	outcome := e.findDecision(id)
	if outcome == nil {
		if outcome = e.newOutcome(status); status == wire.Outcome_IN_PROGRESS {
			outcome.CallTimeoutSeconds = id.GetCallTimeoutSeconds()
		}
		e.storeOutcome(id, outcome)
	}
	return &Result{Outcome: outcome}
}
