package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// errRangeSplit reports that the groups of a call are no longer in one range.
var errRangeSplit = errors.New("the range has split")

const (
	// immediateAttemptCount allows for a stale route and a stale leader before any delay.
	immediateAttemptCount = 3
	maxRetryDelay         = 50 * time.Millisecond
	// refreshPeriod is the number of failed attempts between two route refreshes.
	refreshPeriod = 4
	// minStallDuration without progress precedes the refusal of a node whose own request has reached DefaultTimeout.
	minStallDuration = DefaultTimeout * 4 / 5
)

var retryBackoff = backoff.Exponential{Initial: time.Millisecond, Max: maxRetryDelay}

// retryState paces the attempts of one call.
type retryState struct {
	attemptCount int
	lastError    error
}

// wait delays the next attempt. Once ctx ends, it returns ErrUnavailable with the last cause.
func (r *retryState) wait(ctx context.Context) error {
	switch { // Every node would repeat these answers.
	case errors.Is(r.lastError, ErrReadOnly):
		return r.lastError
	case IsPermanent(r.lastError):
		return fmt.Errorf("%w: %w", ErrUnavailable, r.lastError)
	}
	r.attemptCount++
	if r.attemptCount > immediateAttemptCount {
		clock.Sleep(ctx, retryBackoff.DrawDelay(r.attemptCount-immediateAttemptCount))
	}
	switch {
	case ctx.Err() == nil:
		return nil
	case r.lastError == nil:
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	default:
		return fmt.Errorf("%w: %w; last error: %w", ErrUnavailable, ctx.Err(), r.lastError)
	}
}

// record keeps the cause of a failed attempt, unless it is only the end of the call.
func (r *retryState) record(err error) {
	if err != nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
		r.lastError = err
	}
}

// describe returns a suffix that names the failed attempts, if there were any.
func (r *retryState) describe() string {
	if r.lastError == nil {
		return ""
	}
	return fmt.Sprintf(" in attempt %d, after %v", r.attemptCount, r.lastError)
}

// rangeCall is one request to the range that contains request.Group.
type rangeCall struct {
	request *wire.RangeRequest
	// lastGroup, if above request.Group, must be in the same range.
	lastGroup uint64
	// acceptsFollower sends the first attempt to a random replica.
	acceptsFollower bool
	// isProbe marks the call of a prober, which waits for no other prober.
	isProbe bool
	// avoidedNodeID, if not 0, gets the first attempt only if no other replica can.
	avoidedNodeID uint64
	// checkAttempt, if set, precedes each attempt. Its error ends the call.
	checkAttempt func(context.Context) error
	// beforeAttempt, if set, runs when the node of an attempt is chosen.
	beforeAttempt func(route *wire.Route, nodeID uint64)
	// afterFailure, if set, runs after each attempt that is retried. refusal is nil if the node has not answered.
	afterFailure func(refusal *wire.RangeError, err error)
}

// executeRequest sends request to the leader of its range, within the client's timeout.
func (c *Client) executeRequest(ctx context.Context, request *wire.RangeRequest) (*wire.RangeResponse, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	response, _, err := c.executeCall(ctx, rangeCall{request: request})
	return response, err
}

