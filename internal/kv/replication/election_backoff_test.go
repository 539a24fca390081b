package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

func TestElectionBackoffResetsOnlyAfterAStableLeadership(t *testing.T) {
	var backoff electionBackoff
	for term := range uint64(3) {
		backoff.recordVote(term + 1)
		backoff.recordLeader(0)
		backoff.recordLeaderLoss(stableLeadershipDuration.Base-1, 0)
	}
	backoff.skipTerm(4)
	backoff.recordVote(4)
	assert.Equal(t, 4*electionTimeout.Base, backoff.getTimeout(0))

	backoff.recordLeader(0)
	backoff.recordLeaderLoss(stableLeadershipDuration.Base, 0)
	backoff.recordVote(5)
	assert.Equal(t, electionTimeout.Base, backoff.getTimeout(0))
}

// Pings bypass the delay of the votes, as they bypass the queues of an overloaded disk.
func TestSlowVotesElectALeaderDespitePeerChanges(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(0, "before")
		c.network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MinDelay: time.Second, MaxDelay: time.Second,
			Matches: func(_, _ string, method rpc.Method) bool { return method == methodControlMessage },
		})
		defer c.healNetwork()
		c.crashNode(0)
		for tick := 0; !c.findReplica(1, 0).IsLeader() && !c.findReplica(2, 0).IsLeader(); tick++ {
			require.Less(t, tick, 200, "the range has no leader after 20 s")
			for index := 1; index <= 2; index++ {
				c.findReplica(index, 0).mailbox.post(func(inbox *inbox) { inbox.hasPeerChange = inbox.hasPeerChange || tick%5 == 0 })
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestRangeWithASlowMajorityKeepsItsLeader(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.writeValue(0, "before")
				c.crashNode(0)
				c.network.SetLatency(latency, latency/4)
				defer c.network.SetLatency(0, 0)
				time.Sleep(time.Minute)
				expectedTerm := c.findReplica(1, 0).GetStatus().Term
				for range 60 {
					require.True(t, c.findReplica(1, 0).IsLeader() || c.findReplica(2, 0).IsLeader())
					require.Equal(t, expectedTerm, c.findReplica(1, 0).GetStatus().Term)
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestRangesWithSlowSyncsElectLeaders(t *testing.T) {
	for _, syncDuration := range []time.Duration{2 * time.Second, 4500 * time.Millisecond, 7 * time.Second, 9 * time.Second} {
		t.Run(fmt.Sprint(syncDuration), func(t *testing.T) {
			const rangeCount = 9
			runCluster(t, clusterOptions{rangeCount: rangeCount}, func(t *testing.T, c *testCluster) {
				c.crashNode(0)
				for _, node := range c.nodes[1:] {
					node.syncDuration.Store(int64(syncDuration))
					defer node.syncDuration.Store(0)
				}
				startTime := time.Now()
				for group := uint64(0); group < rangeCount*groupsPerRange; group += groupsPerRange {
					for !c.findReplica(1, group).IsLeader() && !c.findReplica(2, group).IsLeader() {
						require.Less(t, time.Since(startTime), 8*syncDuration, "the range of group %d has no leader", group)
						time.Sleep(100 * time.Millisecond)
					}
				}
			})
		})
	}
}
