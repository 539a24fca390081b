package placement

import (
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxCopiesPerNode limits the replicas that a node is sending, and the replicas that it is receiving.
	maxCopiesPerNode = 2
	// maxTransfersPerNode limits the actions that copy no data, at each node that they involve.
	maxTransfersPerNode = 8
)

// View is the input of Plan. Its maps are indexed by range ID.
type View struct {
	Nodes     []gossip.Node
	Routes    []*wire.Route
	SizeBytes map[uint64]int64
	Coding    Coding
	// Loads holds the last load that a leader has reported for each range.
	Loads map[uint64]*wire.RangeLoad
	// LacksSpaceForCopies keeps coded ranges from being sealed.
	LacksSpaceForCopies bool
	// ToleratesNoise accepts the imbalance of the data that hashing causes by chance.
	ToleratesNoise bool
	// RunningActions count as complete, and against the limits of their nodes.
	RunningActions map[uint64]*wire.PlacementAction
	// MergeBoundaries is indexed by group, and names the first groups of the ranges that merge with their left neighbors.
	MergeBoundaries map[uint64]bool
	// IsDeferred names ranges that get no action.
	IsDeferred map[uint64]bool
	// RefusesLeadership is indexed by node ID, and names the nodes that get no leadership for balance.
	RefusesLeadership map[uint64]bool
	// StragglerIDs names the nodes that give up the leadership of metadata and system ranges.
	StragglerIDs []uint64
	// ShareReductions is indexed by node ID, and holds the fraction of its replicas that a persistently slow node gives up.
	ShareReductions map[uint64]float64
}

// Assignment is an action and the leader that is to execute it.
type Assignment struct {
	Action       *wire.PlacementAction
	LeaderNodeID uint64
}

// Plan returns the actions to start now, at most one for each range. It is deterministic and does no I/O.
func Plan(view View) []Assignment {
	m := buildModel(view)
	m.planLearnerRemovals()
	m.planRepairs()
	m.planDecommissions()
	m.planCoding()
	m.planDomainSeparation()
	m.planLoadBalance(view.RefusesLeadership)
	m.planStragglerRelief(view.RefusesLeadership)
	m.planMerges(view)
	for s := range spaceCount {
		m.planReplicaBalance(s)
	}
	m.planSpaceBalance(view.RefusesLeadership)
	m.planLeaderBalance(view.RefusesLeadership)
	return m.actions
}

// addAction plans an action on r, which must be changeable. An ID that kind does not use is 0.
func (m *model) addAction(r *rangeModel, kind wire.PlacementAction_Kind, sourceNodeID, targetNodeID uint64) *wire.PlacementAction {
	action := &wire.PlacementAction{Kind: kind, Range: r.descriptor, SourceNodeId: sourceNodeID, TargetNodeId: targetNodeID}
	m.actions = append(m.actions, Assignment{Action: action, LeaderNodeID: r.leader.id})
	m.applyAction(r, action)
	return action
}

// canHold reports whether node is eligible for a new voter of r, regardless of failure domains and throttling.
func (n *nodeModel) canHold(r *rangeModel) bool {
	return n.isServing() && !r.hasVoter(n) && n.hasSpaceForReplica(r)
}

func (n *nodeModel) hasSpaceForReplica(r *rangeModel) bool {
	return n.availableBytes >= r.sizeBytes+capacity.ReplicaMarginBytes || n.availableBytes > 0 && r.hasFormerReplica(n)
}

// hasFormerReplica reports whether a recovery has taken r from node, which then retains its payloads.
func (r *rangeModel) hasFormerReplica(node *nodeModel) bool {
	return slices.ContainsFunc(r.descriptor.FormerReplicas, func(former *wire.ReplicaDescriptor) bool { return former.NodeId == node.id })
}

// canHoldWithRetiredSpace is canHold for a full node that retains the payloads of r, or frees its retired store as it receives them.
// It needs no margin, because it only regains what it had. Rows must fit at once, since the retired ones stay until the end.
func (n *nodeModel) canHoldWithRetiredSpace(r *rangeModel) bool {
	return n.isServing() && !r.hasVoter(n) && r.space.holdsPayloads() &&
		(r.hasFormerReplica(n) || n.retiredBytes > 0 && n.availableBytes+n.retiredBytes >= r.sizeBytes)
}

// canHoldMissingVoter is canHold with the smaller margin of capacity.HasSpaceForReplica.
func (n *nodeModel) canHoldMissingVoter(r *rangeModel) bool {
	return n.isServing() && !r.hasVoter(n) && r.isSizeKnown && capacity.HasSpaceForReplica(n.availableBytes, r.sizeBytes)
}

// canReceiveCopy gives a saturated node one replica at a time, so that necessary moves slow down but never stop.
func (n *nodeModel) canReceiveCopy() bool {
	return n.canReceiveUrgentCopy() && (!n.isSaturated || n.incomingCopyCount == 0)
}

func (n *nodeModel) canReceiveUrgentCopy() bool { return n.incomingCopyCount < maxCopiesPerNode }

// isSentByLeader is false in the coded space, where a new member fetches its fragments from any of the others.
func (r *rangeModel) isSentByLeader() bool { return r.space != codedSpace }

func (r *rangeModel) canSendCopy() bool {
	if !r.isChangeable || !r.isSentByLeader() {
		return r.isChangeable
	}
	if r.leader.isSaturated && !r.isRepairUrgent() {
		return r.leader.outgoingCopyCount == 0
	}
	return r.leader.outgoingCopyCount < maxCopiesPerNode
}
