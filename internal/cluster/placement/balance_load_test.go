package placement

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// groupLoad is the load of one inode at its leader.
type groupLoad struct {
	group uint64
	cores float64
}

// loadSimulation adds inodes with Zipf-distributed loads to a simulation.
type loadSimulation struct {
	*simulation
	// groups is in group order.
	groups        []groupLoad
	followerShare float64
	splitCount    int
}

type loadScenario struct {
	nodeCount int
	// exponent is that of the Zipf distribution, and spaceShare the fraction of the metadata space that holds the inodes.
	exponent, spaceShare, followerShare float64
}

func newLoadSimulation(t *testing.T, scenario loadScenario, coresPerNode float64, seed uint64) *loadSimulation {
	s := &loadSimulation{
		simulation:    newSimulation(t, makeDefaultDomains(scenario.nodeCount), 4*scenario.nodeCount, scenario.nodeCount),
		followerShare: scenario.followerShare,
	}
	s.runUntilStable()
	s.random, s.splitRange, s.Loads = rand.New(rand.NewPCG(seed, 3)), s.applySplit, map[uint64]*wire.RangeLoad{}
	var totalWeight float64
	for rank := range 100 * scenario.nodeCount {
		offset := s.random.Float64() * scenario.spaceShare * float64(wire.FirstDataGroup-wire.FirstMetadataGroup)
		s.groups = append(s.groups, groupLoad{wire.FirstMetadataGroup + uint64(offset), math.Pow(float64(rank+1), -scenario.exponent)})
		totalWeight += s.groups[rank].cores
	}
	for index := range s.groups {
		s.groups[index].cores *= coresPerNode * float64(scenario.nodeCount) / totalWeight
	}
	slices.SortFunc(s.groups, func(a, b groupLoad) int { return cmp.Compare(a.group, b.group) })
	return s
}

func (s *loadSimulation) applySplit(left *wire.Route, splitGroup uint64) {
	require.True(s.t, splitGroup > left.Range.FirstGroup && splitGroup <= left.Range.LastGroup)
	right := left.CloneVT()
	left.Range.LastGroup, right.Range.FirstGroup, right.Range.RangeId = splitGroup-1, splitGroup, s.random.Uint64()
	s.Routes, s.routesByID[right.Range.RangeId] = slices.Insert(s.Routes, slices.Index(s.Routes, left)+1, right), right
	s.splitCount++
}

// measureRange returns the exact load of a range, and that of its busiest inode.
func (s *loadSimulation) measureRange(descriptor *wire.RangeDescriptor) (load *wire.RangeLoad, maxGroupCores float64) {
	findIndex := func(group uint64) int {
		return sort.Search(len(s.groups), func(index int) bool { return s.groups[index].group >= group })
	}
	groups := s.groups[findIndex(descriptor.FirstGroup):findIndex(max(descriptor.LastGroup, descriptor.LastGroup+1))]
	load = &wire.RangeLoad{LastGroup: descriptor.LastGroup}
	for _, group := range groups {
		load.LeaderCores, maxGroupCores = load.LeaderCores+group.cores, max(maxGroupCores, group.cores)
	}
	var leftCores float64
	for _, group := range groups {
		if share := min(leftCores, load.LeaderCores-leftCores) / load.LeaderCores; share > load.SplitShare {
			load.SplitGroup, load.SplitShare = group.group, share
		}
		leftCores += group.cores
	}
	return load, maxGroupCores
}

// runMeasurements reports the loads count times with an error of up to 5%, and returns the number of actions that this causes.
func (s *loadSimulation) runMeasurements(count int) (actionCount int) {
	actionCount = -s.splitCount
	for range count {
		for _, route := range s.Routes {
			load, _ := s.measureRange(route.Range)
			load.LeaderCores *= 0.95 + 0.1*s.random.Float64()
			load.FollowerCores = s.followerShare * load.LeaderCores
			loadTable(s.Loads).recordLoad(route.Range.RangeId, load)
		}
		s.runUntilStable()
		actionCount += s.moveCount + s.transferCount
	}
	return actionCount + s.splitCount
}

