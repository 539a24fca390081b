package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// leaderTickInterval is the period in which a leader that is not idle repeats lost messages and truncates its log.
	leaderTickInterval = 200 * time.Millisecond
	// truncationStepBytes of new entries cause a truncation before the next tick.
	truncationStepBytes = 1 << 20
)

// leaderState runs the leader's side of the protocol for one term, under Replica.mutex. What the lease depends on is in leaseInputs.
type leaderState struct {
	replica *Replica
	term    uint64
	members map[uint64]*memberState
	// nextTickTime is noDeadline while the leader is idle.
	nextTickTime time.Duration
	// isProbed asks for a heartbeat in this round.
	isProbed bool
	// isTransferPostponed asks for another round, although the leader may be idle.
	isTransferPostponed bool
	// evaluatedIndex is the applied index at the last choice of a truncation.
	evaluatedIndex uint64
	// urgentIndex is the last entry whose commit the followers must learn at once.
	urgentIndex uint64
	// hasWithheldCommit asks for a heartbeat at the next tick.
	hasWithheldCommit bool

	// waiting proposals have not been stepped. appended proposals are in log order,
	// and the last unassignedCount of them get their index from the next Ready.
	waiting         []*proposal
	appended        []*proposal
	unassignedCount int

	// reads is in order of arrival.
	reads      []*readBatch
	lastReadID uint64
}

// memberState is what a leader knows of another member beyond Raft's progress.
type memberState struct {
	// offeredCommitIndex is the highest commit index of an append to the member, whether sent or withheld.
	offeredCommitIndex uint64
	// sentAppends is in log order. Raft limits its length to maxInFlightCount.
	sentAppends []sentAppend
	// If isBehind, the member has been at matchIndex since progressTime.
	isBehind     bool
	matchIndex   uint64
	progressTime time.Duration
	// refusedIndex is the last entry for which the member had no space.
	refusedIndex uint64
	// lacksRows is what the member reported in its last response.
	lacksRows bool
	// cancelSnapshot is nil unless a snapshot is queued or in flight. snapshotIndex is 0 unless one is in flight.
	cancelSnapshot func()
	snapshotIndex  uint64
}

func (l *leaderState) isIdle() bool {
	return l.nextTickTime == noDeadline
}

func (l *leaderState) getMember(replicaID uint64) *memberState {
	if l.members[replicaID] == nil {
		l.members[replicaID] = &memberState{}
	}
	return l.members[replicaID]
}

func (r *Replica) beginLeadership() {
	r.host.wonElectionCount.Add(1)
	r.leader = &leaderState{replica: r, term: r.raftStatus.GetTerm(), members: map[uint64]*memberState{}, nextTickTime: r.host.readClock() + leaderTickInterval}
	r.follower.followerState = followerState{lastLeaderID: r.replicaID}
	r.election.campaignState = campaignState{isPreferred: true}
	r.election.backoff.recordLeader(r.host.readClock())
	r.lease.updateLeadership(func(next *leadership) { next.leaderID = r.replicaID })
	r.gate.removeAll()
	r.leader.announceAvoidance()
	r.scheduleRound()
}

// announceAvoidance tells the members at once if this node avoids leadership. Voters that have
// begun to avoid it since their last heartbeats would otherwise transfer it in a cycle until the next ones.
func (l *leaderState) announceAvoidance() {
	r := l.replica
	if !r.host.avoidsLeadership.Load() {
		return
	}
	for _, member := range r.GetDescriptor().GetReplicas() {
		if member.ReplicaId != r.replicaID {
			p := r.host.getPeer(member.NodeId)
			p.mutex.Lock()
			r.host.sendHeartbeat(p, r.host.readClock())
			p.mutex.Unlock()
		}
	}
}

// endLeadership fails the requests of the term. It reports whether the replica led.
func (r *Replica) endLeadership() bool {
	l := r.leader
	if l == nil {
		return false
	}
	r.leader = nil
	if change := r.lease.getLeadership().deferredChange; change != nil {
		l.waiting = append(l.waiting, change)
	}
	r.lease.updateLeadership(func(next *leadership) { next.leaseInputs = leaseInputs{} })
	r.rejectRequests(l.waiting, nil)
	for _, p := range l.appended {
		r.completeProposal(p, nil, ErrUnknownOutcome)
	}
	for _, read := range l.reads {
		read.complete(ErrNotLeader)
	}
	for _, member := range l.members {
		if member.cancelSnapshot != nil {
			member.cancelSnapshot()
		}
	}
	return true
}

// stepDown makes a leader a follower in the same term. The first quorum check
// marks every follower inactive, and the second therefore fails.
func (r *Replica) stepDown() {
	r.stepTimerMessage(raftpb.MsgCheckQuorum)
	r.stepTimerMessage(raftpb.MsgCheckQuorum)
}

