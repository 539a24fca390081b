package kvclient

import (
	"context"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// ListReplicas returns the members of the range of group, by its cached route if there is one. The caller must not modify them.
func (c *Client) ListReplicas(ctx context.Context, group uint64) ([]*wire.ReplicaDescriptor, error) {
	route, err := c.findRoute(ctx, group)
	return route.GetRange().GetReplicas(), err
}
