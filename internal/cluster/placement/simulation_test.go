package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// simulation applies the actions of Plan to a View, and checks each of them.
type simulation struct {
	t      testing.TB
	random *rand.Rand
	View
	routesByID    map[uint64]*wire.Route
	memberIndexes map[uint64]int

	// splitRange completes a split, in a simulation that expects one.
	splitRange func(route *wire.Route, splitGroup uint64)

	roundCount, moveCount, transferCount int
}

// newSimulation returns an initial layout on one node for each entry of domains.
func newSimulation(tb testing.TB, domains []string, metadataRangeCount, dataRangeCount int) *simulation {
	return newSimulationWithCoding(tb, domains, metadataRangeCount, dataRangeCount, Coding{})
}

func newSimulationWithCoding(tb testing.TB, domains []string, metadataRangeCount, dataRangeCount int, coding Coding) *simulation {
	s := &simulation{t: tb, random: rand.New(rand.NewPCG(1, 2)), routesByID: map[uint64]*wire.Route{}, memberIndexes: map[uint64]int{}}
	s.Coding = coding
	s.SizeBytes, s.RunningActions = map[uint64]int64{}, map[uint64]*wire.PlacementAction{}
	for _, descriptor := range BuildInitialRanges(s.addNodes(domains), metadataRangeCount, dataRangeCount, coding, s.random) {
		route := &wire.Route{Range: descriptor, LeaderNodeId: descriptor.Replicas[0].NodeId}
		s.Routes, s.routesByID[descriptor.RangeId] = append(s.Routes, route), route
	}
	return s
}

// makeDefaultDomains returns the domains of nodes that are each their own.
func makeDefaultDomains(nodeCount int) []string { return make([]string, nodeCount) }

func makeNamedDomains(nodeCounts ...int) (domains []string) {
	for index, nodeCount := range nodeCounts {
		domains = append(domains, slices.Repeat([]string{fmt.Sprint("rack", index)}, nodeCount)...)
	}
	return domains
}

func (s *simulation) addNodes(domains []string) (records []*wire.NodeRecord) {
	for _, name := range domains {
		record := &wire.NodeRecord{NodeId: s.random.Uint64(), Address: fmt.Sprintf("host%d:7400", len(s.Nodes)), FailureDomain: name, AvailableBytes: 1 << 50}
		s.memberIndexes[record.NodeId] = len(s.Nodes)
		s.Nodes, records = append(s.Nodes, gossip.Node{Record: record}), append(records, record)
	}
	return records
}

func (s *simulation) getNodeID(index int) uint64 { return s.Nodes[index].Record.NodeId }

func (s *simulation) isLive(nodeID uint64) bool {
	return s.Nodes[s.memberIndexes[nodeID]].Liveness == gossip.Live
}

// fillDataRanges gives each data range a size between half of maxBytes and maxBytes, as size splits do.
func (s *simulation) fillDataRanges(maxBytes int64) {
	for _, route := range s.Routes {
		if getSpace(route.Range) == dataSpace {
			s.SizeBytes[route.Range.RangeId] = maxBytes/2 + s.random.Int64N(maxBytes/2)
		}
	}
}

// setLiveness changes a node. If it is not live, the actions that need it fail, and its ranges elect other leaders.
func (s *simulation) setLiveness(index int, liveness gossip.Liveness) {
	s.Nodes[index].Liveness = liveness
	for _, route := range s.Routes {
		if action := s.RunningActions[route.Range.RangeId]; action != nil && (!s.isLive(route.LeaderNodeId) || !s.isLive(action.TargetNodeId)) {
			delete(s.RunningActions, route.Range.RangeId)
		}
		for _, replica := range route.Range.Replicas {
			if !s.isLive(route.LeaderNodeId) {
				route.LeaderNodeId = replica.NodeId
			}
		}
	}
}

