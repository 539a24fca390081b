package replication

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func newAppendFromLeader() *wire.RaftMessage {
	return &wire.RaftMessage{
		RangeId: 1, FromNodeId: getNodeID(0), ToNodeId: getNodeID(1), FromReplicaId: 1, ToReplicaId: 2,
		Type: int32(raftpb.MsgApp), Term: initialTerm + 1, Index: initialIndex + 1, LogTerm: initialTerm + 1,
		Entries: []*wire.RaftEntry{{Term: initialTerm + 1}},
	}
}

func TestInvalidMessagesAreIgnored(t *testing.T) {
	edits := map[string]func(*wire.RaftMessage){
		"another node ID":  func(message *wire.RaftMessage) { message.ToNodeId = 99 },
		"replica ID 0":     func(message *wire.RaftMessage) { message.FromReplicaId = 0 },
		"local type":       func(message *wire.RaftMessage) { message.Type = int32(raftpb.MsgStorageApplyResp) },
		"term 0":           func(message *wire.RaftMessage) { message.Term = 0 },
		"malformed entry":  func(message *wire.RaftMessage) { message.Entries[0].Data = []byte{100} },
		"removal of range": func(message *wire.RaftMessage) { message.Kind = wire.RaftMessage_REMOVAL },
	}
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.requireConvergence()
		follower := c.findReplica(1, 0)
		for name, edit := range edits {
			message := newAppendFromLeader()
			edit(message)
			follower.host.receiveMessage(message)
			synctest.Wait()
			assert.Equal(t, uint64(initialIndex+1), follower.log.GetLastIndex(), name)
		}
		follower.host.receiveMessage(newAppendFromLeader())
		synctest.Wait()
		assert.Equal(t, uint64(initialIndex+2), follower.log.GetLastIndex(), "the unedited message is valid")

		_, _, err := follower.host.raftSnapshotReceiver.handleSnapshotOffer(t.Context(), &wire.RaftSnapshotOffer{}, nil)
		assert.ErrorContains(t, err, "range_id")
	})
}

func TestTombstoneRefusesOldReplicaAfterRestart(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
		c.moveReplica(0, 1, 3)
		c.requireConvergence()
		require.NoError(t, c.getProcess(1).config.Engine.Sync())
		c.crashNode(1)
		c.startNode(1, buildDescriptors(1)...)
		c.getProcess(1).receiveMessage(newAppendFromLeader())
		assert.Empty(t, c.getProcess(1).replicas.listAll())
	})
}
