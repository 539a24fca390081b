package gossip

import (
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Nodes that return from snapshots of their machines cannot know it. If that is the whole cluster, a node that joined after
// the snapshots would retire every store. Its evidence alone therefore retires none, unless its own cluster serves without them.

// isRolledBackByUnknownNode reports whether report, from a node without a known epoch, shows that this node was rolled back.
func (d *Directory) isRolledBackByUnknownNode(report *wire.HistoryReport) bool {
	return d.config.History.GetEpoch(report.NodeId) == nil && !report.ServesEveryRange && d.showsRollback(report, d.nodeID) && !d.IsSoleVoter()
}

// showsRollback is false if report has a later epoch of nodeID than this node has.
func (d *Directory) showsRollback(report *wire.HistoryReport, nodeID uint64) bool {
	local := d.config.History.GetEpoch(nodeID)
	return local != nil && slices.ContainsFunc(report.History.GetEpochs(), func(remote *wire.NodeEpoch) bool {
		return remote.NodeId == nodeID && remote.Number <= local.Number && mergeEpochs(remote, local).IsRolledBack
	})
}

// assessRollback returns historyDiscarded if report shows the rollback of every witness too. Until then, one of them may have the later writes.
func (d *Directory) assessRollback(report *wire.HistoryReport) historyRelation {
	witnessIDs := d.listWitnesses()
	if len(witnessIDs) > 0 && !slices.ContainsFunc(witnessIDs, func(nodeID uint64) bool { return !d.showsRollback(report, nodeID) }) {
		return historyDiscarded
	}
	d.awaitedWitnessIDs.Store(&witnessIDs)
	return historyForeign
}

// updateAwaitedWitnesses ends the wait once all witnesses answer. One that has seen a later epoch has then marked this node.
func (d *Directory) updateAwaitedWitnesses() {
	isSilent := func(nodeID uint64) bool { return !d.isNodeAnswering(nodeID) }
	if nodeIDs := d.awaitedWitnessIDs.Load(); nodeIDs != nil && !slices.ContainsFunc(*nodeIDs, isSilent) {
		d.awaitedWitnessIDs.CompareAndSwap(nodeIDs, nil)
	}
}

// IsSoleVoter reports whether this node alone is the majority of a range.
func (d *Directory) IsSoleVoter() bool {
	isSelf := func(replica *wire.ReplicaDescriptor) bool { return replica.NodeId == d.nodeID }
	return slices.ContainsFunc(d.ListRoutes(), func(route *wire.Route) bool { return replication.HasQuorum(route.Range, isSelf) })
}

// servesEveryRange returns the value of wire.HistoryReport.ServesEveryRange.
func (d *Directory) servesEveryRange() bool {
	isCurrent := func(replica *wire.ReplicaDescriptor) bool {
		return d.isNodeAnswering(replica.NodeId) && !d.config.History.GetEpoch(replica.NodeId).GetIsRolledBack()
	}
	var nextGroup uint64
	for _, route := range d.ListRoutes() {
		if route.Range.FirstGroup > nextGroup || !replication.HasQuorum(route.Range, isCurrent) {
			return false
		}
		if route.Range.LastGroup == math.MaxUint64 {
			return true
		}
		nextGroup = route.Range.LastGroup + 1
	}
	return false
}