// runRound starts the planned actions, and completes each running action with a probability of one half.
func (s *simulation) runRound() {
	s.roundCount++
	for _, assignment := range Plan(s.View) {
		rangeID := assignment.Action.Range.RangeId
		require.NotContains(s.t, s.RunningActions, rangeID)
		require.Equal(s.t, s.routesByID[rangeID].LeaderNodeId, assignment.LeaderNodeID)
		s.RunningActions[rangeID] = assignment.Action
	}
	incomingCounts, outgoingCounts := map[uint64]int{}, map[uint64]int{}
	for _, route := range s.Routes {
		action := s.RunningActions[route.Range.RangeId]
		if action == nil {
			continue
		}
		if action.Kind == wire.PlacementAction_MOVE_REPLICA || action.Kind == wire.PlacementAction_ADD_REPLICA {
			incomingCounts[action.TargetNodeId]++
			if route.Range.Code == nil {
				outgoingCounts[route.LeaderNodeId]++
			}
			require.LessOrEqual(s.t, max(incomingCounts[action.TargetNodeId], outgoingCounts[route.LeaderNodeId]), maxCopiesPerNode)
		}
		if s.random.IntN(2) == 0 {
			s.completeAction(route, action)
			delete(s.RunningActions, route.Range.RangeId)
		}
	}
}

func (s *simulation) completeAction(route *wire.Route, action *wire.PlacementAction) {
	if action.Kind == wire.PlacementAction_SPLIT {
		s.splitRange(route, action.SplitGroup)
		return
	}
	descriptor := route.Range
	isRemoval := action.Kind == wire.PlacementAction_REMOVE_LEARNER || action.Kind == wire.PlacementAction_REMOVE_VOTER
	if !isRemoval {
		require.True(s.t, s.isLive(action.TargetNodeId))
	}
	if action.Kind == wire.PlacementAction_TRANSFER_LEADERSHIP {
		require.True(s.t, hasRole(descriptor, action.TargetNodeId, wire.ReplicaDescriptor_VOTER))
		route.LeaderNodeId = action.TargetNodeId
		s.transferCount++
		return
	}
	if action.Kind != wire.PlacementAction_ADD_REPLICA {
		require.NotEqual(s.t, route.LeaderNodeId, action.SourceNodeId)
		require.NotNil(s.t, descriptor.FindReplica(action.SourceNodeId))
		descriptor.Replicas = slices.DeleteFunc(descriptor.Replicas, func(replica *wire.ReplicaDescriptor) bool { return replica.NodeId == action.SourceNodeId })
	}
	if !isRemoval {
		require.Nil(s.t, descriptor.FindReplica(action.TargetNodeId))
		descriptor.Replicas = append(descriptor.Replicas, &wire.ReplicaDescriptor{NodeId: action.TargetNodeId})
		s.moveCount++
	}
}

// runUntilStable resets the counters, and runs rounds until Plan has nothing to do.
func (s *simulation) runUntilStable() {
	s.t.Helper()
	s.roundCount, s.moveCount, s.transferCount = 0, 0, 0
	for s.runRound(); len(s.RunningActions) > 0 || len(Plan(s.View)) > 0; s.runRound() {
		require.Less(s.t, s.roundCount, 2000, "placement does not converge")
	}
}

// load is a sum for each node, in the order of Members.
type load struct {
	bytes, replicaCounts, leaderCounts []float64
}

func (s *simulation) measureLoad() load {
	nodeCount := len(s.Nodes)
	l := load{make([]float64, nodeCount), make([]float64, nodeCount), make([]float64, nodeCount)}
	for _, route := range s.Routes {
		l.leaderCounts[s.memberIndexes[route.LeaderNodeId]]++
		for _, replica := range route.Range.Replicas {
			l.bytes[s.memberIndexes[replica.NodeId]] += float64(s.SizeBytes[route.Range.RangeId])
			l.replicaCounts[s.memberIndexes[replica.NodeId]]++
		}
	}
	return l
}

// getMaxDeviation returns the largest distance of a value from the mean, as a fraction of the mean.
func getMaxDeviation(values []float64) float64 {
	var mean float64
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return max(slices.Max(values)-mean, mean-slices.Min(values)) / mean
}

func (s *simulation) countCopysets() int { return len(buildModel(s.View).copysets) }

// countRangesInOneDomainTwice ignores the system range, which may have more voters than there are domains.
func (s *simulation) countRangesInOneDomainTwice() (rangeCount int) {
	for _, r := range buildModel(s.View).ranges[1:] {
		if r.countDomains() < len(r.voters) {
			rangeCount++
		}
	}
	return rangeCount
}
