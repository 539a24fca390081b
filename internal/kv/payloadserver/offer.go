package payloadserver

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// offerDuration is how long after its last offer a node is a source of backfill.
const offerDuration = 4 * fullScanInterval

// offerParts tells the voters of descriptor that this node retains parts in store, and reports which of them
// the range may need. A move completes without a part that cannot be restored at that time.
func (s *Server) offerParts(ctx context.Context, store *payload.Store, descriptor *wire.RangeDescriptor, parts []*wire.PayloadReference) (areNeeded []bool) {
	inventoryContext, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	voters := slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member *wire.ReplicaDescriptor) bool { return member.Role == wire.ReplicaDescriptor_LEARNER })
	responses := concurrent.Map(voters, wire.MaxFragmentCount, func(voter *wire.ReplicaDescriptor) *wire.PayloadInventoryResponse {
		return s.queryInventory(inventoryContext, &wire.PayloadInventoryRequest{NodeId: voter.NodeId, Parts: parts, Group: descriptor.FirstGroup, OfferingNodeId: s.config.NodeID})
	})
	answers := map[uint64]*wire.PayloadInventoryResponse{}
	for index, response := range responses {
		if response.GetGeneration() == descriptor.Generation && len(response.GetHasKey()) == len(parts) {
			answers[voters[index].NodeId] = response
		}
	}
	// The retention does not record the slot of a fragment, so any voter may be the one that lacks it.
	isConclusive := len(answers) == len(voters) || descriptor.Code == nil && len(answers) > 0
	for index, part := range parts {
		hasKey, holderIDs := false, []uint64(nil)
		for _, voter := range voters {
			if answer := answers[voter.NodeId]; answer != nil && answer.HasKey[index] {
				if hasKey = true; answer.IsStored[index] {
					holderIDs = append(holderIDs, voter.NodeId)
				}
			}
		}
		isStored := len(holderIDs) > 0
		// The successor in a move has just verified its part. A survivor of a recovery may never have read its own.
		if isStored && (store != s.store || descriptor.Code == nil && len(holderIDs) == 1) {
			stored, err := store.FindReference(part.GetID())
			isStored = err == nil && (stored == nil || slices.ContainsFunc(holderIDs, func(nodeID uint64) bool { return s.canFetchPart(ctx, nodeID, stored) }))
		}
		areNeeded = append(areNeeded, !isStored && (hasKey || !isConclusive))
	}
	return areNeeded
}

// canFetchPart reports whether nodeID supplies all of part intact. A node that finds it corrupt records it as missing.
func (s *Server) canFetchPart(ctx context.Context, nodeID uint64, part *wire.PayloadReference) bool {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	address, _ := s.config.ResolveAddress(nodeID)
	data, err := payloadclient.Restore(ctx, s.config.Client, part, []payloadclient.Source{{Address: address}}, payloadclient.Interval{Length: int(part.Length)})
	data.Release()
	return err == nil
}

// queryInventory returns nil if the node does not answer.
func (s *Server) queryInventory(ctx context.Context, request *wire.PayloadInventoryRequest) *wire.PayloadInventoryResponse {
	address, isKnown := s.config.ResolveAddress(request.NodeId)
	if !isKnown {
		return nil
	}
	response, _ := payloadclient.QueryInventory(ctx, s.config.Client, address, request)
	return response
}

// acceptOffer reports, for each part of request, whether a key of replica names it.
func (s *Server) acceptOffer(replica *replication.Replica, request *wire.PayloadInventoryRequest) (hasKey []bool, err error) {
	s.backlogs.getEntry(replica).offerTimes.Store(request.OfferingNodeId, time.Now())
	hasKey = make([]bool, len(request.Parts))
	return hasKey, replica.View(func(*wire.RangeDescriptor) (err error) {
		for index := 0; index < len(hasKey) && err == nil; index++ {
			hasKey[index], err = s.store.HasKey(request.Parts[index].GetID())
		}
		return err
	})
}

// listOfferingMembers returns a member in every slot for each node that has offered parts to the range of descriptor.
func (s *Server) listOfferingMembers(descriptor *wire.RangeDescriptor) (members []*wire.ReplicaDescriptor) {
	replica, err := s.findReplica(descriptor)
	if err != nil {
		return nil
	}
	entry := s.backlogs.getEntry(replica)
	if summary := entry.summary.Load(); summary.lostCount+summary.abandonedCount == 0 {
		return nil
	}
	for nodeID, offerTime := range entry.offerTimes.Range {
		if time.Since(offerTime.(time.Time)) > offerDuration {
			entry.offerTimes.Delete(nodeID)
			continue
		}
		for slot := range max(descriptor.Code.GetFragmentCount(), 1) {
			members = append(members, &wire.ReplicaDescriptor{NodeId: nodeID.(uint64), Slot: uint32(slot)})
		}
	}
	return members
}
