package chunkclient

// A slow node is suspected late, and a write waits even for a suspected node if that node is saturated. A member that
// sends no byte while the majority of its range does is therefore given up earlier, wherever the repeated bytes cannot add to an overload.

import (
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// unresponsiveTimeout grows with the delay of the range's majority, and not with the delay of the member.
var unresponsiveTimeout = detector.Timeout{Base: 1100 * time.Millisecond, RoundTripCount: 2}

// findUnresponsiveMember returns a member of descriptor that has sent no expected byte for unresponsiveTimeout, or nil.
func (c *Client) findUnresponsiveMember(descriptor *wire.RangeDescriptor) *wire.ReplicaDescriptor {
	getDelay := func(member *wire.ReplicaDescriptor) (time.Duration, bool) {
		address, _ := c.router.GetAddress(member.NodeId)
		return c.router.RPC.GetDelay(address), true
	}
	getWait := func(member *wire.ReplicaDescriptor) time.Duration {
		address, _ := c.router.GetAddress(member.NodeId)
		return c.router.RPC.GetWaitDuration(address)
	}
	isAnswering := func(member *wire.ReplicaDescriptor) bool {
		return getWait(member) < detector.SuspicionTimeout.Base && c.isReachable(member.NodeId)
	}
	for _, member := range descriptor.Replicas {
		wait := getWait(member)
		if wait >= unresponsiveTimeout.Base && descriptor.HasMajority(isAnswering) && wait >= unresponsiveTimeout.Scale(descriptor.ComputeMajorityDelay(getDelay)) {
			return member
		}
	}
	return nil
}

// avoidsUnresponsiveMember reports whether descriptor has an unresponsive member, and other nodes have the capacity for its bytes.
func (c *Client) avoidsUnresponsiveMember(descriptor *wire.RangeDescriptor) bool {
	return c.findUnresponsiveMember(descriptor) != nil && !c.router.Pressures.IsSaturationWidespread()
}

// refreshPressures fetches the gossiped pressure of the nodes of many coded ranges, unless a general overload is known.
// The members of a client's own few writes are too small a sample to show one.
func (c *Client) refreshPressures() {
	if c.router.Pressures.BeginRefresh() {
		c.router.RefreshRoutePageInBackground(wire.FirstCodedGroup)
	}
}

// isPresumedOverloaded reports whether general overload explains the suspicion of the node. A client has no delay for a
// node before its first round trips, so each new client suspects an overloaded node, and must not repeat its bytes for that.
func (c *Client) isPresumedOverloaded(nodeID uint64) bool {
	address, _ := c.router.GetAddress(nodeID)
	return c.router.RPC.IsSuspected(address) && c.router.RPC.GetWaitDuration(address) < maxFailureDelay && c.router.Pressures.IsSaturationWidespread()
}

// checkUnresponsiveMember gives up an unresponsive member. Under general overload, hedgeBudget limits that.
func (w *payloadWrite) checkUnresponsiveMember(descriptor *wire.RangeDescriptor, pendingMembers []*wire.ReplicaDescriptor) error {
	member := w.client.findUnresponsiveMember(descriptor)
	if !w.avoidsOutlier || !slices.Contains(pendingMembers, member) || !w.admitRepetition() {
		return nil
	}
	return fmt.Errorf("node %016x has sent no byte for at least %v", member.NodeId, unresponsiveTimeout.Base)
}
