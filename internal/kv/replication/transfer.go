package replication

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// transferTimeout limits each phase of a transfer, during which proposals wait. A phase that times out after MsgTimeoutNow costs an election.
var transferTimeout = detector.Timeout{Base: 500 * time.Millisecond, RoundTripCount: 2}

// campaignBackoff is how long a leader that has stepped down for a full disk, a slow link or a slow processor leaves the election to the others.
const campaignBackoff = 3 * time.Second

// transferState is a transfer of leadership. It waits for the end of the delegated
// leases. It then holds new proposals until every entry is applied here and
// appended at the target, so no proposal gets an unknown outcome. A node that
// avoids leadership does not wait for its own applies, which need its disk.
type transferState struct {
	targetID       uint64
	holdsProposals bool
	// deadline ends the current phase, as does the failure of the target. It is set once holdsProposals.
	deadline time.Duration
}

// TransferLeadership returns once the voter on nodeID leads, or the attempt has failed.
func (r *Replica) TransferLeadership(ctx context.Context, nodeID uint64) error {
	if err := r.beginTransfer(nodeID); err != nil {
		return err
	}
	phaseTimeout := transferTimeout.Scale(r.host.GetTransferDelay(r.GetDescriptor(), nodeID))
	timeoutCtx, cancel := context.WithTimeout(ctx, max(r.lease.getDelegationExpiry()-r.host.readClock(), 0)+2*phaseTimeout)
	defer cancel()
	if err := r.lease.waitForLeadership(timeoutCtx, func(l *leadership) bool { return l.route.LeaderNodeId == nodeID }); err != nil {
		return fmt.Errorf("transfer leadership of range %x to node %x: %w", r.rangeID, nodeID, err)
	}
	return nil
}

func (r *Replica) beginTransfer(nodeID uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil {
		return ErrNotLeader
	}
	if nodeID == r.host.config.NodeID {
		return nil
	}
	target := r.GetDescriptor().FindReplica(nodeID)
	if !r.leader.canLead(target) {
		return fmt.Errorf("node %x is not a live voter of range %x with all its rows, a correct clock, and a fast disk, link and processor", nodeID, r.rangeID)
	}
	if r.host.hasBacklog(nodeID) { // MsgTimeoutNow would time out behind the backlog, which costs an election.
		return fmt.Errorf("node %x has a backlog of appends, and cannot take over range %x", nodeID, r.rangeID)
	}
	if transfer := r.lease.getLeadership().transfer; transfer != nil {
		return fmt.Errorf("range %x is already transferring leadership to replica %d", r.rangeID, transfer.targetID)
	}
	r.lease.updateLeadership(func(next *leadership) { next.transfer = &transferState{targetID: target.ReplicaId} })
	r.scheduleRound()
	return nil
}

// canLead accepts a member that avoids leadership only if this replica cannot serve at all.
func (l *leaderState) canLead(member *wire.ReplicaDescriptor) bool {
	r := l.replica
	return member != nil && member.Role == roleVoter && r.host.isMemberLive(member) &&
		!l.getMember(member.ReplicaId).lacksRows && (r.LacksRows() || !r.host.getPeer(member.NodeId).avoidsLeadership.Load())
}

// mustTransferLeadership reports whether the leader should begin a transfer without being asked.
func (l *leaderState) mustTransferLeadership() bool {
	r := l.replica
	return r.lease.getLeadership().transfer == nil && (r.host.avoidsLeadership.Load() || r.LacksRows())
}

// beginForcedTransfer reports whether the node's transferLimiter has postponed the transfer.
func (l *leaderState) beginForcedTransfer() (isPostponed bool) {
	r := l.replica
	var targetID uint64
	l.visitMembers(func(member *wire.ReplicaDescriptor, _ *memberState, progress tracker.Progress) {
		if l.canLead(member) && progress.Match >= r.applier.index {
			targetID = member.ReplicaId
		}
	})
	if targetID == 0 {
		return false
	}
	isDrained := r.host.config.IsDrained != nil && r.host.config.IsDrained()
	isUrgent := isDrained || r.LacksRows() || len(l.waiting) > 0 || l.hasPendingRequests()
	if !r.host.transferLimiter.allowTransfer(isUrgent) {
		return true
	}
	r.lease.updateLeadership(func(next *leadership) { next.transfer = &transferState{targetID: targetID} })
	return false
}

// leaveElectionToOthers steps down, and does not campaign for campaignBackoff.
func (l *leaderState) leaveElectionToOthers() {
	l.replica.stepDown()
	l.replica.election.campaignBackoffEndTime = l.replica.host.readClock() + campaignBackoff
}

// maintainTransfer may make the replica step down.
func (l *leaderState) maintainTransfer(now time.Duration) {
	r := l.replica
	l.isTransferPostponed = l.mustTransferLeadership() && l.beginForcedTransfer()
	current := r.lease.getLeadership()
	transfer := current.transfer
	if transfer == nil {
		return
	}
	target := findMember(r.GetDescriptor(), transfer.targetID)
	phaseTimeout := transferTimeout.Scale(r.host.GetTransferDelay(r.GetDescriptor(), target.GetNodeId()))
	if !transfer.holdsProposals && now >= r.lease.getDelegationExpiry() {
		transfer.holdsProposals, transfer.deadline = true, now+phaseTimeout
	}
	// Waiting for a target that has failed would add the timeouts to the failover of its own ranges.
	hasFailed := target == nil || !r.host.isMemberLive(target) || transfer.holdsProposals && now >= transfer.deadline
	waitsForApplies := !current.isReady || r.applier.index != r.log.GetLastIndex() && !r.host.avoidsLeadership.Load()
	switch {
	case hasFailed && current.hasSentTimeoutNow:
		r.stepDown() // Only a new term can have a lease.
	case hasFailed && (r.host.linkProber.monitor.IsSlow() || r.host.processorMonitor.IsSlow()) && r.GetDescriptor().HasMajority(r.host.isOtherMemberLive):
		l.leaveElectionToOthers() // The entries are queued on the slow link or processor. An election needs none of them.
	case hasFailed:
		r.lease.updateLeadership(func(next *leadership) { next.transfer = nil })
	case transfer.holdsProposals && !current.hasSentTimeoutNow && !waitsForApplies:
		var isTargetCurrent bool
		l.visitMembers(func(member *wire.ReplicaDescriptor, _ *memberState, progress tracker.Progress) {
			isTargetCurrent = isTargetCurrent || member.ReplicaId == transfer.targetID && progress.Match == r.log.GetLastIndex()
		})
		if isTargetCurrent {
			transfer.deadline = now + phaseTimeout
			r.lease.updateLeadership(func(next *leadership) { next.hasSentTimeoutNow = true })
			// Any response of the target can depose this replica before the vote request arrives.
			r.election.postponeCampaign(transfer.targetID)
			r.raft.TransferLeader(transfer.targetID)
		}
	}
}
