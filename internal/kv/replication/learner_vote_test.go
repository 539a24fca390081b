package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The leader on node 0 fails while node 3 replaces node 1. The member with the
// longest log is then a learner in its own descriptor, and the others need its vote.
func TestLearnerWithLongestLogBlocksNoElection(t *testing.T) {
	type logState struct{ entryCount, committedCount uint64 }
	for name, test := range map[string]struct {
		// The leader's log has changeCount membership changes, and then an empty entry.
		changeCount int
		// logStates describes nodes 1 to 3.
		logStates []logState
	}{
		"only the demoted voter has left the joint consensus": {2, []logState{{3, 2}, {2, 1}, {2, 1}}},
		"only the promoted learner has not entered it":        {1, []logState{{1, 1}, {1, 1}, {2, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{nodeCount: 4}, func(t *testing.T, c *testCluster) {
				c.writeValue(1, "old")
				c.addLearner(1, 3)
				c.requireConvergence()
				leader := c.findReplica(0, 1)
				freezeReplica(leader)
				status, current := leader.GetStatus(), leader.GetDescriptor()

				var entries []*wire.RaftEntry
				for _, roles := range [][2]wire.ReplicaDescriptor_Role{{roleOutgoing, roleIncoming}, {roleLearner, roleVoter}}[:test.changeCount] {
					next := cloneForChange(current)
					next.FindReplica(getNodeID(1)).Role, next.FindReplica(getNodeID(3)).Role = roles[0], roles[1]
					change, err := newMembershipProposal(t.Context(), current, next)
					require.NoError(t, err)
					change.entry.Term = &status.Term
					entries, current = append(entries, raftlog.ConvertToWire(change.entry)), next
				}
				entries = append(entries, raftlog.ConvertToWire(&raftpb.Entry{Term: &status.Term}))
				for index, state := range test.logStates {
					follower := c.findReplica(index+1, 1)
					message := leader.newMessage(wire.RaftMessage_RAFT, follower.replicaID)
					message.Type, message.Term, message.LogTerm = int32(raftpb.MsgApp), status.Term, status.Term
					message.Index, message.Commit, message.Entries = status.CommitIndex, status.CommitIndex+state.committedCount, entries[:state.entryCount]
					require.True(t, leader.host.sendMessage(message))
					c.waitUntil("the follower has the entries", func() bool {
						return follower.GetPosition().LastIndex == message.Index+state.entryCount && follower.GetStatus().AppliedIndex == message.Commit
					})
				}

				c.crashNode(0)
				c.waitForLeader(1, 0)
				c.requireValue(1, "old")
				c.writeValue(1, "new")
			})
		})
	}
}
