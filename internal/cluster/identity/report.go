package identity

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// FenceAdvice tells an operator how a fence ends.
const FenceAdvice = "A fenced node joins as a new one by itself if a majority of each of its ranges is active, so start the nodes that are down. " +
	"Otherwise stop it, and either run 'nereid node restore' on every node of its history to continue the cluster from that history, " +
	"or run 'nereid node reset' to discard its store. See 'Restore a cluster' in docs/backups.md."

// reportTimeout bounds how long one node can delay FetchReports.
const reportTimeout = 3 * time.Second

var methodReportStore = rpc.Method{ID: 67, Name: "report store state", Class: rpc.ClassRequest}

// RegisterHandler makes server answer FetchReports for store, whose node is self.
func RegisterHandler(server *rpc.Server, store *Store, self *wire.NodeRecord) {
	rpc.Handle(server, methodReportStore, func(context.Context, *wire.StoreReportRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		return &wire.StoreReport{
			Node: self, ClusterId: store.GetClusterID(), State: store.GetState(), Evidence: store.GetEvidence(), IsRestoreAnnounced: store.GetRecord().IsRestoreAnnounced,
		}, nil, nil
	})
}

// FetchReports asks all addresses at once. It returns the answers by node ID.
func FetchReports(ctx context.Context, client *rpc.Client, addresses []string) map[uint64]*wire.StoreReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	answers := concurrent.Map(addresses, concurrent.Unlimited, func(address string) *wire.StoreReport {
		report := &wire.StoreReport{}
		if _, err := client.Call(ctx, address, methodReportStore, nil, report, nil); err != nil {
			return nil
		}
		return report
	})
	reports := map[uint64]*wire.StoreReport{}
	for _, report := range answers {
		if report.GetNode() != nil {
			reports[report.Node.NodeId] = report
		}
	}
	return reports
}

// isActiveNode accepts nil.
func isActiveNode(report *wire.StoreReport, clusterID uint64) bool {
	return report != nil && report.ClusterId == clusterID && report.State == Active
}
