package replication

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// trimRepeatedProbe removes the entries from an append that repeats the previous probe of its member.
//
// Raft probes a member at the start of a term and after a lost append. It repeats the probe, with up to maxAppendBytes,
// at each heartbeat response. Heartbeats bypass the queue of the appends, so on a slow link the copies would be queued
// faster than they are sent. An empty append tests the same index, and the entries follow its acknowledgement.
func (l *leaderState) trimRepeatedProbe(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp || len(message.Entries) == 0 {
		return
	}
	if sent := l.getMember(message.GetTo()).sentAppends; len(sent) == 0 || sent[len(sent)-1].firstIndex != message.Entries[0].GetIndex() {
		return
	}
	l.visitMembers(func(member *wire.ReplicaDescriptor, _ *memberState, progress tracker.Progress) {
		if member.ReplicaId == message.GetTo() && progress.State == tracker.StateProbe {
			message.Entries = nil
		}
	})
}
