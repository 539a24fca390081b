package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// probeInterval is how long a follower that expects a message waits before it asks its leader.
	probeInterval = time.Second
	// minProbeInterval limits the probes that other replicas can cause.
	minProbeInterval = 100 * time.Millisecond
	// idleProbeInterval bounds the time for which lost messages can hide a removal from an idle follower.
	idleProbeInterval = 10 * time.Minute
)

// promise binds a follower to the leader of term: it neither votes nor campaigns
// while peer's support is in epoch. The zero value binds nothing.
//
// A promise outlives a change of the follower's own term, because a replica that
// failed to be elected can raise that term while the leader's lease is valid.
// It ends early only on proof that the lease has ended: a message from the leader
// of a higher term, a transfer of leadership, or a STEP_DOWN.
type promise struct {
	leaderID uint64
	term     uint64
	peer     *peer
	grantID  uint64
}

// followerState is the state of a replica that does not lead.
type followerState struct {
	promise promise
	// These fields come from the last message of a leader.
	lastLeaderID         uint64
	leaderTruncatedIndex uint64
	isLeaderIdle         bool
	// contactTime is the time of the last message from the leader or probe to it.
	contactTime time.Duration
	// isLeaderSuspected asks for a probe, because another replica has no leader or a snapshot overlaps this one.
	isLeaderSuspected bool

	// acknowledged is the last append that was acknowledged since the leader's last heartbeat.
	acknowledged struct{ term, index uint64 }
}

// isRepeatedAcknowledgement records response, and reports whether it tells the
// leader nothing new. Such responses, to appends that only advance the commit
// index, would be a quarter of all messages. If the first one was lost, the
// leader sends a heartbeat and then another append, which is answered.
func (f *followerState) isRepeatedAcknowledgement(response *raftpb.Message) bool {
	if response.GetType() != raftpb.MsgAppResp || response.GetReject() || response.GetIndex() == 0 {
		return false
	}
	previous := f.acknowledged
	f.acknowledged.term, f.acknowledged.index = response.GetTerm(), response.GetIndex()
	return f.acknowledged == previous
}

// observeLeader binds the replica to the sender of an append, a heartbeat or a snapshot.
func (r *Replica) observeLeader(message *wire.RaftMessage) {
	f := &r.follower
	if message.Term < max(r.raftStatus.GetTerm(), f.promise.term) {
		return
	}
	if message.Term > r.raftStatus.GetTerm() || r.raftStatus.RaftState != raft.StateFollower {
		// An append may wait in the gate, and a bound replica must not win an election meanwhile.
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &message.FromReplicaId, To: &message.ToReplicaId, Term: &message.Term})
	}
	now := r.host.readClock()
	p := r.host.getPeer(message.FromNodeId)
	previous := *f
	*f = followerState{
		lastLeaderID:         message.FromReplicaId,
		leaderTruncatedIndex: message.TruncatedIndex,
		isLeaderIdle:         message.IsLeaderIdle,
		contactTime:          now,
	}
	if getMessageType(message) == raftpb.MsgApp {
		f.acknowledged = previous.acknowledged
	}
	// A leader without support postpones no election.
	if grantID := p.state.Load().IssuedGrantID; grantID != 0 {
		f.promise = promise{leaderID: message.FromReplicaId, term: message.Term, peer: p, grantID: grantID}
		r.election.campaignState = campaignState{}
		r.election.backoff.recordLeader(now)
	}
}

// isBound reports whether the replica has a promise to keep. It releases one whose epoch has ended.
func (r *Replica) isBound() bool {
	promise := r.follower.promise
	if promise.leaderID != raft.None && promise.peer.state.Load().IssuedGrantID != promise.grantID {
		r.releasePromise()
	}
	return r.follower.promise.leaderID != raft.None
}

func (r *Replica) releasePromise() {
	r.follower.promise = promise{}
	r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// sendStepDown sends a STEP_DOWN or a PROBE from a replica that does not
// lead. Before the release time it names term 0, which releases nobody.
func (r *Replica) sendStepDown(kind wire.RaftMessage_Kind, replicaID uint64) {
	message := r.newMessage(kind, replicaID)
	message.Term = r.raftStatus.GetTerm()
	if r.host.readClock() < r.lease.getReleaseTime() {
		message.Term = 0
	} else if r.raftStatus.RaftState == raft.StateCandidate {
		message.Term--
	}
	r.host.sendMessage(message)
}

func (r *Replica) receiveStepDown(message *wire.RaftMessage) {
	if promise := r.follower.promise; promise.leaderID == message.FromReplicaId && promise.term <= message.Term {
		r.releasePromise()
	}
}

// maintainFollower returns the time of the next round that no message causes.
func (r *Replica) maintainFollower(now time.Duration, hasPeerChange bool) (time.Duration, error) {
	f := &r.follower
	if err := r.truncateLog(min(f.leaderTruncatedIndex, r.appliedIndex)); err != nil {
		return 0, err
	}
	if !r.isBound() {
		return r.election.maintainElection(now, hasPeerChange)
	}
	// A leader's node keeps its followers bound even if the leader has stepped
	// down and its STEP_DOWN is lost. Such a follower is not idle, or is
	// prompted by a replica that seeks votes.
	interval := probeInterval
	switch {
	case f.isLeaderSuspected:
		interval = minProbeInterval
	case r.GetDescriptor() == nil:
		return noDeadline, nil
	case f.isLeaderIdle && r.appliedIndex == r.log.GetLastIndex() && r.raftStatus.Lead == f.promise.leaderID &&
		isVoter(findMember(r.GetDescriptor(), f.promise.leaderID)):
		interval = idleProbeInterval
	}
	if now >= f.contactTime+interval {
		r.sendStepDown(wire.RaftMessage_PROBE, f.promise.leaderID)
		f.contactTime, f.isLeaderSuspected, f.isLeaderIdle = now, false, false
		interval = probeInterval
	}
	return f.contactTime + interval, nil
}
