package kvclient

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// timeoutExtension is added to the timeouts of a call. It allows for new connections, an election and about ten commits.
var timeoutExtension = detector.Timeout{RoundTripCount: 48}

// GetRangeDelay returns the delay (see package detector) within which the leader and a majority of the range of group answer.
func (c *Client) GetRangeDelay(group uint64) time.Duration {
	route := c.routes.Find(group)
	majorityDelay := route.GetRange().ComputeMajorityDelay(func(member *wire.ReplicaDescriptor) (time.Duration, bool) {
		address, _ := c.getAddress(member.NodeId)
		return c.rpc.GetDelay(address), c.reachesMember(member)
	})
	leaderAddress, _ := c.getAddress(route.GetLeaderNodeId())
	return max(majorityDelay, c.rpc.GetDelay(leaderAddress))
}

// getPeakRangeDelay is GetRangeDelay for the whole of a recent overload, in which the members alternate
// between fast, slow and suspected. It returns 0 unless a majority of them has not failed.
func (c *Client) getPeakRangeDelay(group uint64) time.Duration {
	getDelay := func(nodeID uint64) (_ time.Duration, isRunning bool) {
		address, isKnown := c.getAddress(nodeID)
		delay, hasFailed := c.rpc.GetPeakDelay(address)
		return delay, isKnown && !hasFailed
	}
	route := c.routes.Find(group)
	if route == nil || !route.Range.HasMajority(func(member *wire.ReplicaDescriptor) bool {
		_, isRunning := getDelay(member.NodeId)
		return isRunning
	}) {
		return 0
	}
	leaderDelay, _ := getDelay(route.LeaderNodeId)
	return max(leaderDelay, route.Range.ComputeMajorityDelay(func(member *wire.ReplicaDescriptor) (time.Duration, bool) { return getDelay(member.NodeId) }))
}

// ReachesMajority reports whether the route of group is cached, and a majority of its members is neither suspected nor failed.
func (c *Client) ReachesMajority(group uint64) bool {
	route := c.routes.Find(group)
	return route != nil && route.Range.HasMajority(c.reachesMember)
}

func (c *Client) reachesMember(member *wire.ReplicaDescriptor) bool {
	address, isKnown := c.getAddress(member.NodeId)
	return isKnown && c.rpc.IsReachable(address)
}

// scaleCallTimeouts extends the timeouts of the call of ctx by timeoutExtension for the peak delay of the range of group.
// The extension counts from the start of the call, not of the request. A range without a majority gives none.
func (c *Client) scaleCallTimeouts(ctx context.Context, group uint64) (endRequest func()) {
	ctx, progress := clock.WithCallProgress(ctx)
	return clock.BeginQueueWait(ctx, func() time.Time { return c.GetExtendedStartTime(group, progress.GetStartTime()) })
}

// GetExtendedStartTime returns the time from which the timeouts of a call to the range of group count, if that call began at startTime
// and has made no progress of its own. It returns the zero time if they have no extension. Any wait for a handshake
// extends them, because the call can depend on a route, a prober or a probe of a failed node, and so on any connection.
func (c *Client) GetExtendedStartTime(group uint64, startTime time.Time) time.Time {
	elapsed := time.Since(startTime)
	if elapsed < clock.SlowTransferDuration {
		return time.Time{}
	}
	handshakeTime := c.rpc.GetHandshakeProgressTime()
	if extension := timeoutExtension.Scale(c.getPeakRangeDelay(group)); extension > 0 {
		return clock.SelectLaterTime(handshakeTime, startTime.Add(min(elapsed, extension)))
	}
	return handshakeTime
}
