package gossip

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Of old copies and the nodes that have continued after them, one side loses its writes. A side therefore serves only while it is certain to remain.

// CheckRestore returns an error while the node must serve no request, because its history is or may be discarded.
func (d *Directory) CheckRestore() error {
	switch report := d.pendingRestore.Load(); {
	case d.isProvisional.Load():
		return errors.New("the data directory is a copy, and nodes with a later state may not have found it yet")
	case d.isDiscarded.Load() || d.config.History.GetEpoch(d.nodeID).GetIsRolledBack():
		return errors.New("a restore has separated this node from the cluster")
	case report != nil && !d.isAnyNodeOfCopyAnswering(report):
		return fmt.Errorf("the node at %s runs on a backup whose other nodes are all down, so the cluster may be in a restore that discards every write: "+
			"complete that restore, or stop that node", report.Address)
	}
	return nil
}

// AcceptHistory ends the effect of Config.IsProvisional.
func (d *Directory) AcceptHistory() { d.isProvisional.Store(false) }

// listWitnesses returns the value of wire.HistoryReport.WitnessNodeIds.
func (d *Directory) listWitnesses() (nodeIDs []uint64) {
	for _, route := range d.ListRoutes() {
		for _, replica := range route.Range.Replicas {
			if replica.NodeId != d.nodeID && route.Range.FindReplica(d.nodeID) != nil {
				nodeIDs = append(nodeIDs, replica.NodeId)
			}
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// mayDiscardHistory is false for a copy without a range, which is never confirmed,
// and for one that gives up its store because this cluster serves and has retained none of its witnesses.
func (d *Directory) mayDiscardHistory(report *wire.HistoryReport) bool {
	isRetained := func(nodeID uint64) bool {
		member, isKnown := d.FindMember(nodeID)
		return isKnown && member.IsRetained()
	}
	lacksMajority := func(route *wire.Route) bool { return !d.HasLiveMajority(route.Range) }
	return len(report.WitnessNodeIds) > 0 && (slices.ContainsFunc(report.WitnessNodeIds, isRetained) || slices.ContainsFunc(d.ListRoutes(), lacksMajority))
}

// isAnyNodeOfCopyAnswering reports whether a node that the copy knows runs in this history, so that the restore is not that of the whole cluster.
func (d *Directory) isAnyNodeOfCopyAnswering(report *wire.HistoryReport) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	isNodeAnswering := func(nodeID uint64) bool {
		entry, isKnown := d.members[nodeID]
		return isKnown && isAnswering(entry.record)
	}
	return slices.ContainsFunc(report.WitnessNodeIds, isNodeAnswering) ||
		slices.ContainsFunc(report.History.GetEpochs(), func(epoch *wire.NodeEpoch) bool { return isNodeAnswering(epoch.NodeId) })
}

// runPendingRestoreChecks clears pendingRestore when a probe of its address no longer replaces it.
func (d *Directory) runPendingRestoreChecks(ctx context.Context) {
	warningRate := rate.Sometimes{Interval: historyWarningInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.restoreSignal:
		}
		for isCleared := false; !isCleared; {
			if err := d.CheckRestore(); err != nil {
				warningRate.Do(func() { d.config.Logger.Warn("serving no request", "cause", err) })
				d.reportRestore(ctx, d.pendingRestore.Load().GetAddress())
			}
			if !clock.Sleep(ctx, idleInterval) {
				return
			}
			report := d.pendingRestore.Load()
			d.probeNode(ctx, &wire.NodeRecord{Address: report.GetAddress()})
			isCleared = d.pendingRestore.CompareAndSwap(report, nil)
		}
	}
}
