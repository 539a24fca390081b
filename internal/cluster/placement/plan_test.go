package placement

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func newFilledSimulation(tb testing.TB, domains []string) *simulation {
	s := newSimulation(tb, domains, 4*max(len(domains), 6), 16*max(len(domains), 6))
	s.fillDataRanges(96 << 20)
	s.runUntilStable()
	return s
}

func TestGrowthFromSixToNineNodesBalancesBytesAndLeaders(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(6))
	s.addNodes(makeDefaultDomains(3))
	s.runUntilStable()

	l := s.measureLoad()
	t.Logf("%d rounds, %d moves, %d transfers, %d copysets; deviation: bytes %.3f, replicas %.3f, leaders %.3f", s.roundCount, s.moveCount,
		s.transferCount, s.countCopysets(), getMaxDeviation(l.bytes), getMaxDeviation(l.replicaCounts), getMaxDeviation(l.leaderCounts))
	assert.Less(t, getMaxDeviation(l.bytes), 0.10)
	assert.Less(t, getMaxDeviation(l.replicaCounts), 0.15)
	assert.Less(t, getMaxDeviation(l.leaderCounts), 0.10)
	assert.LessOrEqual(t, float64(s.moveCount), 1.1*(l.replicaCounts[6]+l.replicaCounts[7]+l.replicaCounts[8]), "replicas moved more than once")
}

func TestGrowthWithUnevenRangesBalancesBytesAndCounts(t *testing.T) {
	var worstByteDeviation, worstCountDeviation float64
	for seed := range uint64(50) {
		s := newSimulation(t, makeDefaultDomains(6), 24, 96)
		// With fewer stripes than ranges, many ranges are empty and some are several times the mean.
		s.random = rand.New(rand.NewPCG(seed, 0))
		for range 80 {
			s.SizeBytes[s.Routes[25+s.random.IntN(96)].Range.RangeId] += 16 << 20
		}
		s.runUntilStable()
		s.addNodes(makeDefaultDomains(3))
		s.runUntilStable()
		l := s.measureLoad()
		worstByteDeviation = max(worstByteDeviation, getMaxDeviation(l.bytes))
		worstCountDeviation = max(worstCountDeviation, getMaxDeviation(l.replicaCounts))
	}
	t.Logf("worst deviation: bytes %.3f, replicas %.3f", worstByteDeviation, worstCountDeviation)
	assert.Less(t, worstByteDeviation, 0.15)
	assert.Less(t, worstCountDeviation, 0.15)
}

func TestEmptyRangesAreBalancedByCount(t *testing.T) {
	s := newSimulation(t, makeDefaultDomains(3), 24, 96)
	s.addNodes(makeDefaultDomains(3))
	s.runUntilStable()
	assert.Less(t, getMaxDeviation(s.measureLoad().replicaCounts), 0.10)
	assert.Len(t, s.Routes[0].Range.Replicas, SystemReplicaCount)
}

func TestUnreachableNodeKeepsItsReplicasAndRegainsItsLeaders(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(6))
	s.setLiveness(2, gossip.Unreachable)
	replicaCount := s.measureLoad().replicaCounts[2]
	s.runUntilStable()
	assert.Equal(t, replicaCount, s.measureLoad().replicaCounts[2])
	assert.Zero(t, s.moveCount)

	s.setLiveness(2, gossip.Live)
	s.runUntilStable()
	assert.Less(t, getMaxDeviation(s.measureLoad().leaderCounts), 0.10)
	assert.Zero(t, s.moveCount)
}

func TestLostNodeIsReplacedWithinItsDomainConstraints(t *testing.T) {
	s := newFilledSimulation(t, makeNamedDomains(3, 3, 3))
	s.setLiveness(0, gossip.Lost)
	s.runUntilStable()

	l := s.measureLoad()
	assert.Zero(t, l.replicaCounts[0])
	assert.Zero(t, s.countRangesInOneDomainTwice())
	assert.Less(t, getMaxDeviation(l.bytes[1:3]), 0.10)
	assert.Less(t, getMaxDeviation(l.bytes[3:]), 0.10)
}

