package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// queueLargeEntry proposes an entry that occupies a link of 100 kB/s for 40 s.
func (c *testCluster) queueLargeEntry(leader *Replica, group uint64) {
	c.backgroundWork.Go(func() { _, _ = swapValue(leader, group, strings.Repeat("v", 4_000_000)) })
	time.Sleep(100 * time.Millisecond)
}

func TestLeaderWithABacklogOnASlowLinkIsReplaced(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		c.network.LimitBandwidth("node0", 100_000)
		c.queueLargeEntry(c.findReplica(0, 1), 1)
		duration := c.waitUntil("another node leads", func() bool { return c.findLeader(1, 0) != nil })
		assert.Less(t, duration, 8*time.Second)
		c.writeValue(1, "second")
	})
}

func TestLeaderThatAloneFillsAHealthyLinkKeepsItsLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		c.network.LimitBandwidth("node0", 4_000_000) // For each of its two followers.
		leader := c.findReplica(0, 1)
		term := leader.GetLeaderTerm()
		c.queueLargeEntry(leader, 1)
		for range 5 {
			c.queueLargeEntry(leader, 1)
			time.Sleep(900 * time.Millisecond)
		}
		require.GreaterOrEqual(t, leader.host.linkProber.monitor.GetRoundTrip(), 200*time.Millisecond)
		assert.False(t, leader.host.AvoidsLeadership())
		assert.Equal(t, term, leader.GetLeaderTerm())
	})
}

func TestAcknowledgementsBypassTheAppendsOfOtherRanges(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 2}, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		c.network.LimitBandwidth("node0", 100_000)
		c.queueLargeEntry(c.findReplica(1, groupsPerRange), groupsPerRange)
		_, err := swapValue(c.findReplica(0, 1), 1, "small")
		require.NoError(t, err)
	})
}

// runWithBacklog runs test while node 0 has a backlog of range 0 for node 1, which its range 3 needs too.
func runWithBacklog(t *testing.T, test func(t *testing.T, otherLeader *Replica)) {
	runCluster(t, clusterOptions{rangeCount: 4}, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		c.network.LimitBandwidth("node1", 100_000)
		c.queueLargeEntry(c.findReplica(0, 1), 1)
		time.Sleep(2 * time.Second)
		test(t, c.findReplica(0, 3*groupsPerRange))
	})
}

func TestSmallAppendsBypassTheBacklogOfAnotherRange(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, otherLeader *Replica) {
		_, err := swapValue(otherLeader, 3*groupsPerRange, "small")
		require.NoError(t, err)
	})
}

func TestTransferToANodeWithABacklogIsRefusedWithoutAnElection(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, otherLeader *Replica) {
		term := otherLeader.GetLeaderTerm()
		require.ErrorContains(t, otherLeader.TransferLeadership(t.Context(), getNodeID(1)), "backlog")
		assert.Equal(t, term, otherLeader.GetLeaderTerm())
	})
}
