package placement

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	sizeCallTimeout     = 2 * time.Second
	sizeCallConcurrency = 32
)

// fetchRangeReports asks the live members for the sizes and loads of the ranges that
// they lead. The result is parallel to members, and has nil for a node that does not answer.
func fetchRangeReports(ctx context.Context, client *rpc.Client, clusterNodes []gossip.Node) []*wire.RangeSizesResponse {
	return concurrent.Map(clusterNodes, sizeCallConcurrency, func(clusterNode gossip.Node) *wire.RangeSizesResponse {
		if clusterNode.Liveness != gossip.Live {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, sizeCallTimeout)
		defer cancel()
		response := &wire.RangeSizesResponse{}
		if _, err := client.Call(ctx, clusterNode.Record.Address, methodGetRangeSizes, &wire.RangeSizesRequest{}, response, nil); err != nil {
			return nil
		}
		return response
	})
}

func buildRangeReport(localStore *kvserver.Store) *wire.RangeSizesResponse {
	return &wire.RangeSizesResponse{
		SizeBytes: ListLeaderSizes(localStore), Loads: localStore.ListLeaderLoads(), AvoidsLeadership: localStore.GetHost().AvoidsLeadership(),
	}
}

// ListLeaderSizes returns the sizes of the ranges that the node leads, by range ID.
func ListLeaderSizes(localStore *kvserver.Store) map[uint64]int64 {
	sizeBytes := map[uint64]int64{}
	for _, status := range localStore.ListRanges() {
		if status.Replica.IsLeader() {
			sizeBytes[status.Replica.GetDescriptor().RangeId] = status.SizeBytes
		}
	}
	return sizeBytes
}
