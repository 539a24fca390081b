package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// newCodedSimulation has 1 GiB in each replica of its coded ranges.
func newCodedSimulation(t *testing.T, domains []string) *simulation {
	s := newSimulationWithCoding(t, domains, 1, 1, Coding{Code: &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2}})
	for _, route := range s.Routes {
		if route.Range.Code != nil {
			s.SizeBytes[route.Range.RangeId] = 1 << 30
		}
	}
	return s
}

func (s *simulation) requireTwoFragmentsPerDomain() {
	for _, r := range buildModel(s.View).ranges {
		for _, voter := range r.voters {
			require.LessOrEqual(s.t, r.countDomainVoters(voter, nil), 2)
			require.True(s.t, voter.isLive())
		}
	}
}

func TestInitialCodedRangesHaveFewCopysets(t *testing.T) {
	for _, nodeCount := range []int{6, 7, 9, 12, 60, 61} {
		s := newCodedSimulation(t, makeDefaultDomains(nodeCount))
		require.Len(t, s.Routes, 3+codedRangesPerNode*nodeCount)
		assert.LessOrEqual(t, s.countCopysets(), 3+nodeCount)
		assert.InDelta(t, 0, getMaxDeviation(s.measureLoad().bytes), 1e-9)
	}
}

func TestCodedRangesKeepTwoFragmentsPerDomainThroughARepair(t *testing.T) {
	for _, nodeCounts := range [][]int{{3, 2, 2}, {12, 12, 12}, {9, 2, 1, 1}} {
		s := newCodedSimulation(t, makeNamedDomains(nodeCounts...))
		s.requireTwoFragmentsPerDomain()
		s.setLiveness(0, gossip.Lost)
		s.runUntilStable()
		s.requireTwoFragmentsPerDomain()
	}
}

func TestUnequalDrivesReceiveFragmentsByCapacity(t *testing.T) {
	s, random := newCodedSimulation(t, makeNamedDomains(slices.Repeat([]int{4}, 12)...)), rand.New(rand.NewPCG(1, 1))
	for _, clusterNode := range s.Nodes {
		clusterNode.Record.CapacityBytes = 4 << (40 + random.IntN(3))
	}
	s.runUntilStable()
	utilizations := s.measureLoad().bytes
	for index, clusterNode := range s.Nodes {
		utilizations[index] /= float64(clusterNode.Record.CapacityBytes)
	}
	assert.Less(t, getMaxDeviation(utilizations), 0.1)
}

func TestOnlyLossAndDecommissioningSeal(t *testing.T) {
	for _, testCase := range []struct {
		nodeCounts []int
		liveness   gossip.Liveness
		mode       wire.NodeMode_Value
		lacksSpace bool
		seals      bool
	}{
		{[]int{2, 2, 2}, gossip.Unreachable, wire.NodeMode_SERVING, false, false},
		{[]int{2, 2, 2}, gossip.Live, wire.NodeMode_DRAINED, false, false},
		{[]int{2, 2, 2}, gossip.Lost, wire.NodeMode_SERVING, false, true},
		{[]int{2, 2, 2}, gossip.Lost, wire.NodeMode_SERVING, true, false},
		{[]int{2, 2, 2}, gossip.Live, wire.NodeMode_DECOMMISSIONED, false, true},
		{[]int{2, 4, 4}, gossip.Lost, wire.NodeMode_SERVING, false, false},
		{[]int{2, 4, 4}, gossip.Live, wire.NodeMode_DECOMMISSIONED, false, true},
		{[]int{3, 2, 2}, gossip.Live, wire.NodeMode_DECOMMISSIONED, false, false},
	} {
		s := newCodedSimulation(t, makeNamedDomains(testCase.nodeCounts...))
		s.LacksSpaceForCopies = testCase.lacksSpace
		s.setLiveness(0, testCase.liveness)
		s.Nodes[0].Record.Mode = &wire.NodeMode{Value: testCase.mode}
		assert.Equal(t, testCase.seals, slices.ContainsFunc(Plan(s.View), func(a Assignment) bool { return a.Action.IsSealed }), fmt.Sprint(testCase))
	}
}

func TestRangeGetsItsCodeOnlyOnceItsVotersAreApart(t *testing.T) {
	s := newCodedSimulation(t, makeNamedDomains(6))
	for _, route := range s.Routes {
		route.Range.Code = nil
	}
	setsCode := func(a Assignment) bool { return a.Action.Code != nil }
	require.True(t, slices.ContainsFunc(Plan(s.View), setsCode))
	s.addNodes(makeNamedDomains(0, 2, 2))
	assert.False(t, slices.ContainsFunc(Plan(s.View), setsCode))
}
