package statemachine

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	extentCount = 100
	// Each removal of a source extent writes three rows, and a fourth under a hold.
	costLimit       = 30 * mvcc.RowCost
	maxRemovalCount = 10
)

var (
	headerKey  = []byte("h")
	headerSpan = mvcc.NewSpan(group, headerKey, []byte("h\x00"))
)

// newFragmentedRange has extentCount source extents of one byte, each after a hole of one byte.
func newFragmentedRange(t *testing.T) *testRange {
	r := newTestRange(t)
	r.writeFragments(group)
	return r
}

func (r *testRange) writeFragments(group uint64) {
	var operations []*wire.Operation
	for index := range int64(extentCount) {
		operations = append(operations, kvclient.WriteExtent(group, headerKey, &wire.WriteExtent{Extent: &wire.Extent{Offset: 2*index + 1, Length: 1, SourceId: 1, SourceOffset: index}}))
	}
	r.commitOperations(nil, operations...)
}

func (r *testRange) countExtents(timestamp int64) int {
	return len(slices.Collect(mvcc.NewReader(r.engine, timestamp).ScanExtents(group, headerKey, 0, math.MaxInt64)))
}

func (r *testRange) commitWithLimit(id *wire.RequestID, operations ...*wire.Operation) *Result {
	return r.apply(&wire.Command{CostLimit: costLimit, Body: &wire.Command_Commit{Commit: &wire.CommitCommand{RequestId: id, Operations: operations}}})
}

func (r *testRange) resolveWithLimit(id *wire.RequestID, commitTimestamp int64) *Result {
	return r.apply(&wire.Command{CostLimit: costLimit, Body: &wire.Command_Resolve{Resolve: &wire.ResolveRequest{AttemptId: id, CommitTimestamp: commitTimestamp}}})
}

// finishContinuation follows the command that began to remove all extents. It checks the work of each command, and the lock between them.
func (r *testRange) finishContinuation(result *Result, commitTimestamp int64) {
	for releasedCount := 0; len(result.Continuations) > 0; {
		require.LessOrEqual(r.t, r.countRows(engine.TableMark), releasedCount+maxRemovalCount)
		releasedCount = r.countRows(engine.TableMark)
		require.Nil(r.t, r.FindReadConflict(headerSpan, commitTimestamp-1))
		if releasedCount < extentCount {
			require.NotNil(r.t, r.FindReadConflict(headerSpan, commitTimestamp))
			require.NotNil(r.t, r.commitOperations(nil, kvclient.Delete(group, headerKey)).Conflict)
		}
		require.Nil(r.t, r.commitOperations(nil, kvclient.Delete(group, []byte("other"))).Conflict)
		result = r.resolveWithLimit(result.Continuations[0].AttemptId, 0)
	}
	require.Equal(r.t, extentCount, r.countRows(engine.TableMark))
	require.Zero(r.t, r.countRows(engine.TableLock))
}

func newClip(group uint64) *wire.Operation {
	return kvclient.ClipExtents(group, headerKey, 0, math.MaxInt64)
}