func TestNodeOfASmallDomainGetsItsShareOfThatDomain(t *testing.T) {
	s := newFilledSimulation(t, makeNamedDomains(1, 5, 5))
	s.addNodes([]string{"rack0"})
	s.runUntilStable()
	l := s.measureLoad()
	assert.Less(t, getMaxDeviation([]float64{l.bytes[0], l.bytes[11]}), 0.10)
	assert.Zero(t, s.countRangesInOneDomainTwice())
}

func TestThirdDomainSeparatesVoters(t *testing.T) {
	s := newFilledSimulation(t, makeNamedDomains(2, 2))
	require.Equal(t, len(s.Routes)-1, s.countRangesInOneDomainTwice())
	s.addNodes([]string{"new", "new"})
	s.runUntilStable()
	assert.Zero(t, s.countRangesInOneDomainTwice())
}

func TestRangeWithoutLiveMajorityOrInJointConsensusGetsNoAction(t *testing.T) {
	s := newSimulation(t, makeDefaultDomains(3), 1, 1)
	s.addNodes(makeDefaultDomains(3))
	s.setLiveness(0, gossip.Lost)
	s.setLiveness(1, gossip.Unreachable)
	assert.Empty(t, Plan(s.View))

	s.setLiveness(1, gossip.Live)
	require.NotEmpty(t, Plan(s.View))
	for _, route := range s.Routes {
		route.Range.FindReplica(s.getNodeID(0)).Role = wire.ReplicaDescriptor_OUTGOING_VOTER
		route.Range.Replicas = append(route.Range.Replicas, &wire.ReplicaDescriptor{NodeId: s.getNodeID(3), Role: wire.ReplicaDescriptor_INCOMING_VOTER})
	}
	assert.Empty(t, Plan(s.View))
}

func TestFullNodeReceivesNoReplica(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(3))
	s.addNodes(makeDefaultDomains(1))[0].AvailableBytes = capacity.ReplicaMarginBytes - 1
	s.setLiveness(0, gossip.Lost)
	s.runUntilStable()
	assert.Zero(t, s.moveCount)
}

func TestLeftOverLearnerIsRemovedUnlessItsRangeIsBusyOrDeferred(t *testing.T) {
	s := newSimulation(t, makeDefaultDomains(3), 1, 1)
	learnerID := s.addNodes(makeDefaultDomains(1))[0].NodeId
	s.setLiveness(3, gossip.Unreachable)
	descriptor := s.Routes[1].Range
	descriptor.Replicas = append(descriptor.Replicas, &wire.ReplicaDescriptor{NodeId: learnerID, Role: wire.ReplicaDescriptor_LEARNER})

	s.IsDeferred = map[uint64]bool{descriptor.RangeId: true}
	assert.Empty(t, Plan(s.View))
	s.IsDeferred = nil
	s.RunningActions[descriptor.RangeId] = &wire.PlacementAction{Kind: wire.PlacementAction_ADD_REPLICA, TargetNodeId: learnerID}
	assert.Empty(t, Plan(s.View))

	clear(s.RunningActions)
	s.runUntilStable()
	assert.Nil(t, descriptor.FindReplica(learnerID))
}

func TestSmallChangesInSizeCauseNoMove(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(6))
	s.addNodes(makeDefaultDomains(3))
	s.runUntilStable()
	baseSizes, totalMoveCount := maps.Clone(s.SizeBytes), 0
	for range 200 {
		for _, route := range s.Routes {
			s.SizeBytes[route.Range.RangeId] = baseSizes[route.Range.RangeId] * (95 + s.random.Int64N(11)) / 100
		}
		s.runUntilStable()
		totalMoveCount += s.moveCount
	}
	// A node at the edge of the tolerance is moved inside it once.
	assert.LessOrEqual(t, totalMoveCount, len(s.Nodes))
}

func TestPlanConvergesAfterAnyChangeOfNodes(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		domainNames := rapid.SampledFrom([]string{"", "", "a", "b", "c"})
		s := newFilledSimulation(t, rapid.SliceOfN(domainNames, 4, 12).Draw(r, "domains"))
		s.addNodes(rapid.SliceOfN(domainNames, 1, 5).Draw(r, "addedDomains"))
		lostIndex := rapid.IntRange(0, 3).Draw(r, "lostIndex")
		s.setLiveness(lostIndex, gossip.Lost)
		s.runUntilStable()
		for _, route := range s.Routes[1:] {
			require.Len(r, route.Range.Replicas, capacity.ReplicaCount)
			require.Nil(r, route.Range.FindReplica(s.getNodeID(lostIndex)))
		}
	})
}

