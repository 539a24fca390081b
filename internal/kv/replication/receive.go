package replication

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// receiveMessage handles a validated message from another replica.
func (r *Replica) receiveMessage(message *wire.RaftMessage) error {
	descriptor := r.GetDescriptor()
	switch {
	case message.ToReplicaId > r.replicaID:
		// A range has one replica on a node, so this one was removed. The sender repeats the message.
		return r.destroy()
	case message.ToReplicaId < r.replicaID:
		return nil
	case message.Kind == wire.RaftMessage_SPACE_REFUSAL:
		if r.leader != nil {
			r.leader.receiveSpaceRefusal(message)
		}
		return nil
	case message.Kind == wire.RaftMessage_REMOVAL:
		if message.Range.GetRangeId() == r.rangeID && provesRemoval(message.Range, r.replicaID) {
			return r.destroy()
		}
		return nil
	}
	if message.Kind != wire.RaftMessage_RAFT {
		r.follower.receiveStepDown(message)
	}
	if provesRemoval(descriptor, message.FromReplicaId) {
		removal := newReply(message, wire.RaftMessage_REMOVAL)
		removal.Range = descriptor
		r.host.sendMessage(removal)
		return nil
	}
	r.rememberSender(message.FromReplicaId, message.FromNodeId)
	switch message.Kind {
	case wire.RaftMessage_RAFT:
		return r.receiveRaftMessage(message)
	case wire.RaftMessage_PROBE:
		if r.leader != nil {
			r.leader.isProbed = true
		} else {
			r.follower.sendStepDown(wire.RaftMessage_STEP_DOWN, message.FromReplicaId)
		}
	}
	return nil
}

func (r *Replica) receiveRaftMessage(message *wire.RaftMessage) error {
	if r.isExcludedByFloor(message) {
		return nil
	}
	if err := r.commitAppliedEntry(message); err != nil || r.isShutDown {
		return err
	}
	isCurrent := message.Term >= r.raftStatus.GetTerm()
	switch getMessageType(message) {
	case raftpb.MsgApp:
		r.follower.observeLeader(message)
		r.gate.receiveAppend(message)
		return nil
	case raftpb.MsgHeartbeat:
		if isCurrent && message.Commit > r.log.GetLastIndex() {
			return fmt.Errorf("%w: the leader has an acknowledgement of index %d, and the log ends at %d", ErrStaleDisk, message.Commit, r.log.GetLastIndex())
		}
		r.follower.observeLeader(message)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if r.leader != nil && message.Term == r.leader.term {
			if !message.Reject && message.Index > r.log.GetLastIndex() {
				return nil
			}
			r.lease.observePromise(message)
			r.leader.observeMemberRows(message)
			r.leader.recordAcknowledgement(message)
			// Index 0 answers a message of an earlier term. Raft would take it for an empty log, and insist on a snapshot.
			if getMessageType(message) == raftpb.MsgAppResp && !message.Reject && message.Index == 0 {
				return nil
			}
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.election.admitVoteRequest(message) {
			return nil
		}
	case raftpb.MsgTimeoutNow:
		// Raft does not campaign while a committed membership change is unapplied.
		if err := r.drainReady(); err != nil || r.isShutDown {
			return err
		}
		if isCurrent && r.raftStatus.RaftState == raft.StateFollower {
			r.follower.releasePromise()
			r.election.backoff.skipTerm(message.Term + 1)
			r.election.postponeCampaign(r.replicaID)
			r.acceptHandover(message.Term+1, message.Handover)
		}
	}
	r.step(convertFromWire(message))
	return nil
}
