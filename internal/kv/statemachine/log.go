package statemachine

import (
	"iter"
	"maps"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// FindLog returns the row that is the key of a log, or nil.
func (m *Machine) FindLog(key wire.LogKey) *wire.LockRow {
	return m.logs[key]
}

// ListLogs yields the key of every open log, in no order.
func (m *Machine) ListLogs() iter.Seq[*wire.LockRow] {
	return maps.Values(m.logs)
}

// PinsVoters implements replication.VoterPinner. Only the present voters hold the records of a log.
func (m *Machine) PinsVoters() bool {
	return len(m.logs) > 0
}

// applyLogKey opens or closes a log. Closing stores an outcome, so that a late
// duplicate of the opening cannot revive a log whose fences the nodes have dropped.
func (e *evaluation) applyLogKey(request *wire.LogKeyRequest) *Result {
	id := request.DelegationId
	log := &wire.LogDescriptor{DelegationId: id, AnchorGroup: request.AnchorGroup, Group: e.group}
	switch {
	case request.Action == wire.LogKeyRequest_CLOSE:
		if e.logs[log.GetKey()] != nil {
			e.writer.DeleteEngineRow(encodeRequestKey(engine.TableLock, e.group, id))
			delete(e.logs, log.GetKey())
		}
		return e.updateUndecided(id, wire.Outcome_ABORTED)
	case e.logs[log.GetKey()] == nil && e.descriptor.AcceptsLogs() && e.findDecision(id) == nil:
		for _, replica := range e.descriptor.Replicas {
			log.NodeIds = append(log.NodeIds, replica.NodeId)
		}
		e.addLockRow(&wire.LockRow{AttemptId: id, Log: log})
	}
	return &Result{Log: e.logs[log.GetKey()].GetLog()}
}
