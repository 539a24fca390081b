package placement

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The weights count requests too, and tolerate an imbalance that can exceed the free space of a small or a nearly full disk.
// This step therefore evens out the free space. It derives that from the sizes of the ranges,
// because a disk shows the effect of a move only after a delay, and would cause further moves until then.
const (
	// minSpaceMoveBytes is the smallest replica that is worth moving for its space.
	minSpaceMoveBytes = 1 << 20
	// maxTargetsPerDomain exceeds the voters of any range.
	maxTargetsPerDomain = 9
)

// getFreeShare returns the part of the node's usable space that its replicas and addedBytes leave free.
func (n *nodeModel) getFreeShare(addedBytes int64) float64 {
	return 1 - float64(n.replicaBytes+addedBytes)/float64(max(n.usableBytes, 1))
}

// assignUsableBytes takes the records of m.servingNodes, in the same order.
func (m *model) assignUsableBytes(records []*wire.NodeRecord) {
	var total nodeModel
	capacities := capacity.ListCapacities(records)
	for index, usableBytes := range capacity.ListUsableBytes(records) {
		node := m.servingNodes[index]
		node.usableBytes, node.sharesDisk = int64(usableBytes), capacities[index] < float64(records[index].CapacityBytes)
		// The size of a range counts its rows before their compression.
		node.replicaBytes = min(node.replicaBytes, int64(records[index].UsedBytes))
		total.usableBytes, total.replicaBytes = total.usableBytes+node.usableBytes, total.replicaBytes+node.replicaBytes
	}
	m.minFreeShare = wire.OverfillRatio * total.getFreeShare(0)
}

// isOverfilled is false on a shared disk, where the usable space of a node follows from what it stores.
func (m *model) isOverfilled(node *nodeModel, addedBytes int64) bool {
	return !node.sharesDisk && m.minFreeShare > 0 && node.getFreeShare(addedBytes) < m.minFreeShare
}

// overfillsTarget reports whether planSpaceBalance could reverse a move of r.
func (m *model) overfillsTarget(r *rangeModel, source, target *nodeModel) bool {
	return m.isOverfilled(target, r.sizeBytes) && target.getFreeShare(r.sizeBytes) < source.getFreeShare(0)
}

// planSpaceBalance gives each overfilled node one action, the fullest first.
func (m *model) planSpaceBalance(refusesLeadership map[uint64]bool) {
	nodes := slices.Clone(m.servingNodes)
	slices.SortStableFunc(nodes, func(a, b *nodeModel) int { return cmp.Compare(a.getFreeShare(0), b.getFreeShare(0)) })
	var targets []*nodeModel
	targetCounts := map[string]int{}
	for _, node := range slices.Backward(nodes) {
		if node.canReceiveCopy() && targetCounts[node.domain] < maxTargetsPerDomain {
			targets = append(targets, node)
			targetCounts[node.domain]++
		}
	}
	for _, source := range nodes {
		if !m.isOverfilled(source, 0) {
			continue
		}
		if r, target := findSpaceMove(source, targets, false); r != nil {
			m.addAction(r, wire.PlacementAction_MOVE_REPLICA, source.id, target.id)
		} else if r, _ := findSpaceMove(source, targets, true); r != nil {
			canLead := func(voter *nodeModel) bool {
				return voter != source && voter.isServing() && !refusesLeadership[voter.id]
			}
			if index := slices.IndexFunc(r.voters, canLead); index >= 0 && source.transferCount == 0 {
				m.addAction(r, wire.PlacementAction_TRANSFER_LEADERSHIP, 0, r.voters[index].id)
			}
		}
	}
}

// findSpaceMove returns the largest of the followers, or of the leaders, on source that leaves
// one of targets clearly more free space than source has now. The emptiest of targets are first.
func findSpaceMove(source *nodeModel, targets []*nodeModel, isLeader bool) (best *rangeModel, bestTarget *nodeModel) {
	// A move of rows takes several times their size on both disks, until they are compacted.
	for _, s := range []space{dataSpace, codedSpace} {
		for _, r := range source.ranges[s] {
			if r.sizeBytes < minSpaceMoveBytes || best != nil && r.sizeBytes <= best.sizeBytes ||
				(r.leader == source) != isLeader || !r.isBalanceable() || !r.canSendCopy() {
				continue
			}
			for _, target := range targets {
				if target.getFreeShare(r.sizeBytes+r.sizeBytes/4) <= source.getFreeShare(0) {
					break
				}
				if target.canReceiveCopy() && canReplace(r, source, target) {
					best, bestTarget = r, target
					break
				}
			}
		}
	}
	return best, bestTarget
}
