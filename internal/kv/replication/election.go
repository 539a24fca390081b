package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// campaignStagger separates the first campaigns of consecutive voters.
	campaignStagger = 150 * time.Millisecond
	// yieldDelay is how long a replica leaves an election to others, in a new range.
	yieldDelay = time.Second
	// transferContext marks the vote requests of a transfer of leadership in the Raft library.
	transferContext = "CampaignTransfer"
)

// election decides when a replica campaigns, and which vote requests Raft sees. It requires Replica.mutex.
type election struct {
	replica *Replica
	backoff electionBackoff
	campaignState
}

// campaignState is reset whenever the replica has a leader.
type campaignState struct {
	// The next attempt is at the later of scheduledTime and earliestTime. A change
	// of a peer advances only the former, so it interrupts no election.
	isScheduled   bool
	scheduledTime time.Duration
	earliestTime  time.Duration
	// attemptCount is the number of pre-votes and probes since the last change of a peer.
	attemptCount int
	// candidateID is the replica for whose election earliestTime waits.
	candidateID uint64
	// startTime is the time of the last campaign.
	startTime time.Duration
	// Before campaignBackoffEndTime, each attempt only probes.
	campaignBackoffEndTime time.Duration
	// isPreferred skips the stagger. yieldsFirstAttempt adds yieldDelay.
	isPreferred        bool
	yieldsFirstAttempt bool
	// deferredRequest is the last vote request that arrived while votes were
	// withheld. Nodes notice a failure up to a tick apart, and the later one answers it then.
	deferredRequest *wire.RaftMessage
}

// admitVoteRequest reports whether Raft may see a MsgVote or a MsgPreVote.
func (e *election) admitVoteRequest(request *wire.RaftMessage) bool {
	r := e.replica
	f := &r.follower
	isTransfer := string(request.Context) == transferContext
	if (isTransfer || request.FromReplicaId == f.promise.leaderID) && request.Term > f.promise.term {
		r.follower.releasePromise()
	}
	if isTransfer {
		e.backoff.skipTerm(request.Term)
	}
	now := r.host.readClock()
	switch {
	case isTransfer && !r.follower.isBound():
		return true
	case r.leader != nil && request.LogTerm > r.leader.term:
		// There has been a later leader. No member that this replica knows may be left to say so.
		r.stepDown()
		return false
	case r.leader != nil:
		r.leader.isProbed = true
		return false
	case r.follower.isBound() || now < r.lease.getReleaseTime():
		e.deferredRequest, f.isLeaderSuspected = request, true
		return false
	}
	// Two pre-candidates that grant each other's request split the vote.
	isCompeting := getMessageType(request) == raftpb.MsgPreVote && r.raftStatus.RaftState == raft.StatePreCandidate &&
		now < e.startTime+electionTimeout.Scale(e.getMajorityDelay())
	return !isCompeting || !e.precedesCandidate(request)
}

// precedesCandidate reports whether the replica is listed before the sender of request and has as long a log.
func (e *election) precedesCandidate(request *wire.RaftMessage) bool {
	r := e.replica
	members := r.GetDescriptor().Replicas
	first := slices.IndexFunc(members, func(member *wire.ReplicaDescriptor) bool {
		return member.ReplicaId == r.replicaID || member.ReplicaId == request.FromReplicaId
	})
	lastIndex := r.log.GetLastIndex()
	lastTerm, _ := r.log.Term(lastIndex) // The last index always has a term.
	return members[first].ReplicaId == r.replicaID && request.Term <= r.raftStatus.GetTerm()+1 &&
		(lastTerm > request.LogTerm || lastTerm == request.LogTerm && lastIndex >= request.Index)
}

// observeResponse leaves time to a candidate that the replica supports, which may be the replica itself.
func (e *election) observeResponse(response *raftpb.Message) {
	switch messageType := response.GetType(); {
	case messageType == raftpb.MsgVote:
		e.recordVote(response.GetTerm(), e.replica.replicaID)
	case messageType == raftpb.MsgVoteResp && !response.GetReject():
		e.recordVote(response.GetTerm(), response.GetTo())
	case messageType == raftpb.MsgPreVoteResp && !response.GetReject():
		e.postponeCampaign(response.GetTo())
	}
}

func (e *election) recordVote(term, candidateID uint64) {
	e.backoff.recordLeaderLoss(e.replica.host.readClock(), e.getMajorityDelay())
	e.backoff.recordVote(term)
	e.postponeCampaign(candidateID)
}

