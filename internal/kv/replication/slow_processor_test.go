package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// saturateProcessors makes the nodes with indexes measure a long run queue for duration. Virtual time has none.
func (c *testCluster) saturateProcessors(duration time.Duration, indexes ...int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), duration)
	defer cancel()
	for clock.Sleep(ctx, 20*time.Millisecond) {
		for _, index := range indexes {
			h := c.nodes[index].process.Load()
			h.processorMonitor.RecordSample(150*time.Millisecond, h.listProcessorReports(), h.readClock())
		}
	}
}

func (c *testCluster) listNodesThatAvoidLeadership() (indexes []int) {
	for index, node := range c.nodes {
		if node.process.Load().AvoidsLeadership() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestNodeWithASaturatedProcessorGetsNoLeadershipBack(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		c.saturateProcessors(2*time.Second, 0)
		leader := c.findLeader(1, 0)
		require.NotNil(t, leader)
		time.Sleep(time.Minute) // The load has left with the leadership.
		require.Error(t, leader.TransferLeadership(t.Context(), getNodeID(0)))
		c.saturateProcessors(2*time.Second, int(leader.host.config.NodeID-1))
		require.Equal(t, []int{0}, c.listNodesThatAvoidLeadership(), "a load that follows the leadership must move only once")
		time.Sleep(5 * time.Minute)
		require.NoError(t, leader.TransferLeadership(t.Context(), getNodeID(0)))
	})
}

func TestSaturationOfMostProcessorsMovesNoLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.saturateProcessors(10*time.Second, 0, 1)
		assert.Empty(t, c.listNodesThatAvoidLeadership())
	})
}

func TestNodeWithASaturatedProcessorLeadsIfAnotherIsDrained(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.saturateProcessors(2*time.Second, 0)
		c.nodes[1].process.Load().isDrained.Store(true)
		time.Sleep(time.Second)
		assert.Equal(t, []int{1}, c.listNodesThatAvoidLeadership())
	})
}

func TestOnlyRepeatedLongWaitsForTheProcessorAreASaturation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		h := c.nodes[0].process.Load()
		for range 6 {
			require.False(t, h.processorMonitor.IsSlow())
			h.processorMonitor.RecordSample(time.Minute, h.listProcessorReports(), h.readClock())
		}
		require.True(t, h.processorMonitor.IsSlow())
	})
}
