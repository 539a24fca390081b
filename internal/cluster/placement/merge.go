package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// rangePair is two adjacent ranges.
type rangePair struct{ left, right *rangeModel }

func (p rangePair) getBoundary() uint64 { return p.right.descriptor.FirstGroup }

func (p rangePair) getSizeBytes() int64 { return p.left.sizeBytes + p.right.sizeBytes }

func (m *model) listMergeablePairs() (pairs []rangePair) {
	for index := 1; index < len(m.ranges); index++ {
		if left, right := m.ranges[index-1], m.ranges[index]; left.descriptor.IsMergeableWith(right.descriptor) {
			pairs = append(pairs, rangePair{left, right})
		}
	}
	return pairs
}

// mayMerge reports whether r is measured and has only healthy voters. A merge needs an answer from each.
func (r *rangeModel) mayMerge() bool {
	isMeasured := r.isSizeKnown && (r.space.holdsPayloads() || r.isLoadCurrent())
	return isMeasured && !slices.ContainsFunc(r.voters, func(voter *nodeModel) bool { return !voter.isServing() || voter.isSaturated })
}

// planMerges takes the ranges at each of view.MergeBoundaries one step toward their merge, the smallest first.
func (m *model) planMerges(view View) {
	pairs := slices.DeleteFunc(m.listMergeablePairs(), func(pair rangePair) bool { return !view.MergeBoundaries[pair.getBoundary()] })
	slices.SortStableFunc(pairs, func(a, b rangePair) int { return cmp.Compare(a.getSizeBytes(), b.getSizeBytes()) })
	isMerging := map[*rangeModel]bool{}
	for _, pair := range pairs {
		left, right := pair.left, pair.right
		isMergeable := left.mayMerge() && right.mayMerge() && len(left.voters) == len(right.voters)
		if !isMergeable || isMerging[left] || isMerging[right] {
			continue
		}
		mustWait := !left.isChangeable || !right.isChangeable || max(left.leader.transferCount, right.leader.transferCount) >= maxTransfersPerNode
		if mustWait || m.planMergeStep(pair, view.RefusesLeadership) {
			// Balancing would separate the replicas and the leaders again.
			isMerging[left], isMerging[right], left.isChangeable, right.isChangeable = true, true, false, false
		}
	}
}

// planMergeStep gives the smaller range the nodes and then the leader of the larger one. It reports whether the merge is possible.
func (m *model) planMergeStep(pair rangePair, refusesLeadership map[uint64]bool) bool {
	larger, smaller := pair.left, pair.right
	if larger.sizeBytes < smaller.sizeBytes {
		larger, smaller = smaller, larger
	}
	switch {
	case !larger.descriptor.IsAlignedWith(smaller.descriptor):
		return m.planAlignment(smaller, larger, refusesLeadership)
	case smaller.leader == larger.leader:
		m.addAction(pair.right, wire.PlacementAction_MERGE, 0, 0)
	case refusesLeadership[larger.leader.id]:
		return false
	default:
		m.addAction(smaller, wire.PlacementAction_TRANSFER_LEADERSHIP, 0, larger.leader.id)
	}
	return true
}

// planAlignment reports whether a voter of r can move toward the nodes of neighbor.
func (m *model) planAlignment(r, neighbor *rangeModel, refusesLeadership map[uint64]bool) bool {
	switch source, target := m.findAligningMove(r, neighbor); {
	case source == nil:
		return false
	case source == r.leader:
		index := slices.IndexFunc(r.voters, func(voter *nodeModel) bool { return voter != source && !refusesLeadership[voter.id] })
		if index < 0 {
			return false
		}
		m.addAction(r, wire.PlacementAction_TRANSFER_LEADERSHIP, 0, r.voters[index].id)
	case r.canSendCopy() && target.canReceiveCopy():
		m.addAction(r, wire.PlacementAction_MOVE_REPLICA, source.id, target.id)
	}
	return true
}

// findAligningMove returns the leader as source only if no follower can move, and nil if no voter can.
func (m *model) findAligningMove(r, neighbor *rangeModel) (source, target *nodeModel) {
	// If only the slots of a code differ, a third node must first take one.
	hasSameNodes := r.getCopyset() == neighbor.getCopyset()
	for _, member := range r.descriptor.Replicas {
		if neighbor.descriptor.HasCounterpart(member) {
			continue
		}
		voter := m.nodes[member.NodeId]
		index := slices.IndexFunc(m.servingNodes, func(node *nodeModel) bool {
			isAligning := hasSameNodes || neighbor.descriptor.HasCounterpart(&wire.ReplicaDescriptor{NodeId: node.id, Slot: member.Slot})
			return isAligning && canReplace(r, voter, node)
		})
		if index >= 0 && (source == nil || source == r.leader) {
			source, target = voter, m.servingNodes[index]
		}
	}
	return source, target
}
