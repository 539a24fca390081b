package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

// withholdCommitIndex reports whether to drop message, because it only announces
// the commit of entries that are not urgent. The next append or the next tick
// carries that index. Such messages would be a third of all, and would precede the
// reply to the proposer.
//
// Raft also probes with empty appends. A commit index is withheld only once, so
// the repetition of a probe is sent.
func (l *leaderState) withholdCommitIndex(message *raftpb.Message, isLeaderReady bool) bool {
	if message.GetType() != raftpb.MsgApp {
		return false
	}
	member := l.getMember(message.GetTo())
	previousIndex := member.offeredCommitIndex
	member.offeredCommitIndex = message.GetCommit()
	isWithheld := len(message.Entries) == 0 && isLeaderReady && l.urgentIndex <= previousIndex && previousIndex < message.GetCommit()
	l.hasWithheldCommit = l.hasWithheldCommit || isWithheld
	return isWithheld
}
