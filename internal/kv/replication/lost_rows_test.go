package replication

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// loseTables crashes the nodes at indexes, and removes all their tables.
func (c *testCluster) loseTables(indexes ...int) {
	for _, index := range indexes {
		require.NoError(c.t, c.getProcess(index).config.Engine.Flush())
		c.crashNode(index)
		disk := c.nodes[index].disk
		names, err := disk.List("/engine")
		require.NoError(c.t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				require.NoError(c.t, disk.Remove("/engine/"+name))
			}
		}
		config := engine.Config{FS: disk, Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)}
		require.NoError(c.t, engine.Repair(config, nil))
	}
}

// writeLargeValue makes the table of group larger than its parity.
func (c *testCluster) writeLargeValue(group uint64) string {
	value := make([]byte, 30_000)
	for index := range value {
		value[index] = byte(c.random.Uint32())
	}
	c.writeValue(group, string(value))
	c.requireConvergence()
	return string(value)
}

func (c *testCluster) blockSnapshots() {
	c.dropMessages(func(_, _ string, method rpc.Method) bool { return method == methodOfferSnapshot })
}

func (c *testCluster) waitForRows(groups ...uint64) {
	c.healNetwork()
	for index, node := range c.nodes {
		c.network.ResetConnections(node.name) // A dropped offer has no timeout.
		for _, group := range groups {
			c.waitUntil("the rows are restored", func() bool { return !c.findReplica(index, group).LacksRows() })
		}
	}
	c.requireConvergence()
}

// Only the two nodes without rows have the last entry, so one of them must lead first.
func TestReplicasWithoutRowsKeepTheirLogs(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		large := c.writeLargeValue(1)
		c.isolateNode(2)
		c.writeValue(2, "acknowledged")
		c.loseTables(0, 1)
		for index := range 2 {
			c.startNode(index)
			require.True(t, c.findReplica(index, 1).LacksRows())
		}
		time.Sleep(time.Minute)
		for index := range 2 {
			_, err := readValue(c.findReplica(index, 1), 1)
			require.ErrorIs(t, err, ErrNotLeader)
			_, err = swapValue(c.findReplica(index, 1), 1, "refused")
			require.ErrorIs(t, err, ErrNotLeader)
		}
		c.waitForRows(1)
		c.requireValue(1, large)
		c.requireValue(2, "acknowledged")
	})
}

func TestOnlyReplicaWithRowsLeadsDespiteItsClock(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		large := c.writeLargeValue(1)
		c.getProcess(2).clock.wallOffset.Store(int64(time.Hour))
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			return destination == c.nodes[2].name && method != methodHeartbeat
		})
		c.writeValue(2, "acknowledged")
		c.loseTables(0, 1)
		c.startNode(0)
		c.startNode(1)
		c.waitForLeader(1, 2)
		time.Sleep(10 * time.Second)
		require.True(t, c.findReplica(2, 1).host.avoidsLeadership.Load())
		c.waitForRows(1)
		c.requireValue(1, large)
	})
}

func TestAnswerToAnEarlierTermDoesNotStopALeaderWithoutRows(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		large := c.writeLargeValue(1)
		c.isolateNode(2)
		c.loseTables(0, 1)
		c.startNode(0)
		c.startNode(1)
		leader := c.waitForLeader(1, 2)
		response := c.findReplica(2, 1).newMessage(wire.RaftMessage_RAFT, leader.replicaID)
		response.Type, response.Term = int32(raftpb.MsgAppResp), leader.GetStatus().Term
		leader.mutex.Lock()
		assert.NoError(t, leader.receiveRaftMessage(response))
		leader.mutex.Unlock()
		c.waitForRows(1)
		c.requireValue(1, large)
	})
}

func TestLostRowsOutlastRestartAndSplit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		deleted, kept := c.writeMirroredRow(1), c.writeMirroredRow(2)
		large := c.writeLargeValue(600)
		c.blockSnapshots()
		c.loseTables(2)
		c.startNode(2)
		c.crashNode(1)
		c.waitUntil("a quorum with node 2 commits", func() bool {
			_, err := swapValue(c.findReplica(0, 1), 3, "new")
			return err == nil
		})
		c.deleteMirroredRow(1, deleted)
		require.NoError(t, c.waitForLeader(1).Split(t.Context(), 500))
		c.writeValue(601, "right")
		require.Error(t, c.waitForLeader(1).TransferLeadership(t.Context(), getNodeID(2)))
		for _, member := range c.waitForLeader(1).GetStatus().Members {
			assert.True(t, member.Replica.NodeId != getNodeID(2) || member.MatchIndex == 0, "node 2 counts as caught up")
		}
		c.crashNode(2)
		c.startNode(2)
		require.True(t, c.findReplica(2, 1).LacksRows() && c.findReplica(2, 600).LacksRows())
		require.NotSame(t, c.findReplica(2, 1), c.findReplica(2, 600))

		c.startNode(1)
		c.waitForRows(1, 600)
		c.requireValue(600, large)
		c.waitUntil("the deleted row has left the mirror", func() bool { return !hasMirroredRow(c.getProcess(2).Host, deleted) })
		assert.True(t, hasMirroredRow(c.getProcess(2).Host, kept))
	})
}

func TestLostTableAffectsOnlyItsReplicas(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 3}, func(t *testing.T, c *testCluster) {
		c.writeLargeValue(groupsPerRange)
		c.loseTables(1)
		c.startNode(1)
		for index := range uint64(3) {
			assert.Equal(t, index == 1, c.findReplica(1, index*groupsPerRange).LacksRows())
		}
		c.waitForRows(groupsPerRange)
	})
}

func TestLostSpanKeepsNoRowOutsideTheReplicas(t *testing.T) {
	db, err := engine.Open(engine.Config{FS: vfs.NewMem(), Directory: "/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	var keys [][]byte
	for group := range uint64(5) {
		keys = append(keys, engine.EncodeKey(engine.TableLatest, group, nil))
		require.NoError(t, db.Set(keys[group], nil, engine.NoSync))
	}
	replicas := []*storedReplica{{descriptor: &wire.RangeDescriptor{RangeId: 1, FirstGroup: 2, LastGroup: 2}}}
	require.NoError(t, db.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return markLostSpan(db, batch, engine.Span{Start: keys[1], End: keys[4]}, replicas)
	}))
	for _, key := range keys {
		exists, err := hasKey(db, key)
		require.NoError(t, err)
		assert.Equal(t, !bytes.Equal(key, keys[1]) && !bytes.Equal(key, keys[3]), exists, "key %x", key)
	}
}

// Earlier versions could truncate their log through an entry whose batch had failed.
func TestReplicaWhoseLogBeginsAfterItsStateGetsASnapshot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		c.requireConvergence()
		follower := c.findReplica(2, 0)
		follower.mutex.Lock()
		appliedIndex, state := follower.applier.index, follower.applier.encodedState
		follower.mutex.Unlock()
		c.writeValue(1, "second")
		c.requireConvergence()

		follower.mutex.Lock()
		require.NoError(t, follower.truncateLog(follower.applier.index))
		require.NoError(t, c.getProcess(2).config.Engine.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
			return errors.Join(writeAppliedState(batch, follower.rangeID, appliedIndex, state), batch.Set(engine.EncodeKey(engine.TableLatest, 1, nil), []byte("first")))
		}))
		follower.mutex.Unlock()
		c.crashNode(2)
		c.startNode(2)
		c.waitForRows(0)
		value, err := readRegister(c.getProcess(2).config.Engine, 1)
		require.NoError(t, err)
		assert.Equal(t, "second", value)
	})
}
