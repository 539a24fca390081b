package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// planLeaderBalance transfers leadership away from the nodes that lead the most ranges.
func (m *model) planLeaderBalance(refusesLeadership map[uint64]bool) {
	nodes := slices.Clone(m.servingNodes)
	slices.SortStableFunc(nodes, func(a, b *nodeModel) int { return cmp.Compare(b.countLeaders(), a.countLeaders()) })
	minGain := len(m.ranges) * tolerancePercent / 100 / max(len(nodes), 1)
	// Each pass gives a node one transfer, so that a throttled target is shared among the sources.
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, source := range nodes {
			if r, target := m.findTransfer(source, minGain, refusesLeadership); r != nil {
				m.addAction(r, wire.PlacementAction_TRANSFER_LEADERSHIP, 0, target.id)
				hasProgress = true
			}
		}
	}
}

func (n *nodeModel) acceptsLeadership(refusesLeadership map[uint64]bool) bool {
	return n.isServing() && !n.isSaturated && !n.isStraggler && !refusesLeadership[n.id]
}

// findTransfer returns the best transfer from source with a gain above minGain.
// It returns nil if that transfer is throttled, because a worse one would have to be corrected later.
func (m *model) findTransfer(source *nodeModel, minGain int, refusesLeadership map[uint64]bool) (*rangeModel, *nodeModel) {
	var bestRange *rangeModel
	var bestTarget *nodeModel
	for s := range spaceCount {
		for _, r := range source.ranges[s] {
			if r.leader != source || !r.isChangeable {
				continue
			}
			for _, target := range r.voters {
				gain := getTransferGain(s, source, target)
				if gain > minGain && target.acceptsLeadership(refusesLeadership) && m.preservesLoadBalance(r, r.getLeaderPart(), source, target) {
					minGain, bestRange, bestTarget = gain, r, target
				}
			}
		}
	}
	if bestRange == nil || max(source.transferCount, bestTarget.transferCount) >= maxTransfersPerNode {
		return nil, nil
	}
	return bestRange, bestTarget
}

// getTransferGain returns half of the decrease in the sum, over all nodes, of
// the squared leader count of each space plus twice the squared total count.
func getTransferGain(s space, source, target *nodeModel) int {
	return source.leaderCount[s] - target.leaderCount[s] - 1 + 2*(source.countLeaders()-target.countLeaders()-1)
}
