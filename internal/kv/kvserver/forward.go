package kvserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// forwardRequest passes request to the leader, for a client that reaches this follower but not that leader.
//
// The client cannot tell that from a failed leader. The call therefore ends
// when this replica's leader changes, so that it never prolongs a failover.
func (s *Store) forwardRequest(ctx context.Context, request *wire.RangeRequest) (*wire.RangeResponse, *buffer.Buffer, error) {
	replica := s.host.FindReplica(request.Group)
	if replica == nil {
		return nil, nil, errNoReplica
	}
	leadershipChanged, route := replica.WatchLeadership(), replica.GetRoute()
	if route.LeaderNodeId != request.UnreachableNodeId {
		return nil, nil, replication.ErrNotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-leadershipChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	request.UnreachableNodeId = 0
	if read := request.GetRead(); read != nil && slices.ContainsFunc(read.Reads, func(read *wire.Read) bool { return read.GetSubscribe() == nil }) {
		// The client could not poll for recalls. A subscriber also learns of changes from its renewals.
		read.LeaseClientId = 0
	}
	response, responseAttachment, err := s.router.Forward(ctx, route.LeaderNodeId, request)
	if err != nil {
		return nil, nil, fmt.Errorf("forward to the leader: %w", err)
	}
	response.IsForwarded = true
	return response, responseAttachment, nil
}
