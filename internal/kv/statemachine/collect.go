package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// collectRowLimit bounds the time for which one command occupies the range.
const collectRowLimit = 512

func (e *evaluation) noteGarbage(timestamp int64) {
	e.state.GarbageTimestamp = max(e.state.GarbageTimestamp, timestamp)
}

func (e *evaluation) noteHistoryGarbage() {
	e.state.HistoryGarbageTimestamp = e.state.Timestamp
	e.noteGarbage(e.state.Timestamp)
}

// applyCollect continues a pass over the superseded versions and the outcomes. The leader's resume keys skip the
// versions of named snapshots. All other rows are transient, so a pass costs no more than their writes did.
func (e *evaluation) applyCollect(collect *wire.CollectCommand) *Result {
	e.state.Floor = max(e.state.Floor, collect.Floor)
	rowCount := 0
	for _, table := range []engine.Table{engine.TableHistory, engine.TableRecord} {
		start, end := engine.GetGroupSpan(table, e.descriptor.FirstGroup, e.descriptor.LastGroup)
		if bytes.Compare(collect.ResumeKey, start) > 0 {
			start = collect.ResumeKey
		}
		for engineKey, encoded := range e.writer.ScanEngine(start, end) {
			if rowCount++; rowCount > collectRowLimit {
				return &Result{ResumeKey: bytes.Clone(engineKey)}
			}
			if table == engine.TableHistory {
				e.collectVersion(engineKey, e.writer.DecodeSupersededVersion(engineKey, encoded))
			} else if e.isOutcomeCollectable(engineKey, encoded) {
				e.writer.DeleteEngineRow(engineKey)
			}
		}
	}
	// Otherwise each replica would remember every client that has ever written to it.
	e.outcomes.dropWindows()
	if e.state.GarbageTimestamp < collect.Floor {
		e.state.GarbageTimestamp = 0
	}
	if e.state.HistoryGarbageTimestamp < collect.Floor {
		e.state.HistoryGarbageTimestamp = 0
	}
	return &Result{}
}

func (e *evaluation) collectVersion(engineKey []byte, version mvcc.SupersededVersion) {
	if e.state.NamedSnapshots.HasSnapshotWithin(version.Timestamp, version.SupersededTimestamp) {
		return // The deletion of that snapshot starts another pass.
	}
	if _, isHeld := e.FindHeldGroups(version.Group, version.SupersededTimestamp-1); isHeld {
		e.noteHistoryGarbage()
		return
	}
	e.writer.DeleteEngineRow(engineKey)
	e.ObserveHistory(-version.SizeBytes)
}

// isOutcomeCollectable requires that the floor refuses the request, and also that
// it has passed the decision. An outcome thus lasts wire.OutcomeRetention however old its ID is.
// A heartbeat also lasts for the call timeout of its sender.
func (e *evaluation) isOutcomeCollectable(engineKey, encoded []byte) bool {
	_, requestKey := engine.DecodeKey(engineKey)
	outcome := &wire.Outcome{}
	e.err = errors.Join(e.err, outcome.UnmarshalVT(encoded))
	callTimeout := time.Duration(outcome.CallTimeoutSeconds) * time.Second
	isCollectable := max(int64(binary.BigEndian.Uint64(requestKey)), outcome.Timestamp) < e.state.Floor-int64(callTimeout)
	if !isCollectable && callTimeout > 0 {
		e.noteGarbage(e.state.Timestamp)
	}
	return isCollectable
}
