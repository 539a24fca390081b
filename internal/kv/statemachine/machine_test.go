package statemachine

import (
	"bytes"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const (
	group       = 50
	remoteGroup = 500
)

var counterKey = []byte("counter")

// testRange applies commands directly, and reloads its machine after each to prove that no state is only in memory.
type testRange struct {
	*Machine
	t      *testing.T
	engine *engine.Engine
	// batchBytes is what the last command wrote.
	batchBytes int
}

func newTestRange(t *testing.T) *testRange {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return loadRange(t, db, &wire.RangeDescriptor{LastGroup: 99}, nil)
}

func loadRange(t *testing.T, db *engine.Engine, descriptor *wire.RangeDescriptor, state []byte) *testRange {
	r := &testRange{Machine: New(db, nil), t: t, engine: db}
	require.NoError(t, r.Load(descriptor, state))
	return r
}

func (r *testRange) splitOffRight() *testRange {
	return loadRange(r.t, r.engine, &wire.RangeDescriptor{FirstGroup: group, LastGroup: 99, Generation: 1}, r.EncodeSplitState())
}

func (r *testRange) apply(command *wire.Command) *Result {
	command.Group = group
	encoded, err := command.MarshalVT()
	require.NoError(r.t, err)
	batch := r.engine.NewIndexedBatch(0)
	original := bytes.Clone(encoded)
	result, err := r.Apply(batch, r.descriptor, encoded)
	require.NoError(r.t, err)
	require.Equal(r.t, original, encoded, "Apply modified the log entry")
	r.batchBytes = batch.Len()
	require.NoError(r.t, r.engine.Apply(batch, engine.NoSync))
	require.NoError(r.t, r.Load(r.descriptor, r.EncodeState()))
	return result.(*Result)
}

func (r *testRange) commit(commit *wire.CommitCommand) *Result {
	return r.apply(&wire.Command{Body: &wire.Command_Commit{Commit: commit}})
}

func (r *testRange) commitOperations(id *wire.RequestID, operations ...*wire.Operation) *Result {
	return r.commit(&wire.CommitCommand{RequestId: id, Operations: operations})
}

func (r *testRange) prepare(id *wire.RequestID, operations ...*wire.Operation) *Result {
	prepare := &wire.PrepareRequest{AttemptId: id, RequestId: id, AnchorGroup: remoteGroup, Operations: operations}
	return r.apply(&wire.Command{Body: &wire.Command_Prepare{Prepare: prepare}})
}

func (r *testRange) resolve(id *wire.RequestID, commitTimestamp int64) {
	r.apply(&wire.Command{Body: &wire.Command_Resolve{Resolve: &wire.ResolveRequest{AttemptId: id, CommitTimestamp: commitTimestamp}}})
}

func (r *testRange) abort(id *wire.RequestID) wire.Outcome_Status {
	return r.apply(&wire.Command{Body: &wire.Command_Abort{Abort: id}}).Outcome.Status
}

func (r *testRange) changeHold(action wire.HoldRequest_Action, readTimestamp int64) *Result {
	return r.apply(&wire.Command{Body: &wire.Command_Hold{Hold: &wire.HoldRequest{Action: action, ReadTimestamp: readTimestamp, HoldId: 1, LastGroup: group}}})
}

func (r *testRange) collectBelow(floor int64) {
	for collect := (&wire.CollectCommand{Floor: floor}); ; {
		if collect.ResumeKey = r.apply(&wire.Command{Body: &wire.Command_Collect{Collect: collect}}).ResumeKey; collect.ResumeKey == nil {
			return
		}
	}
}

func (r *testRange) collectAll() { r.collectBelow(r.state.Timestamp + 1) }

func (r *testRange) readCounter(timestamp int64) int64 {
	return mvcc.NewReader(r.engine, timestamp).Get(group, counterKey).GetField(0)
}

func (r *testRange) countRows(table engine.Table) (rowCount int) {
	for range mvcc.NewReader(r.engine, 0).ScanEngine(engine.GetGroupSpan(table, 0, math.MaxUint64)) {
		rowCount++
	}
	return rowCount
}

func newID(sequence uint64) *wire.RequestID { return &wire.RequestID{Timestamp: 1, Sequence: sequence} }

func newIncrement() *wire.Operation {
	return kvclient.Update(group, counterKey, kvclient.AddToField(0, 1))
}

func TestRetryReturnsFirstOutcomeAcrossSplit(t *testing.T) {
	r := newTestRange(t)
	first := r.commitOperations(newID(1), newIncrement().WithReturnedValue()).Outcome
	r.commitOperations(newID(2), newIncrement())
	right := r.splitOffRight()
	require.Equal(t, first.String(), right.commitOperations(newID(1), newIncrement().WithReturnedValue()).Outcome.String())
	require.EqualValues(t, 2, right.readCounter(0))
}

func TestFailedConditionIsFinal(t *testing.T) {
	r := newTestRange(t)
	conditional := newIncrement().WithConditions(kvclient.Exists())
	require.Equal(t, wire.Outcome_CONDITION_FAILED, r.commitOperations(newID(1), conditional).Outcome.Status)
	r.commitOperations(newID(2), newIncrement())
	require.Equal(t, wire.Outcome_CONDITION_FAILED, r.commitOperations(newID(1), conditional).Outcome.Status)
	require.EqualValues(t, 1, r.readCounter(0))
}

func TestLateCommitIsRefusedAfterAbortCollectionAndSplit(t *testing.T) {
	r := newTestRange(t)
	require.Equal(t, wire.Outcome_ABORTED, r.abort(newID(1)))
	require.Equal(t, wire.Outcome_ABORTED, r.commitOperations(newID(1), newIncrement()).Outcome.Status)
	r.collectAll()
	require.Zero(t, r.countRows(engine.TableRecord))
	require.Zero(t, r.state.GarbageTimestamp)
	require.Equal(t, wire.Outcome_EXPIRED, r.splitOffRight().commitOperations(newID(1), newIncrement()).Outcome.Status)
	require.Zero(t, r.readCounter(0))
}

func TestOutcomeOutlivesFloorThatPassedOnlyItsID(t *testing.T) {
	r := newTestRange(t)
	r.commitOperations(newID(1), newIncrement())
	floor := r.commitOperations(newID(2), newIncrement()).Outcome.Timestamp
	r.collectBelow(floor)
	require.Equal(t, wire.Outcome_EXPIRED, r.abort(newID(1)))
	require.Equal(t, wire.Outcome_COMMITTED, r.abort(newID(2)))
}

func TestHeartbeatLetsOldRequestCommit(t *testing.T) {
	r := newTestRange(t)
	r.commitOperations(nil, newIncrement())
	floor := r.apply(&wire.Command{Body: &wire.Command_Heartbeat{Heartbeat: newID(1)}}).Outcome.Timestamp
	r.collectBelow(floor)
	require.Equal(t, wire.Outcome_COMMITTED, r.commitOperations(newID(1), newIncrement()).Outcome.Status)
	require.Equal(t, wire.Outcome_EXPIRED, r.commitOperations(newID(2), newIncrement()).Outcome.Status)
}

func TestAbortedAttemptLeavesRequestUndecided(t *testing.T) {
	r := newTestRange(t)
	r.abort(newID(2))
	commit := &wire.CommitCommand{RequestId: newID(1), AttemptId: newID(2), Operations: []*wire.Operation{newIncrement()}}
	require.ErrorIs(t, r.commit(commit).Err, ErrAttemptAborted)
	commit.AttemptId = newID(3)
	require.True(t, r.commit(commit).IsAttemptCommitted)
	commit.AttemptId = newID(4)
	require.False(t, r.commit(commit).IsAttemptCommitted)
	require.EqualValues(t, 1, r.readCounter(0))
}

func TestCommitRecordSurvivesCollectionUntilForgotten(t *testing.T) {
	r := newTestRange(t)
	r.commit(&wire.CommitCommand{RequestId: newID(1), AttemptId: newID(2), ParticipantGroups: []uint64{remoteGroup}})
	r.collectAll()
	r = r.splitOffRight()
	require.Equal(t, wire.Outcome_COMMITTED, r.abort(newID(2)))
	r.apply(&wire.Command{Body: &wire.Command_Forget{Forget: &wire.ForgetCommand{AttemptIds: []*wire.RequestID{newID(2)}}}})
	require.Zero(t, r.countRows(engine.TableLock))
}

func TestDuplicatePrepareAfterResolutionIsDiscarded(t *testing.T) {
	r := newTestRange(t)
	prepareTimestamp := r.prepare(newID(1), newIncrement()).Outcome.Timestamp
	require.Equal(t, prepareTimestamp, r.prepare(newID(1), newIncrement()).Outcome.Timestamp)
	r.resolve(newID(1), prepareTimestamp+1000)
	r.prepare(newID(1), newIncrement())
	r.resolve(newID(1), prepareTimestamp+1000)
	require.EqualValues(t, 1, r.readCounter(0))
	require.Zero(t, r.countRows(engine.TableLock))
}

func TestLockCompatibility(t *testing.T) {
	operations := map[string]*wire.Operation{
		"read":      kvclient.Check(group, counterKey, kvclient.IsAbsent()),
		"increment": newIncrement(),
		"write":     kvclient.Put(group, counterKey, &wire.Value{}),
		"fetch-add": newIncrement().WithReturnedValue(),
	}
	for heldName, held := range operations {
		for name, operation := range operations {
			r := newTestRange(t)
			r.prepare(newID(1), held)
			coexists := name == heldName && (name == "read" || name == "increment")
			require.Equal(t, coexists, r.prepare(newID(2), operation).Conflict == nil, "prepare %s after %s", name, heldName)
			require.Equal(t, coexists, r.commitOperations(newID(3), operation).Conflict == nil, "commit %s after %s", name, heldName)
			require.Equal(t, heldName == "read", r.FindReadConflict(mvcc.NewSpan(group, nil, nil), math.MaxInt64) == nil)
		}
	}
}

func TestOvertakenIncrementAppliesToCurrentValue(t *testing.T) {
	r := newTestRange(t)
	commitTimestamp := r.prepare(newID(1), newIncrement()).Outcome.Timestamp + 1
	r.commitOperations(newID(2), newIncrement())
	overtakingTimestamp := r.commitOperations(newID(3), newIncrement()).Outcome.Timestamp
	r.resolve(newID(1), commitTimestamp)
	require.EqualValues(t, 3, r.readCounter(0))
	require.Greater(t, mvcc.NewReader(r.engine, 0).Get(group, counterKey).Timestamp, overtakingTimestamp)
}

func TestHoldKeepsVersionsUntilReleased(t *testing.T) {
	r := newTestRange(t)
	r.commitOperations(nil, newIncrement())
	timestamp := r.changeHold(wire.HoldRequest_ACQUIRE, 0).Outcome.Timestamp
	for range collectRowLimit + 1 {
		r.commitOperations(nil, newIncrement())
	}
	r = r.splitOffRight()
	r.collectAll()
	require.EqualValues(t, 1, r.readCounter(timestamp))

	id := &wire.RequestID{Timestamp: r.state.Timestamp}
	r.prepare(id, newIncrement())
	require.NotNil(t, r.commitOperations(nil, newIncrement()).Conflict, "increments under a hold must apply in order")
	r.resolve(id, 0)

	r.changeHold(wire.HoldRequest_RELEASE, 0)
	require.ErrorIs(t, r.changeHold(wire.HoldRequest_RENEW, 0).Err, ErrNotHeld)
	r.collectAll()
	require.Zero(t, r.countRows(engine.TableHistory))
}

func TestOnlyIncrementsAfterTheReadTimestampOverlapUnderAHold(t *testing.T) {
	r := newTestRange(t)
	r.prepare(newID(1), newIncrement())
	r.changeHold(wire.HoldRequest_RENEW, r.changeHold(wire.HoldRequest_ACQUIRE, 0).Outcome.Timestamp)
	require.NotNil(t, r.commitOperations(nil, newIncrement()).Conflict, "the snapshot may include the commit of the lock")
	r.resolve(newID(1), 0)

	r.prepare(newID(2), newIncrement())
	require.Nil(t, r.commitOperations(nil, newIncrement()).Conflict)
}

func TestCommandIsRefusedAfterSplitMovesOneOfItsGroups(t *testing.T) {
	r := newTestRange(t).splitOffRight()
	result := r.commitOperations(newID(1), newIncrement(), kvclient.Delete(group-1, counterKey))
	require.ErrorIs(t, result.Err, ErrOutOfBounds)
	require.Zero(t, r.readCounter(0))
	require.Equal(t, wire.Outcome_COMMITTED, r.commitOperations(newID(1), newIncrement()).Outcome.Status)
}

func TestCollectionAfterSplitSparesRowsOfOtherHalf(t *testing.T) {
	r := newTestRange(t)
	r.commitOperations(newID(1), newIncrement())
	outcomeKey := encodeRequestKey(engine.TableRecord, group+1, newID(2))
	require.NoError(t, r.engine.Set(outcomeKey, nil, engine.NoSync))
	left := loadRange(t, r.engine, &wire.RangeDescriptor{LastGroup: group, Generation: 1}, r.EncodeSplitState())
	left.collectAll()
	require.Equal(t, 1, r.countRows(engine.TableRecord))
	r.collectAll()
	require.Zero(t, r.countRows(engine.TableRecord), "the row was collectable")
}
