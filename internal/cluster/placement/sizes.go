package placement

import (
	"context"
	"maps"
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

// FetchRangeSizes asks the live members for the sizes of the ranges that they
// lead, and returns them by range ID. It omits the ranges of a node that does not answer.
func FetchRangeSizes(ctx context.Context, client *rpc.Client, members []gossip.Member) map[uint64]int64 {
	nodeSizes := concurrent.Map(members, sizeCallConcurrency, func(member gossip.Member) map[uint64]int64 {
		if member.Liveness != gossip.Live {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, sizeCallTimeout)
		defer cancel()
		response := &wire.RangeSizesResponse{}
		if _, err := client.Call(ctx, member.Record.Address, methodGetRangeSizes, &wire.RangeSizesRequest{}, response, nil); err != nil {
			return nil
		}
		return response.SizeBytes
	})
	sizeBytes := map[uint64]int64{}
	for _, sizes := range nodeSizes {
		maps.Copy(sizeBytes, sizes)
	}
	return sizeBytes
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