func TestEachCommandRemovesAtMostItsLimit(t *testing.T) {
	const length = 2 * extentCount
	whole := &wire.Extent{Offset: 1, Length: length - 1, SourceId: 2}
	for name, test := range map[string]struct {
		operations     []*wire.Operation
		expectedFields []int64
	}{
		"truncate":  {[]*wire.Operation{newClip(group), kvclient.Update(group, headerKey, kvclient.SetField(wire.ExtentFieldLength, 0))}, []int64{0, 0, 0, 0}},
		"punch":     {[]*wire.Operation{kvclient.ClipExtents(group, headerKey, 1, length)}, []int64{length, 0, 0, 0}},
		"overwrite": {[]*wire.Operation{kvclient.WriteExtent(group, headerKey, &wire.WriteExtent{Extent: whole})}, []int64{length, length - 1, 0, 0}},
		"delete":    {[]*wire.Operation{newClip(group), kvclient.Delete(group, headerKey)}, nil},
		"replace": {
			[]*wire.Operation{kvclient.WriteExtent(group, headerKey, &wire.WriteExtent{Mode: wire.WriteExtent_REPLACE, Extent: whole, ReadTimestamp: 1, CoveredBytes: extentCount})},
			[]int64{length, length - 1, 0, 0},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFragmentedRange(t)
			r.changeHold(wire.HoldRequest_ACQUIRE, 0)
			operations := slices.Concat(test.operations, []*wire.Operation{newIncrement().WithReturnedValue(), kvclient.Check(group, headerKey).WithReturnedValue()})
			result := r.commitWithLimit(newID(1), operations...)
			commitTimestamp := result.Outcome.Timestamp
			require.Equal(t, []uint32{0, 1}, result.Outcome.PendingValueIndexes)
			require.LessOrEqual(t, r.countRows(engine.TableHistory), 1+maxRemovalCount)
			require.Equal(t, extentCount, r.countExtents(commitTimestamp-1))
			require.Equal(t, wire.Outcome_COMMITTED, r.abort(newID(1)))

			r = r.splitOffRight()
			r.finishContinuation(result, commitTimestamp)
			retried := r.commitWithLimit(newID(1), operations...).Outcome
			require.Empty(t, retried.PendingValueIndexes)
			require.EqualValues(t, 1, retried.Values[0].GetField(0))
			require.Equal(t, test.expectedFields, retried.Values[1].Fields)
			require.Equal(t, test.expectedFields, mvcc.NewReader(r.engine, commitTimestamp).Get(group, headerKey).GetFields())
			require.Equal(t, r.countExtents(0), r.countExtents(commitTimestamp))
			require.Equal(t, extentCount, r.countExtents(commitTimestamp-1))
		})
	}
}

func TestResolutionContinuesDespiteDuplicatePrepare(t *testing.T) {
	const commitTimestamp = 1000
	r := newFragmentedRange(t)
	r.prepare(newID(1), newClip(group))
	result := r.resolveWithLimit(newID(1), commitTimestamp)
	r.prepare(newID(1), newClip(group))
	r.finishContinuation(result, commitTimestamp)
	require.EqualValues(t, commitTimestamp, mvcc.NewReader(r.engine, 0).Get(group, headerKey).Timestamp)
}

func TestDeferredIncrementDoesNotLowerTheVersionOfItsKey(t *testing.T) {
	const commitTimestamp = 1000
	r := newFragmentedRange(t)
	r.prepare(newID(1), newIncrement())
	result := r.commitWithLimit(newID(2), newClip(group), newIncrement())
	r.resolve(newID(1), commitTimestamp)
	r.finishContinuation(result, result.Outcome.Timestamp)
	require.EqualValues(t, 2, r.readCounter(0))
	require.Greater(t, mvcc.NewReader(r.engine, 0).Get(group, counterKey).Timestamp, int64(commitTimestamp))
}

func TestGroupsOfOneCommandShareItsLimit(t *testing.T) {
	r := newFragmentedRange(t)
	r.writeFragments(group + 1)
	require.Len(t, r.commitWithLimit(newID(1), newClip(group), newClip(group+1)).Continuations, 2)
	require.Equal(t, maxRemovalCount, r.countRows(engine.TableMark))
	require.NotNil(t, r.FindReadConflict(mvcc.NewSpan(group+1, nil, nil), math.MaxInt64))
}

func TestContinuationOfClearMarksLocksItsSpan(t *testing.T) {
	r := newTestRange(t)
	for index := range byte(extentCount) {
		r.commitOperations(nil, kvclient.Put(group, []byte{'a', index}, &wire.Value{}).WithMark())
	}
	lastKey := []byte{'a', extentCount - 1}
	deletion := kvclient.Delete(group, lastKey).WithGuards(kvclient.IsMarked())
	result := r.commitWithLimit(nil, kvclient.ClearMarks(group, []byte("a"), []byte("b"), math.MaxInt64))
	require.NotEmpty(t, result.Continuations)
	for len(result.Continuations) > 0 {
		require.NotNil(t, r.commitOperations(nil, deletion).Conflict)
		require.Nil(t, r.commitOperations(nil, kvclient.Delete(group, []byte("b"))).Conflict)
		result = r.resolveWithLimit(result.Continuations[0].AttemptId, 0)
	}
	require.Nil(t, r.commitOperations(nil, deletion).Conflict)
	require.NotNil(t, mvcc.NewReader(r.engine, 0).Get(group, lastKey))
}
