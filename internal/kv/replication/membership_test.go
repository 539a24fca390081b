package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (c *testCluster) addLearner(group uint64, index int) {
	c.t.Helper()
	leader := c.waitForLeader(group)
	require.NoError(c.t, leader.AddLearner(context.Background(), leader.GetDescriptor().Generation, getNodeID(index), 0))
	c.waitUntil("the learner is initialized", func() bool { return c.findReplica(index, group) != nil })
}

func (c *testCluster) moveReplica(group uint64, sourceIndex, destinationIndex int) {
	c.t.Helper()
	c.addLearner(group, destinationIndex)
	leader := c.waitForLeader(group)
	require.NoError(c.t, leader.ReplaceVoter(context.Background(), leader.GetDescriptor().Generation, getNodeID(sourceIndex), getNodeID(destinationIndex)))
}

func TestMovedReplicaTakesRows(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		key := c.writeMirroredRow(1)
		c.writeValue(1, "value")
		removed := c.findReplica(1, 0)
		start := time.Now()
		c.moveReplica(0, 1, 3)
		c.requireConvergence()
		assert.Less(t, time.Since(start), 200*time.Millisecond)
		assert.ErrorIs(t, removed.View(func(*wire.RangeDescriptor) error { return nil }), ErrReplicaRemoved)
		c.waitUntil("the row has left the mirror", func() bool { return !hasMirroredRow(removed.host, key) })

		// The node can join again, under a new replica ID.
		c.moveReplica(0, 2, 1)
		c.requireConvergence()
		assert.Equal(t, uint64(5), c.findReplica(1, 0).replicaID)
		c.crashNode(0)
		c.requireValue(1, "value")
	})
}

func TestMembershipGrowsAndShrinks(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 5}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		for index := 3; index < 5; index++ {
			c.addLearner(0, index)
			require.NoError(t, leader.PromoteLearner(context.Background(), leader.GetDescriptor().Generation, getNodeID(index)))
		}
		c.crashNode(1)
		c.crashNode(2)
		c.writeValue(1, "three of five")
		for index := 1; index < 5; index++ {
			require.NoError(t, leader.RemoveReplica(context.Background(), leader.GetDescriptor().Generation, getNodeID(index)))
		}
		c.crashNode(0)
		c.startNode(0)
		c.requireValue(1, "three of five")
	})
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		ctx, leader := context.Background(), c.waitForLeader(0)
		assert.ErrorIs(t, leader.AddLearner(ctx, 7, getNodeID(3), 0), ErrDescriptorChanged)
		assert.ErrorContains(t, leader.AddLearner(ctx, 0, getNodeID(1), 0), "twice")
		assert.ErrorContains(t, leader.PromoteLearner(ctx, 0, getNodeID(1)), "has no LEARNER")
		assert.ErrorContains(t, leader.RemoveReplica(ctx, 0, getNodeID(0)), "transfer the leadership")
		assert.ErrorIs(t, c.findReplica(1, 0).AddLearner(ctx, 0, getNodeID(3), 0), ErrNotLeader)
		c.crashNode(2)
		time.Sleep(2 * time.Second)
		assert.ErrorContains(t, leader.RemoveReplica(ctx, 0, getNodeID(1)), "no live quorum")
		assert.Zero(t, leader.GetDescriptor().Generation)
	})
}

func TestNewLeaderLeavesJointConsensus(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.addLearner(0, 3)
		c.requireConvergence()
		leader := c.waitForLeader(0)
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == "node0" && method.ID == methodLogMessage.ID
		})
		ctx, cancel := newRequestContext()
		defer cancel()
		require.Error(t, leader.ReplaceVoter(ctx, leader.GetDescriptor().Generation, getNodeID(1), getNodeID(3)))
		// Node 1 is elected, commits the change, and demotes itself.
		c.crashNode(0)
		c.waitUntil("the joint consensus has ended", func() bool {
			leader = c.findLeader(0)
			return leader != nil && leader.GetDescriptor().FindReplica(getNodeID(1)).Role == roleLearner
		})
		c.writeValue(1, "value")
	})
}

func TestReplicaThatMissedItsRemovalIsDestroyed(t *testing.T) {
	faults := map[string]struct {
		inject func(*testCluster)
		wait   time.Duration
	}{
		"isolated": {inject: func(c *testCluster) { c.isolateNode(1) }},
		"idle": {wait: idleProbeInterval, inject: func(c *testCluster) {
			c.dropMessages(func(_, destination string, method rpc.Method) bool {
				return destination == "node1" && method != methodHeartbeat
			})
		}},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
				c.writeValue(1, "value")
				time.Sleep(time.Second)
				fault.inject(c)
				c.moveReplica(0, 1, 3)
				time.Sleep(5 * time.Second)
				require.NotNil(t, c.findReplica(1, 0))
				c.healNetwork()
				time.Sleep(fault.wait)
				c.requireConvergence()
			})
		})
	}
}

func TestObservedDescriptorRemovesReplica(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.isolateNode(1)
		stale := c.waitForLeader(0).GetDescriptor()
		c.moveReplica(0, 1, 3)
		c.getProcess(3).ObserveDescriptor(stale)
		c.getProcess(1).ObserveDescriptor(c.waitForLeader(0).GetDescriptor())
		c.requireConvergence()
	})
}

func TestNodeRejoinsBeforeItLearnsOfRemoval(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.isolateNode(1)
		c.moveReplica(0, 1, 3)
		leader := c.waitForLeader(0)
		require.NoError(t, leader.AddLearner(context.Background(), leader.GetDescriptor().Generation, getNodeID(1), 0))
		c.getProcess(1).ObserveDescriptor(leader.GetDescriptor())
		c.healNetwork()
		c.requireConvergence()
	})
}

func TestSplitDiscardsRightHalfThatWasRemoved(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.writeMirroredRow(splitGroup)
		resume := freezeReplica(c.findReplica(1, 0))
		c.splitRange(splitGroup)
		c.moveReplica(splitGroup, 1, 3)
		right := c.waitForLeader(splitGroup)
		require.NoError(t, right.AddLearner(context.Background(), right.GetDescriptor().Generation, getNodeID(1), 0))
		time.Sleep(time.Second)
		resume()
		c.requireConvergence()
	})
}

// The node of the removed member still answers heartbeats, so the deposed leader counts a live majority.
func TestDeposedLeaderYieldsToAMemberThatItDoesNotKnow(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "old")
		c.requireConvergence()
		// Like a paused process, node 0 misses the election without seeing its peers fail.
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == c.nodes[0].name && method != methodHeartbeat
		})
		deposed, successor := c.findReplica(0, 1), c.findReplica(1, 1)
		request := deposed.newMessage(wire.RaftMessage_RAFT, successor.replicaID)
		request.Type, request.Term = int32(raftpb.MsgTimeoutNow), deposed.GetStatus().Term
		deposed.host.sendMessage(request)
		require.Same(t, successor, c.waitForLeader(1, 0))
		require.NoError(t, successor.AddLearner(t.Context(), successor.GetDescriptor().Generation, getNodeID(3), 0))
		c.waitUntil("the learner is initialized", func() bool { return c.findReplica(3, 1) != nil })
		require.NoError(t, successor.ReplaceVoter(t.Context(), successor.GetDescriptor().Generation, getNodeID(2), getNodeID(3)))
		time.Sleep(time.Minute)
		c.crashNode(1)
		c.healNetwork()
		c.waitForLeader(1, 0)
		c.writeValue(1, "new")
	})
}