// computeImbalance returns the largest ratio of a node's load to the median. For a
// node whose busiest inode alone exceeds the median, it is the ratio to that inode.
func (s *loadSimulation) computeImbalance() (maxRatio float64) {
	nodeCores, maxGroupCores := make([]float64, len(s.Nodes)), make([]float64, len(s.Nodes))
	for _, route := range s.Routes {
		load, groupCores := s.measureRange(route.Range)
		for _, replica := range route.Range.Replicas {
			index, share := s.memberIndexes[replica.NodeId], s.followerShare
			if replica.NodeId == route.LeaderNodeId {
				share = 1
			}
			nodeCores[index], maxGroupCores[index] = nodeCores[index]+share*load.LeaderCores, max(maxGroupCores[index], share*groupCores)
		}
	}
	median := slices.Sorted(slices.Values(nodeCores))[len(nodeCores)/2]
	for index, cores := range nodeCores {
		maxRatio = max(maxRatio, cores/max(median, maxGroupCores[index], minOverload/100))
	}
	return maxRatio
}

func TestSkewedLoadIsBalancedAndThenCausesNoAction(t *testing.T) {
	for _, nodeCount := range []int{3, 7, 24, 60} {
		for _, scenario := range []loadScenario{
			{nodeCount, 0.8, 1, 0}, {nodeCount, 0.8, 1, 0.5}, {nodeCount, 1.2, 1, 0}, {nodeCount, 1.2, 1, 0.5}, {nodeCount, 0.5, 0.002, 0}, {nodeCount, 0.5, 0.002, 0.5},
		} {
			t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(60 / nodeCount) {
					s := newLoadSimulation(t, scenario, 1, seed)
					initialImbalance, actionCount := s.computeImbalance(), s.runMeasurements(15)
					t.Logf("seed %d: imbalance %.2f became %.2f with %d actions, %d of them splits", seed, initialImbalance, s.computeImbalance(), actionCount, s.splitCount)
					assert.Less(t, s.computeImbalance(), 1.5, "seed %d", seed)
					assert.Zero(t, s.runMeasurements(40), "seed %d", seed)
				}
			})
		}
	}
}

var oneBusyRange = loadScenario{nodeCount: 9, exponent: 0.5, spaceShare: 0.002, followerShare: 0.25}

func TestLightLoadCausesNoAction(t *testing.T) {
	assert.Zero(t, newLoadSimulation(t, oneBusyRange, minOverload/10, 0).runMeasurements(5))
}

func TestPartsOfOneBusyRangeReachEveryNode(t *testing.T) {
	s := newLoadSimulation(t, oneBusyRange, 1, 0)
	s.runMeasurements(20)
	leaderIDs := map[uint64]bool{}
	for _, r := range buildModel(s.View).ranges {
		if r.hasBalancedLoad() {
			leaderIDs[r.leader.id] = true
			assert.False(t, r.isIdle(), "a merge would reverse the split")
		}
	}
	assert.Len(t, leaderIDs, oneBusyRange.nodeCount)
}

func TestNodeThatRefusesLeadershipGetsNoneForLoad(t *testing.T) {
	s := newLoadSimulation(t, oneBusyRange, 1, 0)
	s.setLiveness(0, gossip.Unreachable)
	s.setLiveness(0, gossip.Live)
	s.RefusesLeadership = map[uint64]bool{s.getNodeID(0): true}
	require.NotZero(t, s.runMeasurements(20))
	assert.Zero(t, s.measureLoad().leaderCounts[0])
}

func TestRestartedNodeRegainsLeadershipUnderLoad(t *testing.T) {
	s := newLoadSimulation(t, loadScenario{nodeCount: 9, spaceShare: 1}, 1, 0)
	s.setLiveness(0, gossip.Unreachable)
	s.setLiveness(0, gossip.Live)
	s.runMeasurements(5)
	m := buildModel(s.View)
	m.assignLoads()
	assert.Greater(t, m.nodes[s.getNodeID(0)].load.total, 0.5)
}
