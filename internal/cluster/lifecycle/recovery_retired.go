package lifecycle

import (
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// RetiredStoreAdvice tells the operator what to do if NeedsRetiredStores is true.
const RetiredStoreAdvice = "Running nodes have renamed their stores to stale-ID, and those may hold the only replicas. Keep them, and start any node that is down. " +
	"If the whole cluster was restored, reinstate them: see 'Backups and disk snapshots' in docs/operations.md."

// NeedsRetiredStores reports whether a range has no voter among survivorIDs, and a majority among retiredIDs.
// Groups without a descriptor count too, because no running node may remember the route of such a range.
func NeedsRetiredStores(descriptors []*wire.RangeDescriptor, survivorIDs, retiredIDs []uint64) bool {
	isRetired := func(nodeID uint64) bool { return slices.Contains(retiredIDs, nodeID) }
	isSurvivingVoter := func(replica *wire.ReplicaDescriptor) bool {
		return replica.Role != wire.ReplicaDescriptor_LEARNER && slices.Contains(survivorIDs, replica.NodeId)
	}
	return len(retiredIDs) > 0 && slices.ContainsFunc(divideGroups(descriptors), func(i interval) bool {
		return i.newest == nil || i.newest.HasNodeMajority(isRetired) && !slices.ContainsFunc(i.newest.Replicas, isSurvivingVoter)
	})
}

// HasAnyMajority reports whether the nodes for which isCounted is true are a majority of any of descriptors.
func HasAnyMajority(descriptors []*wire.RangeDescriptor, isCounted func(nodeID uint64) bool) bool {
	return slices.ContainsFunc(descriptors, func(descriptor *wire.RangeDescriptor) bool { return descriptor.HasNodeMajority(isCounted) })
}