// postponeCampaign gives the election of the replica candidateID one timeout.
func (e *election) postponeCampaign(candidateID uint64) {
	r := e.replica
	delay := max(e.getMajorityDelay(), r.host.getMemberDelay(findMember(r.GetDescriptor(), candidateID)))
	timeout := e.backoff.getTimeout(delay) + e.backoff.getSyncAllowance(r.host.getMajoritySyncLatency(r.GetDescriptor()))
	e.candidateID, e.earliestTime = candidateID, r.host.readClock()+timeout
	e.scheduledTime = max(e.scheduledTime, e.earliestTime+e.computeCampaignDelay())
}

func (e *election) getMajorityDelay() time.Duration {
	return e.replica.host.getMajorityDelay(e.replica.GetDescriptor())
}

// computeCampaignDelay orders the live voters as the descriptor does, without the
// last leader. Voters that avoid leadership follow the others, but wait for no
// voter that is absent, because they may be the only candidates.
func (e *election) computeCampaignDelay() (delay time.Duration) {
	r := e.replica
	avoidsLeadership := r.host.avoidsLeadership.Load()
	if e.isPreferred && !avoidsLeadership {
		return 0
	}
	isListedEarlier := true
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.ReplicaId == r.replicaID {
			isListedEarlier = false
			continue
		}
		if !isVoter(member) || !r.host.isMemberLive(member) {
			continue
		}
		precedes := isListedEarlier && member.ReplicaId != r.follower.lastLeaderID
		if r.host.getPeer(member.NodeId).avoidsLeadership.Load() != avoidsLeadership {
			precedes = avoidsLeadership
		}
		if precedes {
			delay += campaignStagger + e.getMajorityDelay()
		}
	}
	return delay
}

// scheduleAttempt updates scheduledTime and earliestTime for a replica without a leader.
func (e *election) scheduleAttempt(now time.Duration, hasPeerChange bool) {
	r := e.replica
	e.backoff.recordLeaderLoss(now, e.getMajorityDelay())
	if e.yieldsFirstAttempt {
		e.yieldsFirstAttempt, e.earliestTime = false, now+yieldDelay
	}
	if e.isScheduled && !hasPeerChange {
		return
	}
	if candidate := findMember(r.GetDescriptor(), e.candidateID); hasPeerChange && candidate != nil && !r.host.isMemberLive(candidate) {
		e.candidateID, e.earliestTime = raft.None, now
	}
	attemptTime := max(now, e.earliestTime) + e.computeCampaignDelay()
	if e.isScheduled {
		attemptTime = min(attemptTime, e.scheduledTime) // Frequent changes must not postpone the attempt indefinitely.
	}
	e.isScheduled, e.scheduledTime, e.attemptCount = true, attemptTime, 0
}

// maintainElection is maintainFollower for a replica that is not bound.
func (e *election) maintainElection(now time.Duration, hasPeerChange bool) (time.Duration, error) {
	r := e.replica
	if releaseTime := r.lease.getReleaseTime(); now < releaseTime {
		return releaseTime, nil
	}
	if request := e.deferredRequest; request != nil {
		e.deferredRequest = nil
		if !r.isExcludedByFloor(request) {
			r.step(convertFromWire(request))
		}
		if err := r.drainReady(); err != nil || r.isShutDown {
			return noDeadline, err
		}
	}
	descriptor := r.GetDescriptor()
	if descriptor == nil {
		return noDeadline, nil
	}
	e.scheduleAttempt(now, hasPeerChange)
	if now < max(e.scheduledTime, e.earliestTime) {
		return max(e.scheduledTime, e.earliestTime), nil
	}
	e.scheduledTime = now + campaignDelays.GetDelay(e.attemptCount) + e.computeCampaignDelay()
	e.attemptCount++
	nextTime := e.scheduledTime
	if isVoter(findMember(descriptor, r.replicaID)) && descriptor.HasMajority(r.host.isMemberLive) && now >= e.campaignBackoffEndTime &&
		r.findUnreachedFloor() == nil {
		if r.follower.lastLeaderID != raft.None {
			r.host.failoverCampaignCount.Add(1)
		}
		e.startTime = now
		e.postponeCampaign(r.replicaID)
		r.stepTimerMessage(raftpb.MsgHup)
		return nextTime, nil
	}
	// The probes find a leader or the news of a removal, and release the replicas that are bound to this one.
	for _, member := range descriptor.Replicas {
		if member.ReplicaId != r.replicaID {
			r.follower.sendStepDown(wire.RaftMessage_PROBE, member.ReplicaId)
		}
	}
	return nextTime, nil
}
