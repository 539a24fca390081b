package kvclient

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// routeCheckInterval is the first period after which a slow bulk call looks for a new leader.
	routeCheckInterval = 250 * time.Millisecond
	// followerTimeout is how long a bulk call waits for a follower before it turns to the leader.
	followerTimeout = 500 * time.Millisecond
	// slowPeriod is how long a node counts as slow after it has delayed a transfer.
	slowPeriod = 5 * time.Second
)

func (c *Client) markSlow(nodeID uint64) {
	c.slowUntil.Store(nodeID, time.Now().Add(slowPeriod))
}

func (c *Client) isSlow(nodeID uint64) bool {
	slowUntil, wasSlow := c.slowUntil.Load(nodeID)
	return wasSlow && time.Now().Before(slowUntil.(time.Time))
}

func (c *Client) isDelayedByOwnLink(nodeID uint64) bool {
	address, _ := c.getAddress(nodeID)
	return c.rpc.IsDelayedByOwnLink(address)
}

// GetPressure returns nil unless the node has recently been saturated or stalled. It does not block.
func (c *Client) GetPressure(nodeID uint64) *wire.Pressure {
	address, _ := c.getAddress(nodeID)
	return c.pressures.GetPressure(address)
}

// cancelIfSlowFollower returns a context that ends once followerTimeout has
// passed and another node than nodeID leads the range of group and is not saturated, unless the call waits in a queue that advances.
//
// A node with a slow disk gives up its leadership, but cannot say so to a bulk
// call that waits for that disk. A call to the leader is never canceled, so
// overload causes at most one repetition.
func (c *Client) cancelIfSlowFollower(ctx context.Context, nodeID, group uint64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(followerTimeout, func() {
		intervals := backoff.Exponential{Initial: routeCheckInterval, Max: slowPeriod}
		for checkCount := 0; ; checkCount++ {
			leaderNodeID := c.routes.Find(group).GetLeaderNodeId()
			hasIdleLeader := leaderNodeID != 0 && leaderNodeID != nodeID && !c.GetPressure(leaderNodeID).IsSaturated()
			if address, _ := c.getAddress(nodeID); hasIdleLeader && !c.isDelayedByOwnLink(nodeID) && !c.rpc.IsQueued(ctx, address) {
				c.markSlow(nodeID)
				cancel()
			}
			if !clock.Sleep(ctx, intervals.GetDelay(checkCount)) {
				return
			}
			// After a failure the cached route is still the best one.
			_ = c.refreshRoute(ctx, group)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
