package gossip

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Nodes with different histories exchange no records or routes, because those of a discarded history outrank the restored ones.

const historyWarningInterval = 10 * time.Second

func (d *Directory) buildHistoryReport() *wire.HistoryReport {
	report := d.config.History.BuildReport()
	report.Address = d.config.Self.Address
	if report.IsUnconfirmed {
		report.WitnessNodeIds = d.listWitnesses()
	}
	return report
}

// mergeHistory accepts nil, which stands for a history with the digest of the local one.
func (d *Directory) mergeHistory(report *wire.HistoryReport) historyRelation {
	if report == nil {
		return historyShared
	}
	previousDigest := d.config.History.getDigest()
	relation := d.config.History.mergeReport(report)
	if d.config.History.getDigest() != previousDigest {
		signal(d.addressSignal)
	}
	if relation != historyShared {
		d.historyWarningRate.Do(func() {
			d.config.Logger.Warn("ignoring a peer, because it or this node was restored to an earlier state than the other has seen", "address", report.Address)
		})
	}
	if relation == historyLater {
		d.config.OnLaterHistory(report)
	}
	return relation
}

// runRestoreChecks calls Config.OnExcluded once a call has reached a node that has discarded this history.
// A call from such a node proves nothing: it may be the test of a backup, at addresses of its own.
func (d *Directory) runRestoreChecks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case address := <-d.reportedAddresses:
			d.probeNode(ctx, &wire.NodeRecord{Address: address})
		case address := <-d.restoredAddresses:
			d.reportRestore(ctx, address)
			d.config.OnExcluded(fmt.Errorf("the node at %s and its peers were restored to a time before this node joined or last ran: "+
				"empty its data directory, and it joins as a new node", address))
			return
		}
	}
}

// reportRestore makes the partners probe address. Only the ring predecessor of a node does so by itself, so the others would serve until their turn.
func (d *Directory) reportRestore(ctx context.Context, address string) {
	peers := slices.DeleteFunc(d.listRing(), func(record *wire.NodeRecord) bool { return !isAnswering(record) })
	concurrent.Map(choosePartners(d.nodeID, peers), partnerCount, func(nodeID uint64) error {
		partner, _ := d.FindMember(nodeID)
		_, err := d.callGossip(ctx, partner.Record, &wire.GossipRequest{RestoredAddress: address})
		return err
	})
}

// offerAddress fills a channel of capacity 1 without blocking.
func offerAddress(channel chan<- string, address string) {
	select {
	case channel <- address:
	default:
	}
}
