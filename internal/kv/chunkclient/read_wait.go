package chunkclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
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

// waitUntilHedgeHelps returns once checkHedge is true or ctx ends.
func (c *Client) waitUntilHedgeHelps(ctx context.Context, group, nodeID uint64, startTime time.Time) {
	for !c.checkHedge(ctx, group, nodeID, startTime) {
		if !clock.Sleep(ctx, routeCheckInterval) {
			return
		}
	}
}

// checkHedge reports whether other members could answer a read sooner than nodeID, which has had it since startTime.
// A hedge only adds load to a saturated link of the client, or to saturated members. A wait for those restarts the timeouts.
func (c *Client) checkHedge(ctx context.Context, group, nodeID uint64, startTime time.Time) bool {
	if c.isQueuedEverywhere(c.router.Routes.Find(group).GetRange(), nodeID) {
		c.recordTransfer(startTime)
		c.probeMembers(group)
		return false
	}
	return !c.router.IsDelayedByOwnLink(nodeID) && !c.isWaitingFaster(ctx, group, nodeID, startTime) && ctx.Err() == nil
}

// isWaitingFaster reports whether the read of ctx should go on waiting for nodeID, even if that is suspected.
func (c *Client) isWaitingFaster(ctx context.Context, group, nodeID uint64, startTime time.Time) bool {
	return c.isQueuedAt(ctx, nodeID) || c.isHedgeSlower(group, nodeID, time.Since(startTime)) && c.hasSpareTime(ctx, startTime)
}

// isHedgeSlower reports whether a read that has waited for nodeID for waitDuration should go on waiting, because the members
// that a hedge needs take at least half as long. Saturated links look like that, and a hedge would only add to their bytes.
// A failed node thus stalls a read for at most twice the duration of other reads.
func (c *Client) isHedgeSlower(group, nodeID uint64, waitDuration time.Duration) bool {
	descriptor := c.router.Routes.Find(group).GetRange()
	fastCount := 0
	for _, member := range descriptor.GetReplicas() {
		if member.NodeId != nodeID && member.Role != wire.ReplicaDescriptor_LEARNER && 2*c.getReadDelay(member) <= waitDuration {
			fastCount++
		}
	}
	return descriptor != nil && fastCount < max(int(descriptor.GetCode().GetDataFragmentCount()), 1)
}

func (c *Client) getReadDelay(member *wire.ReplicaDescriptor) time.Duration {
	address, _ := c.router.GetAddress(member.NodeId)
	return c.router.RPC.GetReadDelay(address)
}

// isReadable reports whether a new read should ask member, even if that is late or suspected, instead of decoding its fragment.
func (c *Client) isReadable(group uint64, member *wire.ReplicaDescriptor) bool {
	if c.isResponsive(member) {
		return true
	}
	address, _ := c.router.GetAddress(member.NodeId)
	hasFailed := !c.isReachable(member.NodeId) && !c.router.RPC.IsSuspected(address)
	return !hasFailed && c.isHedgeSlower(group, member.NodeId, max(c.router.RPC.GetWaitDuration(address), maxFragmentWait))
}

// sortByReadDelay puts the members with the shortest delays first, and those with similar ones in random order.
func (c *Client) sortByReadDelay(members []*wire.ReplicaDescriptor) {
	delays := map[uint64]time.Duration{}
	for _, member := range members {
		delays[member.NodeId] = c.getReadDelay(member) + rand.N(earlyDecodeDelay)
	}
	slices.SortFunc(members, func(a, b *wire.ReplicaDescriptor) int { return cmp.Compare(delays[a.NodeId], delays[b.NodeId]) })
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
