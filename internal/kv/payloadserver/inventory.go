package payloadserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// inventoryTimeout moves on from a peer that is alive but whose disk is stalled.
const inventoryTimeout = 2 * time.Second

func (s *Server) handleInventory(ctx context.Context, request *wire.PayloadInventoryRequest, _ *buffer.Buffer) (_ rpc.Message, _ *buffer.Buffer, err error) {
	if len(request.Parts) > payloadclient.MaxInventoryCount {
		return nil, nil, fmt.Errorf("the inventory query has %d parts, and the limit is %d", len(request.Parts), payloadclient.MaxInventoryCount)
	}
	if err := s.waitUntilServing(ctx, request.NodeId); err != nil {
		return nil, nil, err
	}
	response := &wire.PayloadInventoryResponse{IsStored: make([]bool, len(request.Parts))}
	replica := s.host.FindReplica(request.Group)
	hasReplica := request.Group != 0 && replica != nil
	if hasReplica {
		response.Generation = replica.GetDescriptor().Generation
		// A crash must not take the replica back to a generation under which it could still acknowledge.
		if err := s.config.Engine.Sync(); err != nil {
			return nil, nil, err
		}
		if request.OfferingNodeId != 0 {
			if response.HasKey, err = s.acceptOffer(replica, request); err != nil {
				return nil, nil, err
			}
		}
	}
	for index, part := range request.Parts {
		if response.IsStored[index], err = s.store.IsStored(part); err != nil {
			return nil, nil, err
		}
	}
	if hasReplica {
		response.CommitIndex = replica.GetStatus().CommitIndex
	}
	return response, nil, nil
}

// queryPeerInventories sets the sources of parts. It reports whether these include all that a majority,
// this member included if it votes, will ever acknowledge under a generation below that of descriptor.
// commitIndex is the highest one among the members that answered.
func (s *Server) queryPeerInventories(ctx context.Context, descriptor *wire.RangeDescriptor, parts []*missingPart) (isConclusive bool, commitIndex uint64) {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	self := descriptor.FindReplica(s.config.NodeID)
	peers := slices.DeleteFunc(slices.Concat(descriptor.Replicas, descriptor.FormerReplicas, s.listOfferingMembers(descriptor)), func(member *wire.ReplicaDescriptor) bool { return member == self })
	responses := concurrent.Map(peers, wire.MaxFragmentCount, func(peer *wire.ReplicaDescriptor) *wire.PayloadInventoryResponse {
		request := &wire.PayloadInventoryRequest{NodeId: peer.NodeId, Group: descriptor.FirstGroup}
		for _, part := range parts {
			request.Parts = append(request.Parts, part.reference.GetStoredPart(peer.Slot))
		}
		return s.queryInventory(ctx, request)
	})
	for peerIndex, peer := range peers {
		address, _ := s.config.ResolveAddress(peer.NodeId)
		if slices.Contains(descriptor.Replicas, peer) {
			commitIndex = max(commitIndex, responses[peerIndex].GetCommitIndex())
		}
		for index, isStored := range responses[peerIndex].GetIsStored() {
			if part := parts[index]; isStored {
				part.sources = append(part.sources, payloadclient.Source{Address: address, Index: part.reference.GetFragmentIndex(peer.Slot)})
			}
		}
	}
	return descriptor.HasMajority(func(member *wire.ReplicaDescriptor) bool {
		return member == self || responses[slices.Index(peers, member)].GetGeneration() >= max(descriptor.Generation, 1)
	}), commitIndex
}
