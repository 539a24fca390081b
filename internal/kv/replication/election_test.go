package replication

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestFirstReplicaLeadsNewRange(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 9}, func(t *testing.T, c *testCluster) {
		for i := range 9 {
			assert.Equal(t, i%3, getNodeIndex(c.waitForLeader(uint64(i)*groupsPerRange)))
		}
	})
}

// The durations in these tests are simulated, so they depend only on the protocol's timeouts.
func TestFailoverTakesOneElection(t *testing.T) {
	faults := map[string]func(*testCluster){
		"kill":      func(c *testCluster) { c.crashNode(0) },
		"restart":   func(c *testCluster) { c.crashNode(0); c.startNode(0) },
		"isolation": func(c *testCluster) { c.isolateNode(0) },
		"outbound partition": func(c *testCluster) {
			c.dropMessages(func(source, _ string, _ rpc.Method) bool { return source == "node0" })
		},
		"inbound partition": func(c *testCluster) {
			c.dropMessages(func(_, destination string, _ rpc.Method) bool { return destination == "node0" })
		},
		"blocked inbound connections": func(c *testCluster) {
			c.network.Block("node1", "node0")
			c.network.Block("node2", "node0")
		},
	}
	for name, injectFault := range faults {
		for phase := time.Duration(0); phase < liveness.HeartbeatInterval; phase += liveness.TickInterval {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				runCluster(t, clusterOptions{rangeCount: failoverRangeCount}, func(t *testing.T, c *testCluster) {
					c.writeValue(0, "before")
					time.Sleep(3*time.Second + phase)
					injectFault(c)
					duration := measureFailover(t, c)
					t.Logf("failover took %v", duration)
					assert.LessOrEqual(t, duration, 900*time.Millisecond)
					c.requireValue(0, "before")
				})
			})
		}
	}
}

func TestFailoverIsPromptIfEverySurvivorAvoidsLeadership(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: failoverRangeCount}, func(t *testing.T, c *testCluster) {
		for index := 1; index <= 2; index++ {
			c.getProcess(index).isDrained.Store(true)
			time.Sleep(3 * time.Second)
		}
		require.Same(t, c.findReplica(0, 0), c.waitForLeader(0))
		c.isolateNode(0)
		start := time.Now()
		for i := range uint64(failoverRangeCount) {
			c.waitForLeader(i*groupsPerRange, 0)
		}
		assert.LessOrEqual(t, time.Since(start), 900*time.Millisecond)
	})
}

const failoverRangeCount = 30

// measureFailover waits until each range of node 0 has had exactly one election, and each other range none.
func measureFailover(t *testing.T, c *testCluster) time.Duration {
	start := time.Now()
	for i := range uint64(failoverRangeCount) {
		expectedTerm := uint64(initialTerm + 1)
		if i%3 == 0 {
			expectedTerm++
		}
		var leader *Replica
		c.waitUntil("the range has a leader", func() bool {
			leader = c.findLeader(i * groupsPerRange)
			return leader != nil && leader.GetStatus().Term >= expectedTerm
		})
		assert.Equal(t, expectedTerm, leader.GetStatus().Term, "range %d", i)
	}
	return time.Since(start)
}

func TestVoterWithLongerLogWinsDespiteOrder(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == "node1" && method.ID == methodLogMessage.ID
		})
		c.writeValue(1, "only on nodes 0 and 2")
		c.crashNode(0)
		c.healNetwork()
		start := time.Now()
		assert.Equal(t, 2, getNodeIndex(c.waitForLeader(0)))
		assert.LessOrEqual(t, time.Since(start), 1300*time.Millisecond)
		c.requireValue(1, "only on nodes 0 and 2")
	})
}

func TestIsolatedLeaderFailsPendingProposal(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		c.isolateNode(0)
		_, err := swapValue(leader, 1, "uncommitted")
		assert.ErrorIs(t, err, ErrUnknownOutcome)
		c.requireValue(1, "")
		c.healNetwork()
		c.requireConvergence()
	})
}

func TestPartitionedFollowerDoesNotDisruptLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.network.Partition([]string{"node0"}, []string{"node1"})
		time.Sleep(20 * time.Second)
		c.healNetwork()
		time.Sleep(5 * time.Second)
		leader := c.waitForLeader(0)
		assert.Equal(t, uint64(initialTerm+1), leader.GetStatus().Term)
		assert.Equal(t, getNodeID(0), c.findReplica(1, 0).GetRoute().LeaderNodeId)
	})
}

func TestRangeRecoversWhenLeaderStepsDownUnheard(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		time.Sleep(time.Second)
		c.dropMessages(func(_, _ string, method rpc.Method) bool { return method != methodHeartbeat })
		leader.mutex.Lock()
		leader.stepDown()
		leader.mutex.Unlock()
		time.Sleep(5 * time.Second)
		require.Nil(t, c.findLeader(0))
		c.healNetwork()
		c.writeValue(1, "after")
	})
}

func TestTransferFailsNoProposalAmbiguously(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		var proposers sync.WaitGroup
		for range 8 {
			proposers.Go(func() {
				var err error
				for err == nil {
					_, err = swapValue(leader, 1, "value")
				}
				assert.ErrorIs(t, err, ErrNotLeader)
			})
		}
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		require.NoError(t, leader.TransferLeadership(context.Background(), getNodeID(2)))
		assert.Equal(t, 2, getNodeIndex(c.waitForLeader(0)))
		assert.Less(t, time.Since(start), 20*time.Millisecond)
		proposers.Wait()
		assert.ErrorIs(t, leader.TransferLeadership(context.Background(), getNodeID(1)), ErrNotLeader)
		assert.ErrorContains(t, c.waitForLeader(0).TransferLeadership(context.Background(), 99), "not a live voter")
	})
}

func TestNodeWithSkewedClockDoesNotLead(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 3}, func(t *testing.T, c *testCluster) {
		c.getProcess(0).clock.wallOffset.Store(int64(time.Hour))
		leader := c.waitForLeader(0, 0)
		time.Sleep(time.Second)
		assert.Error(t, leader.TransferLeadership(context.Background(), getNodeID(0)))
		assert.Equal(t, 1, getNodeIndex(c.waitForLeader(groupsPerRange)))
		assert.Equal(t, 2, getNodeIndex(c.waitForLeader(2*groupsPerRange)))
	})
}
