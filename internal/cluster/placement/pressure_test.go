package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// saturateNodes saturates the nodes below endIndex, and no others.
func (s *simulation) saturateNodes(endIndex int) {
	for index, clusterNode := range s.Nodes {
		if clusterNode.Record.Pressure = nil; index < endIndex {
			clusterNode.Record.Pressure = &wire.Pressure{Resource: wire.Pressure_NETWORK, QueueDelayNanoseconds: int64(time.Second)}
		}
	}
}

func (s *simulation) observePressure(table slownessTable, duration time.Duration) {
	for range duration / baseInterval {
		table.recordPressure(s.Nodes, baseInterval)
	}
	s.ShareReductions = table.getShareReductions()
}

// getMaxIncomingCount returns the largest number of planned actions that have one target.
func (s *simulation) getMaxIncomingCount() (maxCount int) {
	counts := map[uint64]int{}
	for _, assignment := range Plan(s.View) {
		counts[assignment.Action.TargetNodeId]++
		maxCount = max(maxCount, counts[assignment.Action.TargetNodeId])
	}
	return maxCount
}

func TestBalancingAvoidsSaturatedNodes(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(6))
	s.setLiveness(0, gossip.Unreachable)
	s.setLiveness(0, gossip.Live)
	s.addNodes(makeDefaultDomains(1))
	s.saturateNodes(7)
	assert.Empty(t, Plan(s.View))
	s.saturateNodes(6)
	s.runUntilStable()
	assert.Zero(t, s.measureLoad().leaderCounts[0])
	assert.Less(t, getMaxDeviation(s.measureLoad().bytes), 0.10, "an idle node relieves the saturated ones")
}

func TestDecommissionPrefersIdleNodesAndNeverStops(t *testing.T) {
	for _, saturatedCount := range []int{2, 9} {
		s := newFilledSimulation(t, makeDefaultDomains(9))
		initialCounts := s.measureLoad().replicaCounts
		s.Nodes[8].Record.Mode = &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED}
		s.setLiveness(8, gossip.Unreachable) // This ends its leadership.
		s.setLiveness(8, gossip.Live)
		if s.saturateNodes(saturatedCount); saturatedCount == 9 {
			assert.Equal(t, 1, s.getMaxIncomingCount())
		}
		s.runUntilStable()
		assert.Zero(t, s.measureLoad().replicaCounts[8])
		if saturatedCount == 2 {
			assert.Equal(t, initialCounts[:2], s.measureLoad().replicaCounts[:2])
		}
	}
}

func TestPressureDoesNotSlowARepairWithoutASpare(t *testing.T) {
	s := newFilledSimulation(t, makeDefaultDomains(9))
	s.setLiveness(8, gossip.Lost)
	s.saturateNodes(9)
	assert.Equal(t, maxCopiesPerNode, s.getMaxIncomingCount())
	s.runUntilStable()
	assert.Zero(t, s.measureLoad().replicaCounts[8])
}

func TestPersistentlySlowNodeGetsFewerReplicas(t *testing.T) {
	s, table := newFilledSimulation(t, makeDefaultDomains(9)), slownessTable{}
	s.saturateNodes(9)
	s.observePressure(table, time.Hour)
	require.Empty(t, s.ShareReductions, "all nodes are equally slow")
	s.saturateNodes(1)
	s.observePressure(table, slownessStep-baseInterval)
	require.Empty(t, s.ShareReductions)
	s.observePressure(table, baseInterval)
	s.saturateNodes(0)
	s.observePressure(table, time.Hour)
	require.Len(t, s.ShareReductions, 1, "a step outlasts the pause between two jobs")

	s.saturateNodes(1)
	s.observePressure(table, time.Hour)
	s.runUntilStable()
	bytes := s.measureLoad().bytes
	assert.InDelta(t, 0.5, bytes[0]/bytes[1], 0.1)
	assert.False(t, hasUnderfilledNode(s.View))

	s.saturateNodes(0)
	s.observePressure(table, 48*time.Hour)
	s.runUntilStable()
	assert.Less(t, getMaxDeviation(s.measureLoad().bytes), 0.10)
}
