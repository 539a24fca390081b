package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// buildSplitView returns a view of three nodes, whose only metadata range has split into two empty and idle ones.
func buildSplitView(t *testing.T) (view View, left, right *wire.Route) {
	view = newSimulation(t, makeDefaultDomains(3), 1, 1).View
	left, right = view.Routes[1], view.Routes[1].CloneVT()
	left.Range.LastGroup = left.Range.FirstGroup + 99
	right.Range.RangeId, right.Range.FirstGroup = 1, left.Range.LastGroup+1
	view.Routes, view.Loads = slices.Insert(view.Routes, 2, right), loadTable{}
	for _, descriptor := range []*wire.RangeDescriptor{left.Range, right.Range} {
		view.SizeBytes[descriptor.RangeId], view.Loads[descriptor.RangeId] = 0, &wire.RangeLoad{LastGroup: descriptor.LastGroup}
	}
	return view, left, right
}

func TestLoadSizeOrAFailureRestartsTheMergeDelay(t *testing.T) {
	view, left, right := buildSplitView(t)
	candidates, now := newMergeCandidates(MergePolicy{SplitBytes: 400, Delay: time.Minute}), time.Now()
	isDueAfter := func(duration time.Duration) bool {
		now = now.Add(duration)
		return candidates.selectBoundaries(view, now)[right.Range.FirstGroup]
	}
	requireWholeDelay := func() {
		require.Equal(t, []bool{false, false, true}, []bool{isDueAfter(0), isDueAfter(59 * time.Second), isDueAfter(time.Second)})
	}
	requireWholeDelay()

	view.Loads[right.Range.RangeId].LeaderCores = maxIdleLoad
	require.False(t, isDueAfter(0))
	view.Loads[right.Range.RangeId].LeaderCores = 0
	requireWholeDelay()

	view.SizeBytes[left.Range.RangeId] = 100
	require.False(t, isDueAfter(0))
	view.SizeBytes[left.Range.RangeId] = 99
	requireWholeDelay()

	candidates.restartDelays(left.Range)
	requireWholeDelay()
}

func TestMergeTransfersNoLeadershipToANodeThatRefusesIt(t *testing.T) {
	view, left, right := buildSplitView(t)
	right.LeaderNodeId, view.MergeBoundaries = right.Range.Replicas[1].NodeId, map[uint64]bool{right.Range.FirstGroup: true}
	m := buildModel(view)
	m.planMerges(view)
	require.Len(t, m.actions, 1)
	require.Equal(t, left.LeaderNodeId, m.actions[0].Action.TargetNodeId)

	view.RefusesLeadership = map[uint64]bool{left.LeaderNodeId: true}
	m = buildModel(view)
	m.planMerges(view)
	require.Empty(t, m.actions)
}
