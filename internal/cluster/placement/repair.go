package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (m *model) planLearnerRemovals() {
	for _, r := range m.ranges {
		for _, replica := range r.descriptor.Replicas {
			if replica.Role != wire.ReplicaDescriptor_LEARNER || !r.isChangeable {
				continue
			}
			if r.leader.transferCount < maxTransfersPerNode {
				m.addAction(r, wire.PlacementAction_REMOVE_LEARNER, replica.NodeId, 0)
			}
			r.isChangeable = false
		}
	}
}

// planRepairs restores the voters of lost nodes first, because the voters of decommissioned nodes usually still work.
// It begins with the ranges that survive the fewest further failures.
func (m *model) planRepairs() {
	ranges := slices.DeleteFunc(slices.Clone(m.ranges), func(r *rangeModel) bool { return r.countLiveVoters() >= max(len(r.voters), m.getExpectedVoterCount(r)) })
	slices.SortStableFunc(ranges, func(a, b *rangeModel) int { return cmp.Compare(a.countSpareVoters(), b.countSpareVoters()) })
	for _, r := range ranges {
		if !r.canSendCopy() {
			continue
		}
		lostIndex := slices.IndexFunc(r.voters, func(voter *nodeModel) bool { return voter.liveness == gossip.Lost })
		switch {
		case r.space == codedSpace && len(r.voters) > m.getExpectedVoterCount(r): // planCoding removes the voter.
		case lostIndex >= 0 && r.space == systemSpace && r.countLiveVoters() >= m.getExpectedVoterCount(r):
			m.addAction(r, wire.PlacementAction_REMOVE_VOTER, r.voters[lostIndex].id, 0)
		case lostIndex >= 0:
			m.planReplacement(r, r.voters[lostIndex])
		case len(r.voters) < m.getExpectedVoterCount(r):
			if target := m.chooseRepairTarget(r, nil); target != nil {
				m.addAction(r, wire.PlacementAction_ADD_REPLICA, 0, target.id)
			}
		}
	}
}

// countSpareVoters returns the number of live voters beyond a majority.
func (r *rangeModel) countSpareVoters() int {
	return r.countLiveVoters() - max(quorum.GetMajorityCount(len(r.voters)), int(r.descriptor.Code.GetDataFragmentCount()))
}

// isRepairUrgent reports whether the next failure could stop the range. Pressure does not slow such a repair.
func (r *rangeModel) isRepairUrgent() bool { return r.countSpareVoters() <= 0 }

// planDecommissions moves the voters of decommissioned nodes. Such a node gives up its leadership by itself.
func (m *model) planDecommissions() {
	for _, r := range m.ranges {
		for _, voter := range r.voters {
			if voter.mode != wire.NodeMode_DECOMMISSIONED || voter == r.leader || !r.canSendCopy() {
				continue
			}
			if len(r.voters) > m.getExpectedVoterCount(r) {
				m.addAction(r, wire.PlacementAction_REMOVE_VOTER, voter.id, 0)
			} else {
				m.planReplacement(r, voter)
			}
			break
		}
	}
}

func (m *model) planReplacement(r *rangeModel, source *nodeModel) {
	if target := m.chooseRepairTarget(r, source); target != nil {
		m.addAction(r, wire.PlacementAction_MOVE_REPLICA, source.id, target.id)
	}
}

