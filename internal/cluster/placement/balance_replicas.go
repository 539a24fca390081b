package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// newCopysetCost weighs a new copyset against an imbalance in the replica counts.
const newCopysetCost = 4

func (n *nodeModel) hasDeficit(s space) bool {
	return -n.getExcessWeight(s) > n.tolerance[s]
}

// planReplicaBalance moves followers from nodes above their fair weight to nodes below it.
func (m *model) planReplicaBalance(s space) {
	nodes := slices.Clone(m.servingNodes)
	slices.SortStableFunc(nodes, func(a, b *nodeModel) int { return cmp.Compare(a.getExcessWeight(s), b.getExcessWeight(s)) })
	hasThrottledDeficit := false
	for _, target := range nodes {
		if target.isSaturated {
			continue
		}
		// The excess of the sources is reserved for the nodes that need it, or replicas would move twice.
		if hasThrottledDeficit && !target.hasDeficit(s) {
			continue
		}
		for target.canReceiveCopy() {
			r, source := m.findMove(s, nodes, target)
			if r == nil {
				break
			}
			m.addAction(r, wire.PlacementAction_MOVE_REPLICA, source.id, target.id)
		}
		hasThrottledDeficit = hasThrottledDeficit || target.hasDeficit(s) && !target.canReceiveCopy()
	}
}

// findMove returns a replica to move to target, or nil. nodes is in order of increasing excess weight.
func (m *model) findMove(s space, nodes []*nodeModel, target *nodeModel) (*rangeModel, *nodeModel) {
	for _, source := range slices.Backward(nodes) {
		if !isWorthMoving(s, m.baseWeight[s], source, target) {
			continue
		}
		best := moveChoice{model: m, target: target}
		for _, r := range source.ranges[s] {
			best.considerMove(r, source)
		}
		if best.r != nil {
			m.considerPeerRanges(s, &best)
			return best.r, best.source
		}
	}
	return nil, nil
}

// considerPeerRanges offers the ranges of the nodes that already share a range
// with the target, because only those can move into an existing copyset.
func (m *model) considerPeerRanges(s space, best *moveChoice) {
	isSearched := map[*nodeModel]bool{best.target: true}
	for _, sharedRange := range best.target.ranges[s] {
		for _, peer := range sharedRange.voters {
			if isSearched[peer] {
				continue
			}
			isSearched[peer] = true
			for _, r := range peer.ranges[s] {
				for _, source := range r.voters {
					if m.canMove(r, source, best.target) && m.keepsCopysets(r, source, best.target) {
						best.considerMove(r, source)
					}
				}
			}
		}
	}
}

func (m *model) keepsCopysets(r *rangeModel, source, target *nodeModel) bool {
	return m.copysets[r.getCopyset()^source.id^target.id]
}

// moveChoice is the cheapest move to target among those considered.
type moveChoice struct {
	model  *model
	target *nodeModel
	r      *rangeModel
	source *nodeModel
	cost   float64
}

// considerMove prefers a range whose size keeps the replicas of both nodes near
// the mean size. Nodes of equal weight then also have equal counts, and so
// receive equal shares of the new writes.
func (c *moveChoice) considerMove(r *rangeModel, source *nodeModel) {
	if !c.model.canMove(r, source, c.target) {
		return
	}
	meanWeight := float64(c.model.meanWeight[r.space])
	// The skew of a node is the number of replicas that it lacks for its weight.
	getSkew := func(node *nodeModel) float64 {
		return float64(node.weight[r.space])/meanWeight - float64(node.voterCount[r.space])
	}
	// This is half of the change in the sum of the squared skews.
	rangeSkew := float64(r.weight)/meanWeight - 1
	cost := rangeSkew * (getSkew(c.target) - getSkew(source) + rangeSkew)
	if !c.model.keepsCopysets(r, source, c.target) {
		cost += newCopysetCost
	}
	if c.r == nil || cost < c.cost {
		c.r, c.source, c.cost = r, source, cost
	}
}

// isWorthMoving reports whether moving weight from source to target clearly
// lowers the sum of the squared excess weights. Any weight below the difference
// would lower it; the margin keeps a small change in size from reversing the move.
func isWorthMoving(s space, weight int64, source, target *nodeModel) bool {
	sourceExcess, targetExcess := source.getExcessWeight(s), target.getExcessWeight(s)
	return sourceExcess > 0 && targetExcess < 0 &&
		(sourceExcess > source.tolerance[s] || target.hasDeficit(s)) &&
		weight+weight/4 <= sourceExcess-targetExcess
}

// canMove never selects the leader's replica. Two thirds of a node's replicas
// are followers, and moving one of those interrupts no request.
func (m *model) canMove(r *rangeModel, source, target *nodeModel) bool {
	return isWorthMoving(r.space, r.weight, source, target) &&
		r.isBalanceable() && r.canSendCopy() && source != r.leader && canReplace(r, source, target) &&
		!m.overfillsTarget(r, source, target) && m.mayMoveFollower(r, source, target)
}

// canReplace reports whether target can hold r, and leaves it in at least as many failure domains as source.
func canReplace(r *rangeModel, source, target *nodeModel) bool {
	return target.canHold(r) && r.countDomainVoters(target, source) <= r.countDomainVoters(source, source)
}
