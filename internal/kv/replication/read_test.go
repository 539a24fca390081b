package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestLeaseReadNeedsNoMessage(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "value")
		c.dropMessages(func(_, _ string, method rpc.Method) bool { return method != methodHeartbeat })
		time.Sleep(10 * time.Second)
		value, err := readValue(c.findReplica(0, 1), 1)
		require.NoError(t, err)
		assert.Equal(t, "value", value)
	})
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "old")
		paused := c.waitForLeader(1)
		resume := freezeReplica(paused)
		c.isolateNode(0)
		_, err := swapValue(c.waitForLeader(1, 0), 1, "new")
		require.NoError(t, err)
		// Liveness resumes with a new grant ID, which must not revive the lease.
		c.healNetwork()
		time.Sleep(2 * time.Second)
		require.True(t, paused.IsLeader())
		time.AfterFunc(time.Second, resume)
		_, err = readValue(paused, 1)
		assert.ErrorIs(t, err, ErrNotLeader)
	})
}

func TestNewLeaderReadsOnlyAfterCommitInItsTerm(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.dropMessages(func(_, _ string, method rpc.Method) bool { return method.ID == methodLogMessage.ID })
		c.crashNode(0)
		leader := c.findReplica(1, 0)
		c.waitUntil("node 1 leads", leader.IsLeader)
		time.Sleep(time.Second)
		_, err := readValue(leader, 1)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLeaseIsCheckedAfterView(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		c.isolateNode(0)
		err := leader.Read(context.Background(), func(*wire.RangeDescriptor) error {
			c.getProcess(0).clock.monotonicOffset.Add(int64(liveness.Duration))
			return nil
		})
		assert.ErrorIs(t, err, ErrNotLeader)
	})
}

func TestReadWithoutLeaseUsesReadIndex(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "value")
		leader := c.waitForLeader(0)
		c.getProcess(0).clock.monotonicOffset.Add(int64(liveness.Duration))
		require.Nil(t, c.findLeader(0))
		value, err := readValue(leader, 1)
		require.NoError(t, err)
		assert.Equal(t, "value", value)
	})
}

// requireNoSecondLeader fails if another node is elected while node 0 holds a lease on group 0.
func requireNoSecondLeader(t *testing.T, c *testCluster, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Millisecond) {
		synctest.Wait()
		require.False(t, c.findLeader(0, 1, 2) != nil && (c.findReplica(1, 0).IsLeader() || c.findReplica(2, 0).IsLeader()))
	}
}

func TestRestartedFollowerWithholdsVotes(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		// The lease of node 0 depends on node 2 alone, and node 1 seeks votes.
		c.network.Partition([]string{"node0"}, []string{"node1"})
		time.Sleep(3*time.Second + 10*time.Millisecond)
		c.crashNode(2)
		c.dropMessages(func(source, destination string, method rpc.Method) bool {
			return source == "node2" && destination == "node0" || source == "node0" && method != methodHeartbeat
		})
		c.startNode(2)
		c.waitUntil("node 2 runs", c.getProcess(2).isRunning)
		candidate := c.findReplica(1, 0)
		candidate.mutex.Lock()
		require.NoError(t, candidate.raft.Campaign())
		candidate.mutex.Unlock()
		candidate.scheduleRound()
		require.NotNil(t, c.findLeader(0, 1, 2))
		requireNoSecondLeader(t, c, 3*time.Second)
	})
}

func TestLeaseEndsBeforeElectionDespiteDrift(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.crashNode(0)
		c.nodes[0].clockRate = 0.92
		c.startNode(0)
		time.Sleep(2 * time.Second)
		require.NoError(t, c.waitForLeader(0).TransferLeadership(context.Background(), getNodeID(0)))
		time.Sleep(time.Second)
		c.isolateNode(0)
		requireNoSecondLeader(t, c, 3*time.Second)
	})
}

func TestTransferEndsLeaseForTerm(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		time.Sleep(time.Second)
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == "node0" && method != methodHeartbeat
		})
		require.NoError(t, leader.beginTransfer(getNodeID(1)))
		requireNoSecondLeader(t, c, time.Second)
		assert.Equal(t, 1, getNodeIndex(c.waitForLeader(0)))
	})
}

func TestFailedTransferRestoresLeaseInNewTerm(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		time.Sleep(time.Second)
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == "node1" && method.ID == methodLogMessage.ID
		})
		require.Error(t, leader.TransferLeadership(context.Background(), getNodeID(1)))
		assert.Greater(t, c.waitForLeader(0).GetStatus().Term, uint64(initialTerm+1))
	})
}
