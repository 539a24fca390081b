package placement

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/directory"
	"github.com/nereidfs/nereid/internal/rpc"
	"github.com/nereidfs/nereid/internal/store"
	"github.com/nereidfs/nereid/internal/wire"
)

const (
	sizeCallTimeout     = 2 * time.Second
	sizeCallConcurrency = 32
)

// FetchRangeSizes asks the live members for the sizes of the ranges that they
// lead, and returns them by range ID. It omits the ranges of a node that does not answer.
func FetchRangeSizes(ctx context.Context, client *rpc.Client, members []directory.Member) map[uint64]int64 {
	sizeBytes := map[uint64]int64{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(sizeCallConcurrency)
	for _, member := range members {
		if member.Liveness != directory.Live {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, sizeCallTimeout)
			defer cancel()
			response := &wire.RangeSizesResponse{}
			if _, err := client.Call(ctx, member.Record.Address, methodGetRangeSizes, &wire.RangeSizesRequest{}, response, nil); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				maps.Copy(sizeBytes, response.SizeBytes)
			}
			return nil
		})
	}
	_ = calls.Wait()
	return sizeBytes
}

// ListLeaderSizes returns the sizes of the ranges that the node leads, by range ID.
func ListLeaderSizes(localStore *store.Store) map[uint64]int64 {
	sizeBytes := map[uint64]int64{}
	for _, status := range localStore.ListRanges() {
		if status.Replica.IsLeader() {
			sizeBytes[status.Replica.GetDescriptor().RangeId] = status.SizeBytes
		}
	}
	return sizeBytes
}
