package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// loseAcknowledgedWrite commits a write on nodes 0 and 1, stops both, and gives node 0 a disk from before the write.
func loseAcknowledgedWrite(c *testCluster) {
	c.writeValue(1, "old")
	c.requireConvergence()
	c.crashNode(2)
	backup := c.nodes[0].disk.CrashClone(vfs.CrashCloneCfg{})
	c.writeValue(1, "new")
	time.Sleep(time.Second)
	c.crashNode(0)
	c.crashNode(1)
	c.nodes[0].disk = backup
	c.expectsFailure.Store(true)
}

func (c *testCluster) requireStaleDisk(index int) {
	c.t.Helper()
	process := c.getProcess(index)
	c.waitUntil("the host has stopped", func() bool { return process.failure.Load() != nil })
	require.ErrorIs(c.t, *process.failure.Load(), ErrStaleDisk)
}

func TestRestoredDiskIsDetectedByRestartedPeer(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		loseAcknowledgedWrite(c)
		for index := range c.nodes {
			c.startNode(index)
		}
		c.requireStaleDisk(0)
		assert.False(t, isClosed(c.getProcess(0).DiskConfirmed()))
		c.requireValue(1, "new")
	})
}

func TestRestoredDiskIsDetectedAfterItsCounterAdvanced(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		loseAcknowledgedWrite(c)
		for range 10 {
			c.startNode(0)
			c.crashNode(0)
		}
		c.startNode(0)
		time.Sleep(2 * confirmationTimeout)
		c.startNode(1)
		c.requireStaleDisk(0)
	})
}

func TestCounterSurvivesRemovalOfLastReplica(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.moveReplica(0, 1, 3)
		c.requireConvergence()
		require.NoError(t, c.getProcess(1).config.Engine.Sync())
		c.crashNode(1)
		c.startNode(1)
		c.moveReplica(0, 3, 1)
		assert.Nil(t, c.getProcess(1).failure.Load())
	})
}

func TestCopiedDiskWaitsForAllPeers(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		loseAcknowledgedWrite(c)
		c.nodes[0].requiresAllPeers = true
		c.startNode(0)
		c.startNode(2)
		time.Sleep(time.Minute)
		assert.Nil(t, c.findLeader(1))
		c.startNode(1)
		c.requireStaleDisk(0)
		c.requireValue(1, "new")
	})
}

// loseLastWrite is loseAcknowledgedWrite, except that node 1 crashes before it stores a counter that node 0 lacks.
func loseLastWrite(c *testCluster) {
	c.writeValue(1, "old")
	c.requireConvergence()
	c.crashNode(2)
	backup := c.nodes[0].disk.CrashClone(vfs.CrashCloneCfg{})
	c.writeValue(1, "new")
	c.crashNode(0)
	c.crashNode(1)
	c.nodes[0].disk = backup
}

func TestWriteThatNoCounterCoversSurvivesARestore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		loseLastWrite(c)
		for index := range c.nodes {
			c.startNode(index)
		}
		c.requireValue(1, "new")
		c.requireConvergence()
	})
}

// restartWithoutRaftMessagesOfNodeOne lets node 1 report its longer log, but win no election.
func restartWithoutRaftMessagesOfNodeOne(c *testCluster) {
	c.dropMessages(func(source, _ string, method rpc.Method) bool {
		return source == c.nodes[1].name && (method == methodControlMessage || method.ID == methodLogMessage.ID)
	})
	for index := range c.nodes {
		c.startNode(index)
	}
}

func TestCopiedDiskKeepsItsLogFloorUntilItIsReached(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		loseLastWrite(c)
		c.nodes[0].requiresAllPeers = true
		restartWithoutRaftMessagesOfNodeOne(c)
		c.waitUntil("node 0 runs", c.getProcess(0).isRunning)
		c.crashNode(1)
		time.Sleep(time.Minute)
		require.Nil(t, c.findLeader(1))
		require.False(t, isClosed(c.getProcess(0).LogsCaughtUp()))

		c.healNetwork()
		c.startNode(1)
		c.requireValue(1, "new")
		c.waitUntil("node 0 has caught up", func() bool { return isClosed(c.getProcess(0).LogsCaughtUp()) })
	})
}

func TestLogFloorOfAnOriginalDiskDoesNotBlockAMajority(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		// The disks are those of a power loss before node 0 synced an entry that it had sent.
		loseLastWrite(c)
		restartWithoutRaftMessagesOfNodeOne(c)
		c.writeValue(1, "newer")
		c.healNetwork()
		c.requireConvergence()
	})
}

func TestCopiedDiskKeepsTheLogFloorOfAReplicaThatItPredates(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const rangeID = 99
		loseLastWrite(c)
		c.nodes[0].requiresAllPeers = true
		c.startNode(0)
		host := c.getProcess(0).Host
		host.logFloors.raiseFloors([]*wire.ReplicaPosition{{NodeId: getNodeID(1), Range: &wire.RangeDescriptor{RangeId: rangeID}, LastTerm: 2, LastIndex: 3}})
		c.startNode(1)
		c.startNode(2)
		c.waitUntil("node 0 has caught up", func() bool { return isClosed(host.LogsCaughtUp()) })

		replica := host.replicas.findOrCreate(host, rangeID, 1)
		replica.mutex.Lock()
		defer replica.mutex.Unlock()
		assert.True(t, replica.isExcludedByFloor(&wire.RaftMessage{Type: int32(raftpb.MsgVote), LogTerm: 2, Index: 2}))
		assert.False(t, replica.isExcludedByFloor(&wire.RaftMessage{Type: int32(raftpb.MsgVote), LogTerm: 2, Index: 3}))
	})
}
