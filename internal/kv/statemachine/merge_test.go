package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// newNeighbors returns the ranges before and from group, in one engine.
func newNeighbors(t *testing.T, leftState, rightState *wire.RangeState) (left, right *testRange) {
	db := newTestRange(t).engine
	return loadRange(t, db, &wire.RangeDescriptor{LastGroup: group - 1}, encodeState(leftState)),
		loadRange(t, db, &wire.RangeDescriptor{FirstGroup: group, LastGroup: 99}, encodeState(rightState))
}

func mergeNeighbors(left, right *testRange) *testRange {
	var state []byte
	require.NoError(left.t, left.engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) (err error) {
		state, err = left.MergeWith(batch, right.Machine)
		return err
	}))
	return loadRange(left.t, left.engine, &wire.RangeDescriptor{FirstGroup: left.descriptor.FirstGroup, LastGroup: right.descriptor.LastGroup}, state)
}

func TestMergeHandlesEveryFieldOfTheState(t *testing.T) {
	const message = "expected a rule in MergeWith for the new field"
	require.Equal(t, 12, (&wire.RangeState{}).ProtoReflect().Descriptor().Fields().Len(), message)
	require.Equal(t, 7, (&wire.RangeSnapshots{}).ProtoReflect().Descriptor().Fields().Len(), message)
}

func TestMergeKeepsOutcomesLocksAndTheHigherFloor(t *testing.T) {
	left, right := newNeighbors(t, &wire.RangeState{Timestamp: 1000, Floor: 500}, &wire.RangeState{})
	first := right.commitOperations(newID(1), newIncrement()).Outcome
	right.prepare(newID(2), newIncrement())
	merged := mergeNeighbors(left, right)
	require.Equal(t, first.String(), merged.commitOperations(newID(1), newIncrement()).Outcome.String())
	require.Equal(t, wire.Outcome_EXPIRED, merged.commitOperations(newID(3), newIncrement()).Outcome.Status)
	require.NotNil(t, merged.FindLock(group, newID(2)))
	require.Greater(t, merged.commitOperations(&wire.RequestID{Timestamp: 600}, newIncrement()).Outcome.Timestamp, int64(1000))
}

func TestMergedHoldCoversOnlyGroupsThatKeptTheirVersions(t *testing.T) {
	withHold := func(firstGroup uint64, sinceTimestamp int64) *wire.RangeState {
		return &wire.RangeState{Timestamp: 100, Holds: []*wire.Hold{{HoldId: 1, FirstGroup: firstGroup, LastGroup: 200, SinceTimestamp: sinceTimestamp}}}
	}
	isHeld := func(r *testRange, group uint64, timestamp int64) bool {
		_, isHeld := r.FindHeldGroups(group, timestamp)
		return isHeld
	}
	both := mergeNeighbors(newNeighbors(t, withHold(0, 10), withHold(group, 20)))
	require.True(t, isHeld(both, 0, 20) && isHeld(both, 99, 20))
	require.False(t, isHeld(both, group, 19))
	both.changeHold(wire.HoldRequest_RELEASE, 0)
	require.Empty(t, both.GetState().Holds)

	require.False(t, isHeld(mergeNeighbors(newNeighbors(t, withHold(0, 10), withHold(group+1, 20))), group, 100))

	onlyLeft := mergeNeighbors(newNeighbors(t, withHold(0, 10), &wire.RangeState{}))
	require.True(t, isHeld(onlyLeft, group-1, 10))
	require.False(t, onlyLeft.IsHeld(group))
	timestamp := onlyLeft.changeHold(wire.HoldRequest_ACQUIRE, 0).Outcome.Timestamp
	require.True(t, isHeld(onlyLeft, 0, timestamp) && isHeld(onlyLeft, group, timestamp))
	require.False(t, isHeld(onlyLeft, group, timestamp-1))
}

func TestMergeKeepsCommonSnapshotsAndFailsTheAttemptInProgress(t *testing.T) {
	common, persisted := &wire.ListedSnapshot{AttemptId: 1, Timestamp: 10}, &wire.ListedSnapshot{AttemptId: 2, Timestamp: 20}
	left, right := newNeighbors(t,
		&wire.RangeState{Timestamp: 30, NamedSnapshots: &wire.RangeSnapshots{LastAttemptId: 2, Snapshots: []*wire.ListedSnapshot{common, persisted}}},
		&wire.RangeState{Holds: []*wire.Hold{{AttemptId: 2, LastGroup: 99}}, NamedSnapshots: &wire.RangeSnapshots{LastAttemptId: 2, Snapshots: []*wire.ListedSnapshot{common}}})
	require.NoError(t, left.CheckMerge())
	require.ErrorContains(t, right.CheckMerge(), "is creating a named snapshot")
	merged := mergeNeighbors(left, right)
	require.NoError(t, merged.CheckNamedSnapshot(common.Timestamp))
	require.ErrorIs(t, merged.CheckNamedSnapshot(persisted.Timestamp), ErrNamedSnapshotDeleted)
	require.Positive(t, merged.GetState().HistoryGarbageTimestamp)
	for _, action := range []wire.NamedSnapshotCommand_Action{wire.NamedSnapshotCommand_PERSIST, wire.NamedSnapshotCommand_ACQUIRE} {
		command := &wire.NamedSnapshotCommand{Action: action, AttemptId: 2, Timestamp: persisted.Timestamp}
		require.ErrorIs(t, merged.apply(&wire.Command{Body: &wire.Command_NamedSnapshot{NamedSnapshot: command}}).Err, ErrSnapshotStepRefused)
	}
}

func TestMergedRangeHasTheCommandsOfBothRanges(t *testing.T) {
	commands := []*wire.Proposer{{Id: 100, Sequence: 3}, {Id: 1, Sequence: 5}}
	left, right := newNeighbors(t, &wire.RangeState{Proposers: commands}, &wire.RangeState{})
	propose := func(r *testRange, proposerID uint64) {
		r.apply(&wire.Command{ProposerId: proposerID, Body: &wire.Command_Abort{Abort: newID(1)}})
		commands = append(commands, r.GetLastCommand())
	}
	for index := range uint64(2 * maxProposerCount) {
		propose(right, 1+index)
	}
	merged := mergeNeighbors(left, right)
	for index := range uint64(maxProposerCount) {
		propose(merged, 200+index)
		for _, command := range commands {
			hasCommand, err := merged.HasCommand(command)
			require.NoError(t, err)
			require.True(t, hasCommand, "%v", command)
		}
	}
	hasCommand, err := merged.HasCommand(&wire.Proposer{Id: 1, Sequence: 6})
	require.NoError(t, err)
	require.False(t, hasCommand)
	require.Equal(t, 2*maxProposerCount+1, merged.countRows(engine.TableProposer))
}

func TestMergeAddsTheUsageAlsoOfAnEmptyRange(t *testing.T) {
	random, merged := rand.New(rand.NewPCG(1, 2)), newUsageRange(t)
	for round := range 6 {
		merged.changeRandomUsage(random)
		left, right := merged.splitInHalves()
		left.changeRandomUsage(random)
		right.changeRandomUsage(random)
		if emptied := []*testRange{nil, left, right}[round%3]; emptied != nil {
			for group := emptied.descriptor.FirstGroup; group <= emptied.descriptor.LastGroup; group++ {
				emptied.applyOperation(kvclient.Delete(group, []byte(wire.CountedKey)))
			}
		}
		merged = mergeNeighbors(left, right)
		requireExactUsage(t, merged)
	}
}
