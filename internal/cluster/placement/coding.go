package placement

import (
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// codedRangesPerNode gives a node about as many coded replicas as it has replicated ones.
	codedRangesPerNode = 8
	codedSpaceWidth    = wire.FirstMetadataGroup - wire.FirstCodedGroup
)

// Coding is a cluster's setting for the coded space.
type Coding struct {
	// Code is nil if the cluster never codes.
	Code *wire.ErasureCode
	// RangeCount is the number of ranges with which the space begins. Zero selects one that grows with the number of nodes.
	RangeCount int
}

func (c Coding) getRangeCount(nodeCount int) int {
	if c.RangeCount > 0 {
		return c.RangeCount
	}
	return min(codedRangesPerNode*nodeCount, MaxInitialRangeCount)
}

// codingGoal is the state toward which the ranges of the coded space change.
type codingGoal int

const (
	keepCoding codingGoal = iota
	startCoding
	stopCoding
)

// chooseCodingGoal starts only with enough serving nodes, and never stops for a node that is
// drained or restarting. A lost failure domain is repaired within the others, as with three copies.
func (m *model) chooseCodingGoal(view View) codingGoal {
	var servingNodes, retainedNodes []*wire.NodeRecord
	survivorCount := 0
	for _, clusterNode := range view.Nodes {
		if m.nodes[clusterNode.Record.NodeId].isServing() {
			servingNodes = append(servingNodes, clusterNode.Record)
		}
		if clusterNode.IsRetained() {
			retainedNodes = append(retainedNodes, clusterNode.Record)
			if clusterNode.Liveness != gossip.Lost {
				survivorCount++
			}
		}
	}
	switch {
	case m.coding.Code == nil:
		return keepCoding
	case capacity.CanPlaceCode(servingNodes, m.coding.Code):
		return startCoding
	case (!capacity.CanPlaceCode(retainedNodes, m.coding.Code) || survivorCount < m.coding.Code.GetFragmentCount()) && !view.LacksSpaceForCopies:
		return stopCoding
	default:
		return keepCoding
	}
}

func (m *model) getExpectedVoterCount(r *rangeModel) int {
	if r.space == codedSpace && r.descriptor.Code == nil && m.codingGoal == startCoding {
		return m.coding.Code.GetFragmentCount()
	}
	return getExpectedVoterCount(r.descriptor, m.systemVoterCount)
}

// planCoding takes each range of the coded space one step toward m.codingGoal. planRepairs adds the voters.
func (m *model) planCoding() {
	for _, r := range m.ranges {
		if !r.isChangeable || r.leader.transferCount >= maxTransfersPerNode {
			continue
		}
		switch descriptor := r.descriptor; {
		case r.space == systemSpace && descriptor.LastGroup >= wire.FirstCodedGroup && m.codingGoal == startCoding:
			m.addAction(r, wire.PlacementAction_SPLIT, 0, 0).SplitGroup = wire.FirstCodedGroup
		case r.space != codedSpace:
		case descriptor.Code == nil:
			m.planRangeWithoutCode(r)
		case m.codingGoal == startCoding && descriptor.IsSealed, m.codingGoal == stopCoding && !descriptor.IsSealed:
			action := m.addAction(r, wire.PlacementAction_SET_CODE, 0, 0)
			action.Code, action.IsSealed = descriptor.Code, !descriptor.IsSealed
		case descriptor.IsSealed && r.sizeBytes == 0:
			m.addAction(r, wire.PlacementAction_SET_CODE, 0, 0)
		}
	}
}

func (m *model) planRangeWithoutCode(r *rangeModel) {
	switch expectedCount := m.getExpectedVoterCount(r); {
	case len(r.voters) > expectedCount:
		index := slices.IndexFunc(r.voters, func(voter *nodeModel) bool { return !voter.isLive() })
		if index < 0 {
			index = slices.IndexFunc(r.voters, func(voter *nodeModel) bool { return voter != r.leader })
		}
		if m.codingGoal != keepCoding || r.voters[index].liveness == gossip.Lost {
			m.addAction(r, wire.PlacementAction_REMOVE_VOTER, r.voters[index].id, 0)
		}
	case len(r.voters) == expectedCount && m.codingGoal == startCoding && !m.needsDomainSeparation(r):
		width := r.descriptor.LastGroup - r.descriptor.FirstGroup + 1
		if partCount := m.countCodedParts(width); partCount > 1 {
			m.addAction(r, wire.PlacementAction_SPLIT, 0, 0).SplitGroup = r.descriptor.FirstGroup + width/partCount*(partCount/2)
		} else {
			m.addAction(r, wire.PlacementAction_SET_CODE, 0, 0).Code = m.coding.Code
		}
	}
}

// countCodedParts returns the number of ranges with which width groups of the coded space begin.
func (m *model) countCodedParts(width uint64) uint64 {
	expectedWidth := codedSpaceWidth / uint64(m.coding.getRangeCount(max(len(m.servingNodes), 1)))
	return (width + expectedWidth/2) / expectedWidth
}

// needsDomainSeparation reports whether the loss of one of several domains would destroy the chunks that r coded.
func (m *model) needsDomainSeparation(r *rangeModel) bool {
	return slices.ContainsFunc(r.voters, func(voter *nodeModel) bool {
		return r.countDomainVoters(voter, nil) > int(m.coding.Code.ParityFragmentCount) &&
			slices.ContainsFunc(m.servingNodes, func(node *nodeModel) bool { return node.domain != voter.domain })
	})
}