func TestPlanConvergesWithOneThousandNodes(t *testing.T) {
	// The rounds scale with the ranges per node. BenchmarkPlanConvergence has the production count.
	simulateLargeCluster(t, 4_000, 16_000, 2)
}

func BenchmarkPlanConvergence(b *testing.B) {
	for b.Loop() {
		simulateLargeCluster(b, 24_464, MaxInitialRangeCount, 3)
	}
}

// simulateLargeCluster grows a cluster from 950 to 1,000 nodes while it loses five.
func simulateLargeCluster(tb testing.TB, metadataRangeCount, dataRangeCount, maxCopysetGrowth int) {
	s := newSimulation(tb, makeDefaultDomains(955), metadataRangeCount, dataRangeCount)
	s.fillDataRanges(16 << 30)
	initialCopysetCount := s.countCopysets()
	s.addNodes(makeDefaultDomains(50))
	const lostCount = 5
	for index := range lostCount {
		// Two nodes that are lost at once may share a copyset, which no plan can repair.
		s.setLiveness(index, gossip.Lost)
		for s.measureLoad().replicaCounts[index] > 0 {
			s.runRound()
			require.Less(tb, s.roundCount, 2000, "repair does not finish")
		}
	}
	repairRoundCount, repairMoveCount := s.roundCount, s.moveCount
	s.runUntilStable()

	l := s.measureLoad()
	byteDeviation, leaderDeviation := getMaxDeviation(l.bytes[lostCount:]), getMaxDeviation(l.leaderCounts[lostCount:])
	tb.Logf("%d+%d rounds, %d+%d moves; copysets %d -> %d; deviation: bytes %.3f, leaders %.3f",
		repairRoundCount, s.roundCount, repairMoveCount, s.moveCount, initialCopysetCount, s.countCopysets(), byteDeviation, leaderDeviation)
	assert.Less(tb, byteDeviation, 0.15)
	assert.Less(tb, leaderDeviation, 0.15)
	// Random placement would have one copyset for each range.
	assert.Less(tb, s.countCopysets(), maxCopysetGrowth*initialCopysetCount)
}

func TestFullSurvivorsRejoinRecoveredRangesBeforeOtherNodes(t *testing.T) {
	for _, availableBytes := range []uint64{0, capacity.ReplicaMarginBytes} {
		s := newFilledSimulation(t, makeDefaultDomains(3))
		var recovered []*wire.RangeDescriptor
		for _, route := range s.Routes {
			if descriptor := route.Range; getSpace(descriptor) == dataSpace {
				descriptor.Replicas, descriptor.FormerReplicas = descriptor.Replicas[:1:1], descriptor.Replicas[1:]
				route.LeaderNodeId, recovered = descriptor.Replicas[0].NodeId, append(recovered, descriptor)
			}
		}
		s.addNodes(makeDefaultDomains(1))[0].RetiredBytes = 1 << 40
		for _, clusterNode := range s.Nodes {
			clusterNode.Record.AvailableBytes = availableBytes
		}
		s.runUntilStable()
		for _, descriptor := range recovered {
			require.Len(t, descriptor.Replicas, 3)
			require.Nil(t, descriptor.FindReplica(s.getNodeID(3)))
		}
	}
}

func TestNearlyFullNodeReceivesOnlyMissingReplicasOfKnownSmallSize(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(3))
	s.addNodes(makeDefaultDomains(1))[0].AvailableBytes = 8 << 20
	small, large := s.Routes[1].Range, s.Routes[2].Range
	s.SizeBytes[small.RangeId], s.SizeBytes[large.RangeId] = 1<<20, 4<<20
	s.runUntilStable()
	require.Zero(t, s.moveCount)

	s.setLiveness(0, gossip.Lost)
	s.runUntilStable()
	assert.Equal(t, 1, s.moveCount)
	assert.NotNil(t, small.FindReplica(s.getNodeID(3)))
}
