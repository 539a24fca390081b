package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

const splitGroup = 500

func (c *testCluster) splitRange(group uint64) {
	c.t.Helper()
	require.NoError(c.t, c.waitForLeader(group).Split(context.Background(), group))
}

func TestSplitGivesRightHalfLeaderAtOnce(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		pageCount := c.countSnapshotPages()
		c.writeValue(1, "left")
		c.writeValue(splitGroup, "right")
		c.writeMirroredRow(splitGroup)
		left := c.waitForLeader(0)
		c.splitRange(splitGroup)
		start := time.Now()
		assert.Equal(t, 0, getNodeIndex(c.waitForLeader(splitGroup)))
		assert.Less(t, time.Since(start), 20*time.Millisecond)

		_, err := swapValue(left, splitGroup, "misrouted")
		assert.ErrorIs(t, err, errWrongRange)
		assert.ErrorContains(t, left.Split(context.Background(), splitGroup), "is outside")
		assert.ErrorContains(t, left.Split(context.Background(), 0), "is outside")
		c.requireValue(1, "left")
		c.requireValue(splitGroup, "right")
		c.requireConvergence()
		assert.Zero(t, pageCount.Load())
	})
}

func TestSplitPreservesVoteOfRightHalf(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		pageCount := c.countSnapshotPages()
		resume := freezeReplica(c.findReplica(2, 0))
		c.splitRange(splitGroup)
		c.writeValue(splitGroup, "before node 2 splits")
		time.Sleep(time.Second)
		right, _ := c.getProcess(2).replicas.find(c.waitForLeader(splitGroup).rangeID, 0)
		require.Nil(t, right.GetDescriptor())
		resume()
		c.requireConvergence()
		assert.Zero(t, pageCount.Load())

		c.crashNode(2)
		c.isolateNode(2)
		c.startNode(2)
		right = c.findReplica(2, splitGroup)
		assert.Equal(t, uint64(initialTerm+1), right.hardState.Term)
		assert.Equal(t, uint64(1), right.hardState.Vote)
	})
}

func TestFollowerMissesSplitThroughSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		deleted := c.writeMirroredRow(splitGroup)
		c.requireConvergence()
		c.crashNode(2)
		c.splitRange(splitGroup)
		c.splitRange(2 * splitGroup)
		c.deleteMirroredRow(splitGroup, deleted)
		c.writeMirroredRow(2 * splitGroup)
		c.writePages()
		c.startNode(2)
		c.requireConvergence()
		assert.Len(t, c.getProcess(2).ListReplicas(), 3)
		c.waitUntil("the deleted row has left the mirror", func() bool { return !hasMirroredRow(c.getProcess(2).Host, deleted) })
	})
}

func TestUninitializedReplicaCompletesQuorum(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		c.splitRange(splitGroup)
		c.writeValue(splitGroup, "on nodes 0 and 1")
		c.writePages()
		c.crashNode(0)
		c.startNode(2)
		c.requireValue(splitGroup, "on nodes 0 and 1")
	})
}

func TestLeaseIsSuspendedDuringSplit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == "node0" && method.ID == methodLogMessage.ID
		})
		ctx, cancel := newRequestContext()
		defer cancel()
		require.ErrorIs(t, leader.Split(ctx, splitGroup), context.DeadlineExceeded)
		assert.Nil(t, c.findLeader(0))
		assert.ErrorIs(t, leader.Split(context.Background(), 2*splitGroup), ErrDescriptorChanged)
		c.healNetwork()
		c.requireConvergence()
	})
}
