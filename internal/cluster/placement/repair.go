package placement

import (
	"slices"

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

// planRepairs restores the voters of lost nodes first, because those of decommissioned nodes usually still work.
func (m *model) planRepairs() {
	for _, r := range m.ranges {
		if !r.canSendCopy() {
			continue
		}
		lostIndex := slices.IndexFunc(r.voters, func(voter *nodeModel) bool { return voter.liveness == gossip.Lost })
		switch {
		case lostIndex >= 0:
			m.planReplacement(r, r.voters[lostIndex])
		case len(r.voters) < getExpectedVoterCount(r.descriptor, len(m.servingNodes)):
			if target := m.chooseRepairTarget(r, nil); target != nil {
				m.addAction(r, wire.PlacementAction_ADD_REPLICA, 0, target.id)
			}
		}
	}
}

// planDecommissions moves the voters of decommissioned nodes. Such a node gives up its leadership by itself.
func (m *model) planDecommissions() {
	for _, r := range m.ranges {
		for _, voter := range r.voters {
			if voter.mode != wire.NodeMode_DECOMMISSIONED || voter == r.leader || !r.canSendCopy() {
				continue
			}
			if len(r.voters) > getExpectedVoterCount(r.descriptor, len(m.servingNodes)) {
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

// planDomainSeparation moves followers out of a domain that has another voter of their range.
func (m *model) planDomainSeparation() {
	liveDomains := map[domain]bool{}
	for _, node := range m.servingNodes {
		liveDomains[node.domain] = true
	}
	for _, r := range m.ranges {
		if !r.isBalanceable() || !r.canSendCopy() {
			continue
		}
		sourceIndex := slices.IndexFunc(r.voters, func(voter *nodeModel) bool { return voter != r.leader && r.usesDomain(voter, voter) })
		if sourceIndex < 0 || r.countDomains() == len(liveDomains) {
			continue
		}
		source := r.voters[sourceIndex]
		if target := m.chooseRepairTarget(r, source); target != nil && !r.usesDomain(target, source) {
			m.addAction(r, wire.PlacementAction_MOVE_REPLICA, source.id, target.id)
		}
	}
}

func (r *rangeModel) countDomains() int {
	domains := map[domain]bool{}
	for _, voter := range r.voters {
		domains[voter.domain] = true
	}
	return len(domains)
}

// chooseRepairTarget returns the node for a voter that replaces source, which
// may be nil. It returns nil if the suitable nodes are busy: a used domain is
// chosen only if no node of an unused one can hold the range.
func (m *model) chooseRepairTarget(r *rangeModel, source *nodeModel) *nodeModel {
	hasUnusedDomain := slices.ContainsFunc(m.servingNodes, func(node *nodeModel) bool { return node.canHold(r) && !r.usesDomain(node, source) })
	remainingCopyset := r.getCopyset()
	if source != nil {
		remainingCopyset ^= source.id
	}

	var leastLoaded *nodeModel
	for _, node := range m.servingNodes {
		if !node.canReceiveCopy() || !node.canHold(r) || hasUnusedDomain && r.usesDomain(node, source) {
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