// executeCall retries call until it has a final answer or ctx ends.
func (c *Client) executeCall(ctx context.Context, call rangeCall) (*wire.RangeResponse, *buffer.Buffer, error) {
	failedNodeID, nodeID := call.avoidedNodeID, uint64(0)
	var retry retryState
	defer func(step slowlog.Step) {
		if step.IsSlow() {
			address, _ := c.getAddress(nodeID)
			step.End(ctx, fmt.Sprintf("%s of group %#x at %s%s", call.request.GetKindName(), call.request.Group, address, retry.describe()))
		}
	}(slowlog.BeginStep())
	defer c.scaleCallTimeouts(ctx, call.request.Group)()
	for {
		if err := retry.wait(ctx); err != nil {
			return nil, nil, fmt.Errorf("group %#x: %w", call.request.Group, err)
		}
		c.observeAttempt(&retry)
		route, err := c.findRoute(ctx, call.request.Group)
		if err != nil {
			return nil, nil, err
		}
		if call.lastGroup > route.Range.LastGroup {
			return nil, nil, errRangeSplit
		}
		if call.checkAttempt != nil {
			if err := call.checkAttempt(ctx); err != nil {
				return nil, nil, err
			}
		}
		nodeID = c.chooseNode(route, failedNodeID, call.acceptsFollower && retry.attemptCount == 1)
		if call.beforeAttempt != nil {
			call.beforeAttempt(route, nodeID)
		}
		call.request.UnreachableNodeId = 0
		if address, isKnown := c.getAddress(route.LeaderNodeId); nodeID != route.LeaderNodeId && isKnown && !c.rpc.IsReachable(address) {
			call.request.UnreachableNodeId = route.LeaderNodeId
		}
		attemptTime := time.Now()
		response, attachment, err := c.sendQueuedAttempt(ctx, route, nodeID, call.request)
		if err == nil {
			if nodeID != route.LeaderNodeId && !call.acceptsFollower && !response.IsForwarded {
				// A different leader implies a later term.
				c.routes.Insert(&wire.Route{Range: route.Range, LeaderNodeId: nodeID, Term: route.Term + min(route.LeaderNodeId, 1)})
			}
			if response.LastCommand.GetRecoveryNumber() > route.Range.GetRecoveryNumber() {
				c.fetchRouteInBackground(nodeID, call.request.Group) // The old route leads to the lost nodes too.
			}
			return response, attachment, nil
		}
		if finalError := finalErrors[response.GetError().GetCode()]; finalError != nil {
			return nil, nil, fmt.Errorf("%w: %s", finalError, response.Error.Message)
		}
		if call.afterFailure != nil {
			call.afterFailure(response.GetError(), err)
		}
		retry.record(err)
		if refusal := response.GetError(); refusal != nil && refusal.Code == wire.RangeError_UNAVAILABLE {
			ctx = ignoreProgressAfterStall(ctx, attemptTime)
		}
		failedNodeID = nodeID
		switch correction := response.GetError().GetRoute(); {
		case !call.isProbe && retry.attemptCount >= immediateAttemptCount && isRangeFailure(response.GetError(), err):
			retry.record(c.probers.waitForLeader(ctx, route.Range, call))
			failedNodeID = 0
		case correction.GetLeaderNodeId() == nodeID && correction.GetRange().GetGeneration() > route.Range.Generation:
			failedNodeID = 0
		case retry.attemptCount%refreshPeriod == 0, response.GetError().GetCode() == wire.RangeError_MISROUTED && correction == nil:
			// In the second case the replica has moved, and the next one to answer would not say so.
			c.refreshRouteInBackground(call.request.Group)
		}
	}
}

// ignoreProgressAfterStall returns the context for the repetitions of an attempt that began at attemptTime and was refused.
// If the node has timed out, they would complete the same steps before they stall again, and so restart the call's timeouts forever.
func ignoreProgressAfterStall(ctx context.Context, attemptTime time.Time) context.Context {
	if _, progress := clock.WithCallProgress(ctx); time.Since(clock.SelectLaterTime(attemptTime, progress.GetLastTime())) >= minStallDuration {
		ctx, _ = clock.WithSeparateCallProgress(ctx)
	}
	return ctx
}

// refreshRouteInBackground is for a route that is usable but out of date.
func (c *Client) refreshRouteInBackground(group uint64) {
	c.startBackground(func() { _ = c.refreshRoute(c.lifetime, group) })
}

// fetchRouteInBackground is refreshRouteInBackground from a node that is known to have a newer route.
func (c *Client) fetchRouteInBackground(nodeID, group uint64) {
	address, _ := c.getAddress(nodeID)
	c.startBackground(func() { _ = c.fetchRoutes(c.lifetime, group, locateRouteLimit, func() string { return address }) })
}

