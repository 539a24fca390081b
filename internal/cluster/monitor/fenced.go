package monitor

import (
	"cmp"
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// FencedNode describes a running node whose store is fenced.
type FencedNode struct {
	ID        ID     `json:"id"`
	ClusterID ID     `json:"cluster_id"`
	Address   string `json:"address"`
	Evidence  string `json:"evidence"`
}

// listFencedNodes asks addresses, and the members of view that do not gossip. view may be nil. The result is ordered by address.
func listFencedNodes(ctx context.Context, client *rpc.Client, addresses []string, view *wire.ClusterStatusResponse) (nodes []FencedNode) {
	addresses = slices.Clone(addresses)
	for _, node := range view.GetNodes() {
		if !node.Record.IsReplaced && (node.Record.IsSuspected || gossip.Liveness(node.Liveness) != gossip.Live) {
			addresses = append(addresses, node.Record.Address)
		}
	}
	for nodeID, report := range identity.FetchReports(ctx, client, addresses) {
		if report.State == identity.Fenced {
			nodes = append(nodes, FencedNode{ID(nodeID), ID(report.ClusterId), report.Node.Address, report.Evidence})
		}
	}
	slices.SortFunc(nodes, func(a, b FencedNode) int { return cmp.Compare(a.Address, b.Address) })
	return nodes
}

// readFencedStatus describes a cluster of which only fenced nodes answer. Without any it returns viewError.
func (r *observer) readFencedStatus(ctx context.Context, client *rpc.Client, addresses []string, viewError error) (*Observation, error) {
	fencedNodes := listFencedNodes(ctx, client, addresses, nil)
	if len(fencedNodes) == 0 {
		return nil, viewError
	}
	view := &wire.ClusterStatusResponse{ClusterId: uint64(fencedNodes[0].ClusterID)}
	for _, fenced := range fencedNodes {
		record := &wire.NodeRecord{NodeId: uint64(fenced.ID), Address: fenced.Address}
		view.Nodes = append(view.Nodes, &wire.ClusterStatusResponse_Node{Record: record, Liveness: uint32(gossip.Unreachable)})
	}
	status := r.buildObservation(view, nil)
	status.FencedNodes = fencedNodes
	return status, nil
}
