package lifecycle

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// redundancyTimeout bounds the wait for a node that does not answer.
const redundancyTimeout = 3 * time.Second

// ConfirmRedundancy returns nil if each range with a replica on formerID, a node that has stopped for
// good, has a leader and a majority of other voters that have every key and every byte.
func ConfirmRedundancy(ctx context.Context, client *rpc.Client, gossipCache *gossip.Cache, formerID uint64) error {
	var descriptors []*wire.RangeDescriptor
	var peerIDs []uint64
	for _, route := range gossipCache.ListRoutes() {
		if route.Range.FindReplica(formerID) != nil {
			descriptors = append(descriptors, route.Range)
			for _, member := range route.Range.Replicas {
				peerIDs = append(peerIDs, member.NodeId)
			}
		}
	}
	slices.Sort(peerIDs)
	ctx, cancel := context.WithTimeout(ctx, redundancyTimeout)
	defer cancel()
	reports, ledRanges := map[uint64]*wire.PeerReport{}, map[uint64]*wire.PeerReport_LedRange{}
	for _, report := range concurrent.Map(slices.Compact(peerIDs), concurrent.Unlimited, func(peerID uint64) *wire.PeerReport {
		report := &wire.PeerReport{}
		address, _ := gossipCache.ResolveAddress(peerID)
		if _, err := client.Call(ctx, address, methodGetReport, &wire.NodeRequest{NodeId: formerID}, report, nil); err != nil {
			return nil
		}
		return report
	}) {
		reports[report.GetNodeId()] = report
		for _, led := range report.GetLedRanges() {
			ledRanges[led.Range.RangeId] = led
		}
	}
	for _, descriptor := range descriptors {
		led := ledRanges[descriptor.RangeId]
		// After a split that the routes do not show yet, the leader's report covers only a part.
		if led == nil || led.Range.LastGroup != descriptor.LastGroup || !led.Range.HasMajority(func(member *wire.ReplicaDescriptor) bool {
			replica := reports[member.NodeId].GetReplicas()[descriptor.RangeId]
			return replica != nil && !replica.HasBacklog && replica.AppliedIndex >= led.CommitIndex
		}) {
			return fmt.Errorf("range %016x has no leader, or no majority with all of its bytes", descriptor.RangeId)
		}
	}
	return nil
}