// chooseNode prefers the leader, and avoids unreachable nodes and the node of the last failed attempt.
func (c *Client) chooseNode(route *wire.Route, failedNodeID uint64, ignoresLeader bool) uint64 {
	isUsable := func(nodeID uint64) bool {
		address, isKnown := c.getAddress(nodeID)
		isReachable := isKnown && c.rpc.IsReachable(address)
		if isKnown && !isReachable {
			c.markSlow(nodeID) // It will be catching up when it returns.
		}
		return nodeID != failedNodeID && isReachable
	}
	if !ignoresLeader && isUsable(route.LeaderNodeId) {
		return route.LeaderNodeId
	}
	replicas := route.Range.Replicas
	var nodeID, slowNodeID uint64
	for _, index := range rand.Perm(len(replicas)) {
		switch nodeID = replicas[index].NodeId; {
		case !isUsable(nodeID):
		case !ignoresLeader || !c.isSlow(nodeID):
			return nodeID
		case isUsable(route.LeaderNodeId) && !c.isSlow(route.LeaderNodeId):
			return route.LeaderNodeId
		case slowNodeID == 0 || nodeID == route.LeaderNodeId:
			slowNodeID = nodeID
		}
	}
	return cmp.Or(slowNodeID, failedNodeID, nodeID)
}

// Forward sends another client's request to nodeID once, and returns that node's answer, which may be a refusal.
func (c *Client) Forward(ctx context.Context, nodeID uint64, request *wire.RangeRequest) (*wire.RangeResponse, *buffer.Buffer, error) {
	if _, isKnown := c.getAddress(nodeID); !isKnown {
		if err := c.refreshRoute(ctx, request.Group); err != nil {
			return nil, nil, err
		}
	}
	c.ObserveTimestamp(request.ObservedTimestamp)
	response, responseAttachment, err := c.sendAttempt(ctx, nodeID, request)
	if response.GetError() != nil {
		return response, nil, nil
	}
	return response, responseAttachment, err
}

// sendAttempt calls one node once. If that node refuses the request, it returns the response with the error.
func (c *Client) sendAttempt(
	ctx context.Context, nodeID uint64, request *wire.RangeRequest,
) (*wire.RangeResponse, *buffer.Buffer, error) {
	address, isKnown := c.getAddress(nodeID)
	if !isKnown {
		return nil, nil, fmt.Errorf("the address of node %016x is unknown", nodeID)
	}
	request.ObservedTimestamp = c.observedTimestamp.Load()
	if err := c.restoreDetector.prepareRequest(request); err != nil {
		return nil, nil, err
	}
	response := &wire.RangeResponse{}
	method := getMethod(request)
	if isUrgent(ctx) {
		method.Class = rpc.ClassControl
	}
	if request.GetReadBytes() != nil && wire.GetSpace(request.Group) != wire.SpaceCoded {
		var stop func()
		ctx, stop = c.cancelIfSlowFollower(ctx, nodeID, request.Group)
		defer stop()
	}
	responseAttachment, err := c.rpc.Call(ctx, address, method, request, response, nil)
	if err != nil {
		return nil, nil, fmt.Errorf("node %s: %w", address, err)
	}
	c.observeResponse(response)
	c.busyLocalities.observeResponse(request.Group, response)
	switch err = c.restoreDetector.observeResponse(address, response); {
	case err != nil:
	case response.Error != nil:
		c.routes.Insert(response.Error.Route)
		err = fmt.Errorf("node %s: %s", address, response.Error.Message)
	case responseAttachment != nil && wire.ComputeChecksum(responseAttachment.Bytes()) != response.Checksum:
		err = fmt.Errorf("node %s: the response has a wrong checksum", address)
	default:
		return response, responseAttachment, nil
	}
	responseAttachment.Release()
	return response, nil, err
}

func getMethod(request *wire.RangeRequest) rpc.Method {
	// A request for the keys alone must not queue behind the bytes of other reads.
	if read := request.GetReadBytes(); read != nil && !read.OmitsFragment {
		return MethodExecuteBulk
	}
	// A writer's wait for subscribers is short, and must not compete with idle watches.
	if watch := request.GetWatch(); watch != nil && watch.PendingChange == nil {
		return MethodWatch
	}
	return MethodExecute
}
