package kvserver

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func (s *Store) handleDescribeReplicas(_ context.Context, request *wire.DescribeReplicasRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if len(request.Groups) > kvclient.MaxDescribedGroupCount {
		return nil, nil, fmt.Errorf("%w: it names %d groups, and the limit is %d", errInvalidRequest, len(request.Groups), kvclient.MaxDescribedGroupCount)
	}
	if err := s.beginMemberRequest(request.NodeId); err != nil {
		return nil, nil, err
	}
	defer s.tasks.EndTask()
	response := &wire.DescribeReplicasResponse{}
	for _, group := range request.Groups {
		if replica := s.host.FindReplica(group); replica != nil {
			response.Routes = append(response.Routes, replica.GetRoute())
		}
	}
	return response, nil, nil
}