// visitMembers calls visit for each member other than the leader.
func (l *leaderState) visitMembers(visit func(*wire.ReplicaDescriptor, *memberState, tracker.Progress)) {
	r := l.replica
	descriptor := r.GetDescriptor()
	r.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replicaID != r.replicaID {
			visit(findMember(descriptor, replicaID), l.getMember(replicaID), progress)
		}
	})
}

// maintainLeader returns the time of the next round that no message causes.
func (l *leaderState) maintainLeader(now time.Duration, hasPeerChange bool) (time.Duration, error) {
	r := l.replica
	isTickDue := now >= l.nextTickTime || hasPeerChange || l.isProbed
	if isTickDue && !r.GetDescriptor().HasMajority(r.host.isMemberLive) {
		r.stepDown()
		return noDeadline, nil
	}
	if l.maintainTransfer(now); r.leader == nil {
		return noDeadline, nil
	}
	if err := l.leaveJointConsensus(); err != nil {
		return 0, err
	}
	l.submitRequests()
	err := l.tickLeader(now, isTickDue)
	roundTime := l.nextTickTime
	if l.isTransferPostponed {
		roundTime = min(roundTime, now+leaderTickInterval)
	}
	if expiry, current := r.lease.getDelegationExpiry(), r.lease.getLeadership(); now < expiry && (current.deferredChange != nil || current.transfer != nil) {
		roundTime = min(roundTime, expiry)
	}
	return roundTime, err
}

// tickLeader truncates the log, repeats lost messages and sets nextTickTime.
func (l *leaderState) tickLeader(now time.Duration, isTickDue bool) error {
	r := l.replica
	if !isTickDue {
		if l.isIdle() && (l.hasPendingRequests() || r.applier.index != l.evaluatedIndex || l.hasLaggingMember()) {
			l.nextTickTime = now + leaderTickInterval
		}
		if r.log.MeasureSuffix(l.evaluatedIndex) < truncationStepBytes {
			return nil
		}
		_, err := l.truncateLog(now)
		return err
	}
	l.detectBacklogs(now)
	isLogFinal, err := l.truncateLog(now)
	needsHeartbeat := l.hasPendingRequests() || l.hasLaggingMember()
	l.nextTickTime = now + leaderTickInterval
	if isLogFinal && !needsHeartbeat {
		l.nextTickTime = noDeadline
	}
	if needsHeartbeat || l.isIdle() || l.isProbed || l.hasWithheldCommit {
		r.stepTimerMessage(raftpb.MsgBeat)
	}
	l.isProbed, l.hasWithheldCommit = false, false
	return err
}

func (l *leaderState) hasPendingRequests() bool {
	r := l.replica
	current := r.lease.getLeadership()
	hasUnappliedEntries := !current.isReady || r.applier.index < r.log.GetLastIndex() || len(l.appended) > 0
	hasWaitingChange := current.transfer != nil || current.deferredChange != nil
	return hasUnappliedEntries || len(l.reads) > 0 || hasWaitingChange
}

// hasLaggingMember reports whether a live member lacks an entry or has made no promise under its current liveness grant.
func (l *leaderState) hasLaggingMember() (isLagging bool) {
	r := l.replica
	l.visitMembers(func(member *wire.ReplicaDescriptor, _ *memberState, progress tracker.Progress) {
		if linkState := r.host.getPeer(member.NodeId).state.Load(); linkState.IsLive() {
			isLagging = isLagging || l.getMember(member.ReplicaId).lacksRows ||
				progress.Match < r.log.GetLastIndex() || r.lease.getLeadership().findPromise(member.ReplicaId).grantID != linkState.Grant.ID
		}
	})
	return isLagging
}

// truncateLog reports whether the log stays as it is until the next entry.
// Followers learn the truncated index from the leader's next message.
func (l *leaderState) truncateLog(now time.Duration) (isFinal bool, err error) {
	r := l.replica
	var members []truncation.Member
	addMember := func(index uint64, stallDuration time.Duration) {
		members = append(members, truncation.Member{Index: index, SuffixBytes: r.log.MeasureSuffix(index), StallDuration: stallDuration})
	}
	l.visitMembers(func(_ *wire.ReplicaDescriptor, state *memberState, progress tracker.Progress) {
		if !state.isBehind || progress.Match != state.matchIndex {
			state.matchIndex, state.progressTime = progress.Match, now
		}
		state.isBehind = progress.Match < r.applier.index
		addMember(progress.Match, now-state.progressTime)
		if state.snapshotIndex != 0 {
			addMember(state.snapshotIndex, 0)
		}
	})
	index, isFinal := truncation.ChooseIndex(r.applier.index, members)
	l.evaluatedIndex = r.applier.index
	return isFinal, r.truncateLog(index)
}
