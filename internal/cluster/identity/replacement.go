package identity

import (
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// CheckMajorityRule returns nil if a majority of the voters of each of ranges, which are the ranges in the fenced store, is active.
//
// reports is by node ID, and must have been requested after the fence was durable. Of two nodes that are
// fenced together, at most one can then count the other. internal/verify/modelcheck/testdata/fence.pml checks the rule.
func CheckMajorityRule(fence *wire.Fence, ranges []*wire.RangeDescriptor, reports map[uint64]*wire.StoreReport) error {
	if fence.Kind != wire.Fence_OUTDATED {
		return errors.New("the store may hold the only copy of the history that a restore has discarded")
	}
	for _, descriptor := range ranges {
		// A copy of this node may be active elsewhere.
		if !descriptor.HasNodeMajority(func(nodeID uint64) bool {
			return nodeID != fence.NodeId && isActiveNode(reports[nodeID], fence.ClusterId)
		}) {
			return fmt.Errorf("no majority of the voters that the store lists for range %016x is active", descriptor.RangeId)
		}
	}
	return nil
}
