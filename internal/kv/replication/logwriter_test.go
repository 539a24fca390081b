package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/rpc"
)

// stallDisk blocks the syncs of a node until the result is called.
func (c *testCluster) stallDisk(index int) (resume func()) {
	stallEnd := make(chan struct{})
	c.nodes[index].stallEnd.Store(&stallEnd)
	return func() { close(stallEnd) }
}

func getMatchIndex(leader *Replica, index int) uint64 {
	for _, member := range leader.GetStatus().Members {
		if member.Replica.NodeId == getNodeID(index) {
			return member.MatchIndex
		}
	}
	return 0
}

// requireAcknowledgementAfterSync checks that node index, whose disk is stalled,
// acknowledges nothing of the range of group before resume.
func requireAcknowledgementAfterSync(t *testing.T, c *testCluster, group uint64, index int, resume func()) {
	leader := c.waitForLeader(group)
	time.Sleep(time.Second)
	assert.NotNil(t, c.findReplica(index, group))
	assert.Zero(t, getMatchIndex(leader, index))
	resume()
	c.waitUntil("the replica has acknowledged", func() bool { return getMatchIndex(leader, index) > 0 })
}

func TestAppendIsAcknowledgedAfterSync(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		defer c.stallDisk(1)()
		_, err := swapValue(c.waitForLeader(0), 1, "value")
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestVoteIsGrantedAfterSync(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.crashNode(0)
		resume := c.stallDisk(2)
		time.Sleep(3 * time.Second)
		assert.False(t, c.findReplica(1, 0).IsLeader())
		resume()
		c.writeValue(1, "value")
	})
}

func TestSnapshotIsAcknowledgedAfterSync(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.dropMessages(func(_, _ string, method rpc.Method) bool { return method == methodOfferSnapshot })
		leader := c.waitForLeader(0)
		require.NoError(t, leader.AddLearner(context.Background(), 0, getNodeID(3), 0))
		time.Sleep(time.Second)
		resume := c.stallDisk(3)
		// The leader's own offer is lost, so the test makes one.
		c.healNetwork()
		require.NoError(t, leader.host.raftSnapshotSender.sendSnapshot(context.Background(), leader, leader.leader, 4))
		requireAcknowledgementAfterSync(t, c, 0, 3, resume)
	})
}

func TestSplitIsAcknowledgedAfterSync(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		left := c.findReplica(2, 0)
		resumeLeft := freezeReplica(left)
		c.splitRange(splitGroup)
		time.Sleep(time.Second)
		// Node 2 appends the split durably, but learns only afterwards that it is committed.
		synctest.Wait()
		left.mailbox.mutex.Lock()
		for _, message := range left.mailbox.inbox.messages {
			message.Commit = 0
		}
		left.mailbox.mutex.Unlock()
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == "node2" && method != methodHeartbeat
		})
		resumeLeft()
		time.Sleep(10 * time.Millisecond)
		require.Same(t, left, c.findReplica(2, splitGroup))
		resume := c.stallDisk(2)
		commit := newAppendFromLeader()
		commit.ToNodeId, commit.ToReplicaId, commit.Type, commit.Entries = getNodeID(2), 3, int32(raftpb.MsgHeartbeat), nil
		commit.Commit = left.GetStatus().CommitIndex + 1
		left.host.receiveMessage(commit)
		requireAcknowledgementAfterSync(t, c, splitGroup, 2, resume)
	})
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		stalled := c.waitForLeader(0)
		defer c.stallDisk(0)()
		start := time.Now()
		_, err := swapValue(stalled, 1, "value")
		require.Error(t, err)
		c.waitForLeader(0, 0)
		assert.Less(t, time.Since(start), liveness.Duration)
		c.requireValue(1, "value")
		assert.Error(t, c.waitForLeader(0, 0).TransferLeadership(t.Context(), getNodeID(0)))
	})
}

func TestStallOfEveryDiskMovesNoLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		route := leader.GetRoute()
		for index := range c.nodes {
			time.AfterFunc(requestTimeout*2/3, c.stallDisk(index))
		}
		_, err := swapValue(leader, 1, "value")
		require.NoError(t, err)
		time.Sleep(time.Minute)
		assert.Equal(t, route.Term, c.waitForLeader(0).GetRoute().Term)
	})
}

func TestNodeWithStalledDiskStopsItsHeartbeats(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		defer c.stallDisk(1)()
		_, err := swapValue(c.waitForLeader(0), 1, "value")
		require.NoError(t, err)
		stalled := c.getProcess(0).getPeer(getNodeID(1))
		time.Sleep(diskStallTimeout / 2)
		assert.True(t, stalled.state.Load().IsLive())
		time.Sleep(diskStallTimeout/2 + 2*liveness.Duration)
		assert.False(t, stalled.state.Load().IsLive())
	})
}
