package chunkclient

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// probePressure updates the result of GetPressure in the background.
func (c *Client) probePressure(nodeID uint64) {
	if address, isKnown := c.router.GetAddress(nodeID); isKnown {
		c.router.StartBackground(func() { c.router.Pressures.ProbePressure(c.router.Lifetime, c.router.RPC, address) })
	}
}

// probeMembers lets a later waitUntilHedgeHelps decide without a round trip.
func (c *Client) probeMembers(group uint64) {
	for _, member := range c.router.Routes.Find(group).GetRange().GetReplicas() {
		c.probePressure(member.NodeId)
	}
}

// waitUntilHedgeHelps returns true once other members could answer a read sooner than nodeID, which has had it
// since startTime, and false if ctx ends. A hedge only adds load to a saturated link of the client, or to saturated members.
func (c *Client) waitUntilHedgeHelps(ctx context.Context, group, nodeID uint64, startTime time.Time) bool {
	for {
		if c.isQueuedEverywhere(c.router.Routes.Find(group).GetRange(), nodeID) {
			c.recordTransfer(startTime)
			c.probeMembers(group)
		} else if !c.router.IsDelayedByOwnLink(nodeID) && !c.isQueuedAt(ctx, nodeID) {
			return ctx.Err() == nil
		}
		if !clock.Sleep(ctx, routeCheckInterval) {
			return false
		}
	}
}

// isQueuedAt reports whether the read of ctx waits in a queue of nodeID that advances.
func (c *Client) isQueuedAt(ctx context.Context, nodeID uint64) bool {
	address, _ := c.router.GetAddress(nodeID)
	// A node with a stalled disk still sends responses from its cache.
	return c.router.RPC.IsQueued(ctx, address) && !c.kv.GetPressure(nodeID).GetIsStalled()
}

// isQueuedEverywhere reports whether nodeID has a queue that advances, and too few members without a queue could replace it.
func (c *Client) isQueuedEverywhere(descriptor *wire.RangeDescriptor, nodeID uint64) bool {
	if pressure := c.kv.GetPressure(nodeID); !pressure.IsSaturated() || pressure.IsStalled || !c.isReachable(nodeID) {
		return false
	}
	idleCount := 0
	for _, member := range descriptor.GetReplicas() {
		if member.Role != wire.ReplicaDescriptor_LEARNER && c.kv.GetPressure(member.NodeId) == nil && c.isReachable(member.NodeId) {
			idleCount++
		}
	}
	return idleCount < max(int(descriptor.GetCode().GetDataFragmentCount()), 1)
}
