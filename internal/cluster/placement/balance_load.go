package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// After an action, its target is below the former load of its source by loadMarginShare
	// of the fair load. The noise of the measurements therefore does not reverse it.
	loadMarginShare = 0.1
	// An overloaded node keeps its ranges once the busiest causes dominantShare of its load.
	dominantShare = 0.9
	// copyGainShare discounts an action that copies a replica, against a transfer of leadership.
	copyGainShare = 0.25
	// maxLoadTargetCount is the number of nodes, the least loaded first, that are considered for a new replica.
	maxLoadTargetCount = 16
	// A transfer for the balance of the counts leaves its target at most countTransferShare of the load of its source.
	countTransferShare = 0.7
)

// sortByLoad returns the serving nodes, the least loaded first.
func (m *model) sortByLoad() []*nodeModel {
	return slices.SortedStableFunc(slices.Values(m.servingNodes), func(a, b *nodeModel) int { return cmp.Compare(a.load.total, b.load.total) })
}

func (m *model) isOverloaded(node *nodeModel) bool { return node.load.total > m.loadLimits.overload }

// listLoadedRanges returns the ranges whose load the node bears.
func (n *nodeModel) listLoadedRanges() []*rangeModel {
	return slices.DeleteFunc(slices.Concat(n.ranges[metadataSpace], n.ranges[systemSpace]), func(r *rangeModel) bool {
		return !r.hasBalancedLoad() || !r.hasVoter(n) || r.getLoadOn(n) == 0
	})
}

// planLoadBalance relieves each overloaded node, the busiest first, by splits or else by one other action.
func (m *model) planLoadBalance(refusesLeadership map[uint64]bool) {
	m.assignLoads()
	nodes := m.sortByLoad()
	for _, source := range slices.Backward(nodes) {
		if !m.isOverloaded(source) {
			continue
		}
		ranges := source.listLoadedRanges()
		isDominant := func(r *rangeModel) bool { return r.getLoadOn(source) >= dominantShare*source.load.total }
		if m.planLoadSplits(source, ranges) || slices.ContainsFunc(ranges, isDominant) {
			continue
		}
		best := loadChoice{model: m, source: source, refusesLeadership: refusesLeadership}
		targets := listCopyTargets(nodes)
		for _, r := range ranges {
			best.considerRange(r, targets)
		}
		best.addAction()
	}
}

// planLoadSplits reports whether a large range of source is being split, or its halves are being measured.
func (m *model) planLoadSplits(source *nodeModel, ranges []*rangeModel) (isPending bool) {
	for _, r := range ranges {
		if r.getLoadOn(source) <= m.loadLimits.largePart || r.load.LeaderCores*r.load.SplitShare < m.loadLimits.fair*minSplitLoadShare || !r.isBalanceable() {
			continue
		}
		isPending = true
		if r.isLoadCurrent() && r.leader.transferCount < maxTransfersPerNode {
			m.addAction(r, wire.PlacementAction_SPLIT, 0, 0).SplitGroup = r.load.SplitGroup
		}
	}
	return isPending
}

// listCopyTargets omits a node that is receiving a replica, because the leadership of that range may follow.
func listCopyTargets(nodes []*nodeModel) (targets []*nodeModel) {
	for _, node := range nodes {
		if len(targets) < maxLoadTargetCount && node.incomingCopyCount == 0 && !node.isSaturated {
			targets = append(targets, node)
		}
	}
	return targets
}

// loadChoice is the action that best relieves source, among those considered.
type loadChoice struct {
	model             *model
	source            *nodeModel
	refusesLeadership map[uint64]bool

	r      *rangeModel
	target *nodeModel
	// replaced is the voter that moves to target, or nil for a transfer of leadership.
	replaced *nodeModel
	gain     float64
}

// computeGain is positive if moving part from c.source to target, which also gains addedPart, clearly lowers the sum of the squared loads.
// A large part is weighed only against large ones: small ones can make room for it, and would otherwise keep two large ones on one node.
func (c *loadChoice) computeGain(target *nodeModel, part, addedPart float64) float64 {
	difference := c.source.load.total - target.load.total
	if part > c.model.loadLimits.largePart {
		difference = c.source.load.large - target.load.large
	}
	return part * (difference - part - addedPart - c.model.loadLimits.fair*loadMarginShare)
}

