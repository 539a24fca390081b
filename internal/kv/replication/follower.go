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
// while the liveness grant grantID, which this node has issued to peer, lasts. The zero value binds nothing.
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

// follower runs the side of the protocol of a replica that does not lead, under Replica.mutex.
type follower struct {
	replica *Replica
	followerState
}

// followerState is replaced at each message of a leader, and when the replica begins to lead.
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
func (f *follower) observeLeader(message *wire.RaftMessage) {
	r := f.replica
	if message.Term < max(r.raftStatus.GetTerm(), f.promise.term) {
		return
	}
	if message.Term > r.raftStatus.GetTerm() || r.raftStatus.RaftState != raft.StateFollower {
		// An append may wait in the gate, and a bound replica must not win an election meanwhile.
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &message.FromReplicaId, To: &message.ToReplicaId, Term: &message.Term})
	}
	now := r.host.readClock()
	p := r.host.getPeer(message.FromNodeId)
	previous := f.followerState
	f.followerState = followerState{
		lastLeaderID:         message.FromReplicaId,
		leaderTruncatedIndex: message.TruncatedIndex,
		isLeaderIdle:         message.IsLeaderIdle,
		contactTime:          now,
	}
	if getMessageType(message) == raftpb.MsgApp {
		f.acknowledged = previous.acknowledged
	}
	// A leader whose node has no liveness grant postpones no election.
	if grantID := p.state.Load().IssuedGrantID; grantID != 0 {
		f.promise = promise{leaderID: message.FromReplicaId, term: message.Term, peer: p, grantID: grantID}
		r.election.campaignState = campaignState{}
		r.election.backoff.recordLeader(now)
	}
}

// isBound reports whether the replica has a promise to keep. It releases one whose liveness grant has ended.
func (f *follower) isBound() bool {
	promise := f.promise
	if promise.leaderID != raft.None && promise.peer.state.Load().IssuedGrantID != promise.grantID {
		f.releasePromise()
	}
	return f.promise.leaderID != raft.None
}

func (f *follower) releasePromise() {
	f.promise = promise{}
	f.replica.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// sendStepDown sends a STEP_DOWN or a PROBE from a replica that does not
// lead. Before the release time it names term 0, which releases nobody.
func (f *follower) sendStepDown(kind wire.RaftMessage_Kind, replicaID uint64) {
	r := f.replica
	message := r.newMessage(kind, replicaID)
	message.Term = r.raftStatus.GetTerm()
	if r.host.readClock() < r.lease.getReleaseTime() {
		message.Term = 0
	} else if r.raftStatus.RaftState == raft.StateCandidate {
		message.Term--
	}
	r.host.sendMessage(message)
}

func (f *follower) receiveStepDown(message *wire.RaftMessage) {
	if promise := f.promise; promise.leaderID == message.FromReplicaId && promise.term <= message.Term {
		f.releasePromise()
	}
}

// maintainFollower returns the time of the next round that no message causes.
func (f *follower) maintainFollower(now time.Duration, hasPeerChange bool) (time.Duration, error) {
	r := f.replica
	if err := r.truncateLog(min(f.leaderTruncatedIndex, r.applier.index)); err != nil {
		return 0, err
	}
	if !f.isBound() {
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
	case f.isLeaderIdle && r.applier.index == r.log.GetLastIndex() && r.raftStatus.Lead == f.promise.leaderID &&
		isVoter(findMember(r.GetDescriptor(), f.promise.leaderID)):
		interval = idleProbeInterval
	}
	if now >= f.contactTime+interval {
		f.sendStepDown(wire.RaftMessage_PROBE, f.promise.leaderID)
		f.contactTime, f.isLeaderSuspected, f.isLeaderIdle = now, false, false
		interval = probeInterval
	}
	return f.contactTime + interval, nil
}
