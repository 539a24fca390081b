package testcluster

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// MergeRanges undoes SplitRange of boundary, and waits for the successor's leader. Both ranges must be on the same nodes.
func (c *Cluster) MergeRanges(boundary uint64) {
	c.t.Helper()
	c.TransferLeadership(boundary, c.WaitForLeader(boundary-1))
	require.NoError(c.t, c.retryOnLeader(boundary, func(ctx context.Context, leader *replication.Replica, leaderIndex int) error {
		if leader.GetDescriptor().FirstGroup != boundary {
			return nil
		}
		return c.sendAction(ctx, leader, leaderIndex, &wire.PlacementAction{Kind: wire.PlacementAction_MERGE})
	}), "merge at group %x", boundary)
}