func (c *loadChoice) considerAction(r *rangeModel, replaced, target *nodeModel, gain float64) {
	if gain > c.gain {
		c.r, c.replaced, c.target, c.gain = r, replaced, target, gain
	}
}

func (c *loadChoice) canReceive(r *rangeModel, replaced, target *nodeModel) bool {
	return r.leader.outgoingCopyCount == 0 && canReplace(r, replaced, target) && !c.model.overfillsTarget(r, replaced, target)
}

func (c *loadChoice) considerRange(r *rangeModel, targets []*nodeModel) {
	switch {
	case !r.isBalanceable() || !r.isLoadCurrent():
	case r.leader == c.source:
		c.considerLeadership(r, targets)
	default:
		for _, target := range targets {
			if c.canReceive(r, c.source, target) {
				c.considerAction(r, c.source, target, copyGainShare*c.computeGain(target, r.getVoterPart(), 0))
			}
		}
	}
}

// considerLeadership offers the transfers of r. If every follower is too busy,
// it offers to replace the busiest with a node to which a later plan can transfer.
func (c *loadChoice) considerLeadership(r *rangeModel, targets []*nodeModel) {
	var busiest *nodeModel
	hasSuccessor := false
	for _, voter := range r.voters {
		gain := c.computeGain(voter, r.getLeaderPart(), 0)
		if hasSuccessor = hasSuccessor || gain > 0; voter.acceptsLeadership(c.refusesLeadership) {
			c.considerAction(r, nil, voter, gain)
		}
		if voter != c.source && (busiest == nil || voter.load.total > busiest.load.total) {
			busiest = voter
		}
	}
	// A successor that refuses counts too. Otherwise each failed transfer would cause another copy.
	if hasSuccessor || busiest == nil {
		return
	}
	for _, target := range targets {
		if target.acceptsLeadership(c.refusesLeadership) && c.canReceive(r, busiest, target) {
			c.considerAction(r, busiest, target, copyGainShare*c.computeGain(target, r.getLeaderPart(), r.getVoterPart()))
		}
	}
}

func (c *loadChoice) addAction() {
	switch m := c.model; {
	case c.r == nil:
	case c.replaced != nil:
		m.addAction(c.r, wire.PlacementAction_MOVE_REPLICA, c.replaced.id, c.target.id)
	case max(c.source.transferCount, c.target.transferCount) < maxTransfersPerNode:
		m.addAction(c.r, wire.PlacementAction_TRANSFER_LEADERSHIP, 0, c.target.id)
	}
}

// applyLoadChange moves the part of the load that action moves. It precedes the change of r.
func (m *model) applyLoadChange(r *rangeModel, action *wire.PlacementAction) {
	switch areLoadsAssigned := m.loadLimits.fair > 0; {
	case !areLoadsAssigned || !r.hasBalancedLoad():
	case action.Kind == wire.PlacementAction_TRANSFER_LEADERSHIP:
		m.movePart(r.leader, m.nodes[action.TargetNodeId], r.getLeaderPart())
	case action.Kind == wire.PlacementAction_MOVE_REPLICA:
		m.movePart(m.nodes[action.SourceNodeId], m.nodes[action.TargetNodeId], r.getVoterPart())
	}
}

// preservesLoadBalance reports whether part of r may move for the balance of counts or bytes, without causing a move for load.
func (m *model) preservesLoadBalance(r *rangeModel, part float64, source, target *nodeModel) bool {
	return !r.hasBalancedLoad() || part == 0 || target.load.total+part <= max(minFairLoad, countTransferShare*(source.load.total-part))
}

// mayMoveFollower is preservesLoadBalance for a follower. It also keeps the successors of an overloaded leader.
func (m *model) mayMoveFollower(r *rangeModel, source, target *nodeModel) bool {
	return !r.hasBalancedLoad() || r.isIdle() || !m.isOverloaded(r.leader) && m.preservesLoadBalance(r, r.getVoterPart(), source, target)
}
