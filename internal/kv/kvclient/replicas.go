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

// IsSealed asks a node whether the range of group takes no further payload. It reports false without an answer.
func (c *Client) IsSealed(ctx context.Context, group uint64) bool {
	return c.refreshRoute(ctx, group) == nil && c.routes.Find(group).GetRange().GetIsSealed()
}
