package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A node is a straggler once its processor has been saturated for stragglerDelay, while few other nodes were.
	stragglerDelay = 8 * time.Second
	// Time without saturation is subtracted at 1/stragglerDecayDivisor, because clients avoid a saturated node until it recovers.
	stragglerDecayDivisor = 8
	// stragglerHoldDuration follows the last saturation, which the loss of the leadership may itself have ended.
	stragglerHoldDuration = 5 * time.Minute
	// At most one in stragglerDivisor nodes is a straggler, so that a load which follows the leadership does not keep moving.
	stragglerDivisor = 4
)

// stragglerTable finds the nodes whose processors delay every request, by node ID.
type stragglerTable map[uint64]stragglerState

type stragglerState struct {
	saturatedDuration time.Duration
	// remainingHold is positive for a straggler.
	remainingHold time.Duration
}

// recordPressure accounts for the elapsed time since the last call.
func (t stragglerTable) recordPressure(clusterNodes []gossip.Node, elapsed time.Duration) {
	elapsed = min(elapsed, stragglerDelay/2) // One observation is no evidence of a duration.
	liveCount, saturatedCount := countSaturatedNodes(clusterNodes)
	maxCount, stragglerCount := max(1, liveCount/stragglerDivisor), len(t.listStragglers())
	for _, clusterNode := range clusterNodes {
		state := t[clusterNode.Record.NodeId]
		wasStraggler := state.remainingHold > 0
		state.remainingHold = max(state.remainingHold-elapsed, 0)
		isOutlier := isSaturated(clusterNode) && clusterNode.Record.Pressure.Resource == wire.Pressure_PROCESSOR && saturatedCount <= maxCount
		if isOutlier {
			state.saturatedDuration = min(state.saturatedDuration+elapsed, stragglerDelay)
		} else {
			state.saturatedDuration = max(state.saturatedDuration-elapsed/stragglerDecayDivisor, 0)
		}
		switch {
		case !isOutlier || state.saturatedDuration < stragglerDelay:
		case wasStraggler:
			state.remainingHold = stragglerHoldDuration
		case stragglerCount < maxCount:
			state.remainingHold, stragglerCount = stragglerHoldDuration, stragglerCount+1
		}
		t[clusterNode.Record.NodeId] = state
	}
	maps.DeleteFunc(t, func(nodeID uint64, state stragglerState) bool {
		return state == stragglerState{} || !slices.ContainsFunc(clusterNodes, func(clusterNode gossip.Node) bool { return clusterNode.Record.NodeId == nodeID })
	})
}

// listStragglers returns the value of View.StragglerIDs.
func (t stragglerTable) listStragglers() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(nodeID uint64) bool { return t[nodeID].remainingHold == 0 })
}

// planStragglerRelief transfers the metadata and system ranges of each straggler to their least loaded
// followers. A range that alone would overload any node stays, since it is the likely cause of the saturation.
func (m *model) planStragglerRelief(refusesLeadership map[uint64]bool) {
	for _, r := range m.ranges {
		if r.space.holdsPayloads() || !r.isChangeable || !r.leader.isStraggler || r.load.GetLeaderCores() > m.loadLimits.overload {
			continue
		}
		var target *nodeModel
		for _, voter := range r.voters {
			if voter.acceptsLeadership(refusesLeadership) && (target == nil || voter.load.total < target.load.total) {
				target = voter
			}
		}
		if target != nil && max(r.leader.transferCount, target.transferCount) < maxTransfersPerNode {
			m.addAction(r, wire.PlacementAction_TRANSFER_LEADERSHIP, 0, target.id).IsUrgent = true
		}
	}
}
