package payloadserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// WaitForMember returns once the member of descriptor on nodeID has synced its part of every payload that
// was acknowledged under an earlier generation, unless that part cannot be restored. The member needs its snapshot first.
func (s *Server) WaitForMember(ctx context.Context, descriptor *wire.RangeDescriptor, nodeID uint64) error {
	address, isKnown := s.config.ResolveAddress(nodeID)
	if !isKnown {
		return fmt.Errorf("node %016x has no known address", nodeID)
	}
	_, err := s.config.Client.Call(ctx, address, payloadclient.MethodCatchUp, &wire.CatchUpPayloadsRequest{NodeId: nodeID, Range: descriptor}, nil, nil)
	return err
}

func (s *Server) handleCatchUp(ctx context.Context, request *wire.CatchUpPayloadsRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := s.waitUntilServing(ctx, request.NodeId); err != nil {
		return nil, nil, err
	}
	replica, err := s.findReplica(request.Range)
	if err != nil {
		return nil, nil, err
	}
	// Every descriptor that lists a member is at least as new as its joining.
	if own := replica.GetDescriptor().FindReplica(request.NodeId); own.GetReplicaId() != request.Range.FindReplica(request.NodeId).GetReplicaId() {
		return nil, nil, fmt.Errorf("node %016x has the member {%v} of range %016x, which is not the requested one", request.NodeId, own, request.Range.RangeId)
	}
	defer s.needsBackfill.Store(true)
	for {
		switch err := s.backfillRange(ctx, replica, true); {
		case err == nil:
			return nil, nil, s.host.SyncWrites()
		case !errors.Is(err, errIncomplete) || errors.Is(err, payload.ErrNoSpace) || !clock.Sleep(ctx, backfillInterval):
			return nil, nil, err
		}
	}
}