// planDomainSeparation moves followers from the domain with the most voters of their range to one with at least two fewer.
// A system range for whose voters no such domain exists gives up a voter instead.
func (m *model) planDomainSeparation() {
	liveDomains := map[string]bool{}
	for _, node := range m.servingNodes {
		liveDomains[node.domain] = true
	}
	for _, r := range m.ranges {
		if !r.isBalanceable() || !r.canSendCopy() {
			continue
		}
		var source *nodeModel
		maxVoterCount := 1
		for _, voter := range r.voters {
			if voterCount := r.countDomainVoters(voter, nil); voter != r.leader && voterCount > maxVoterCount {
				source, maxVoterCount = voter, voterCount
			}
		}
		hasSurplusVoter := r.space == systemSpace && len(r.voters) > m.systemVoterCount
		if hasSurplusVoter && maxVoterCount > quorum.GetToleratedFailureCount(len(r.voters)) && r.countDomains() >= capacity.ReplicaCount && !r.hasDrainedVoter() {
			m.addAction(r, wire.PlacementAction_REMOVE_VOTER, source.id, 0)
			continue
		}
		if source == nil || r.countDomains() == len(liveDomains) && (maxVoterCount-1)*len(liveDomains) < len(r.voters) {
			continue
		}
		if target := m.chooseRepairTarget(r, source); target != nil && r.countDomainVoters(target, source) < maxVoterCount-1 {
			m.addAction(r, wire.PlacementAction_MOVE_REPLICA, source.id, target.id)
		}
	}
}

func (r *rangeModel) hasDrainedVoter() bool {
	return slices.ContainsFunc(r.voters, func(voter *nodeModel) bool { return voter.mode == wire.NodeMode_DRAINED })
}

func (r *rangeModel) countDomains() int {
	domains := map[string]bool{}
	for _, voter := range r.voters {
		domains[voter.domain] = true
	}
	return len(domains)
}

// chooseRepairTarget returns the node for a voter that replaces source, which
// may be nil. It returns nil if the suitable nodes are busy: of those that can
// hold the range, only the ones whose domain has the fewest of its voters are suitable.
// It chooses a saturated node only if all suitable ones are, or if an urgent repair would otherwise wait.
func (m *model) chooseRepairTarget(r *rangeModel, source *nodeModel) *nodeModel {
	canHold := (*nodeModel).canHold
	for _, fallback := range []func(*nodeModel, *rangeModel) bool{(*nodeModel).canHoldWithRetiredSpace, (*nodeModel).canHoldMissingVoter} {
		if r.countLiveVoters() < m.getExpectedVoterCount(r) && !slices.ContainsFunc(m.servingNodes, func(node *nodeModel) bool { return canHold(node, r) }) {
			canHold = fallback
		}
	}
	minVoterCount := len(r.voters)
	for _, node := range m.servingNodes {
		if minVoterCount > 0 && canHold(node, r) {
			minVoterCount = min(minVoterCount, r.countDomainVoters(node, source))
		}
	}
	remainingCopyset := r.getCopyset()
	if source != nil {
		remainingCopyset ^= source.id
	}

	isSuitable := func(node *nodeModel) bool {
		return canHold(node, r) && r.countDomainVoters(node, source) <= minVoterCount
	}
	canReceive := (*nodeModel).canReceiveCopy
	if r.isRepairUrgent() {
		canReceive = (*nodeModel).canReceiveUrgentCopy
	}
	// A former member has retained its bytes. Another node could take its slot, so the range waits while it is busy.
	for _, former := range r.descriptor.FormerReplicas {
		if node := m.nodes[former.NodeId]; node != nil && isSuitable(node) {
			if !canReceive(node) {
				return nil
			}
			return node
		}
	}
	hasIdleCandidate := slices.ContainsFunc(m.servingNodes, func(node *nodeModel) bool {
		return !node.isSaturated && isSuitable(node) && (canReceive(node) || !r.isRepairUrgent())
	})
	var leastLoaded *nodeModel
	for _, node := range m.servingNodes {
		if !canReceive(node) || node.isSaturated && hasIdleCandidate || !isSuitable(node) {
			continue
		}
		if m.copysets[remainingCopyset^node.id] && node.getExcessWeight(r.space)+r.weight <= node.getMinTolerance(r.space) {
			return node
		}
		if leastLoaded == nil || node.getExcessWeight(r.space) < leastLoaded.getExcessWeight(r.space) {
			leastLoaded = node
		}
	}
	return leastLoaded
}
