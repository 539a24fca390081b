package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/wire"
)

// tolerancePercent is the deviation from a node's fair share that causes no action.
const tolerancePercent = 5

func (n *nodeModel) getTolerance(s space) int64 {
	return n.fairWeight[s] / 100 * tolerancePercent
}

func (n *nodeModel) hasDeficit(s space) bool {
	return -n.getExcessWeight(s) > n.getTolerance(s)
}

// planReplicaBalance moves followers from nodes above their fair weight to nodes below it.
func (m *model) planReplicaBalance(s space) {
	nodes := slices.Clone(m.liveNodes)
	slices.SortStableFunc(nodes, func(a, b *nodeModel) int { return cmp.Compare(a.getExcessWeight(s), b.getExcessWeight(s)) })
	hasThrottledDeficit := false
	for _, target := range nodes {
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
		var largest *rangeModel
		for _, r := range source.ranges[s] {
			if canMove(r, source, target) && (largest == nil || r.weight > largest.weight) {
				largest = r
			}
		}
		if largest == nil {
			continue
		}
		if r, otherSource := m.findMoveIntoExistingCopyset(s, target); r != nil {
			return r, otherSource
		}
		return largest, source
	}
	return nil, nil
}

// findMoveIntoExistingCopyset searches the ranges of the nodes that already share a range with target.
func (m *model) findMoveIntoExistingCopyset(s space, target *nodeModel) (*rangeModel, *nodeModel) {
	isSearched := map[*nodeModel]bool{target: true}
	for _, sharedRange := range target.ranges[s] {
		for _, peer := range sharedRange.voters {
			if isSearched[peer] {
				continue
			}
			isSearched[peer] = true
			for _, r := range peer.ranges[s] {
				for _, source := range r.voters {
					if canMove(r, source, target) && m.copysets[r.getCopyset()^source.id^target.id] {
						return r, source
					}
				}
			}
		}
	}
	return nil, nil
}

// isWorthMoving reports whether moving weight from source to target clearly
// lowers the sum of the squared excess weights. Any weight below the difference
// would lower it; the margin keeps a small change in size from reversing the move.
func isWorthMoving(s space, weight int64, source, target *nodeModel) bool {
	sourceExcess, targetExcess := source.getExcessWeight(s), target.getExcessWeight(s)
	return sourceExcess > 0 && targetExcess < 0 &&
		(sourceExcess > source.getTolerance(s) || target.hasDeficit(s)) &&
		weight+weight/4 <= sourceExcess-targetExcess
}

// canMove never selects the leader's replica. Two thirds of a node's replicas
// are followers, and moving one of those interrupts no request.
func canMove(r *rangeModel, source, target *nodeModel) bool {
	return isWorthMoving(r.space, r.weight, source, target) &&
		r.isBalanceable() && r.canSendCopy() && source != r.leader && target.canHold(r) &&
		(!r.usesDomain(target, source) || r.usesDomain(source, source))
}
