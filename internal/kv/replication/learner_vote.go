package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// attachAppliedEntry adds the last applied entry to a vote request, and to a learner's rejection of one.
//
// A membership change takes effect when it is applied, so members with different
// commit indexes can disagree on who votes. A replica that is a learner in its own
// descriptor never campaigns, yet rejects a candidate with a shorter log. If that
// candidate needs its vote, no leader is elected until both have applied the change.
func (r *Replica) attachAppliedEntry(message *wire.RaftMessage) {
	messageType := getMessageType(message)
	isRejection := message.Reject && (messageType == raftpb.MsgVoteResp || messageType == raftpb.MsgPreVoteResp)
	if messageType == raftpb.MsgVote || messageType == raftpb.MsgPreVote || isRejection && r.isLearner() {
		if term, err := r.log.Term(r.applier.index); err == nil {
			message.AppliedIndex, message.AppliedTerm = r.applier.index, term
		}
	}
}

// commitAppliedEntry commits the entry of attachAppliedEntry, if the log has it.
// A voter ignores that of a request, which would interrupt its own campaign.
func (r *Replica) commitAppliedEntry(message *wire.RaftMessage) error {
	if message.AppliedIndex <= r.raftStatus.GetCommit() || !message.Reject && !r.isLearner() {
		return nil
	}
	// r.log must include the appends that Raft has accepted in this round.
	if err := r.drainReady(); err != nil || r.isShutDown || r.leader != nil || r.follower.isBound() {
		return err
	}
	if term, err := r.log.Term(message.AppliedIndex); err == nil && term == message.AppliedTerm {
		// A heartbeat without a sender keeps the term and the vote, and names no leader. Its response is dropped.
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(r.raftStatus.GetTerm()), Commit: &message.AppliedIndex})
	}
	return nil
}

func (r *Replica) isLearner() bool {
	return findMember(r.GetDescriptor(), r.replicaID).GetRole() == roleLearner
}
