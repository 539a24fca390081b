package kvclient

import (
	"context"
	"log/slog"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/routing"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/flowcontrol"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Router shares the routes, connections and lifetime of a Client with a protocol that calls the members of a range directly.
type Router struct {
	RPC *rpc.Client
	// Routes holds the cached routes.
	Routes *routing.Table
	// Pressures holds what the client has heard of the load of the nodes.
	Pressures *flowcontrol.PressureCache
	Logger    *slog.Logger
	// Lifetime ends when the Client is closed.
	Lifetime context.Context

	client *Client
}

// NewRouter returns the Router of client.
func NewRouter(client *Client) Router {
	return Router{RPC: client.rpc, Routes: client.routes, Pressures: client.pressures, Logger: client.logger, Lifetime: client.lifetime, client: client}
}

// ExecuteRequest sends request to the leader of its range, within the client's timeout.
func (r Router) ExecuteRequest(ctx context.Context, request *wire.RangeRequest) (*wire.RangeResponse, error) {
	return r.client.executeRequest(ctx, request)
}

// Call is one request to the range that contains Request.Group.
type Call struct {
	Request *wire.RangeRequest
	// AcceptsFollower sends the first attempt to a random replica.
	AcceptsFollower bool
	// AvoidedNodeID, if not 0, gets the first attempt only if no other replica can.
	AvoidedNodeID uint64
	// BeforeAttempt, if set, runs when the node of an attempt is chosen.
	BeforeAttempt func(route *wire.Route, nodeID uint64)
	// AfterFailure, if set, runs after each attempt that is retried. refusal is nil if the node has not answered.
	AfterFailure func(refusal *wire.RangeError, err error)
}

// ExecuteCall retries call until it has a final answer or ctx ends. The caller releases the attachment.
func (r Router) ExecuteCall(ctx context.Context, call Call) (*wire.RangeResponse, *buffer.Buffer, error) {
	return r.client.executeCall(ctx, rangeCall{
		request: call.Request, acceptsFollower: call.AcceptsFollower, avoidedNodeID: call.AvoidedNodeID, beforeAttempt: call.BeforeAttempt, afterFailure: call.AfterFailure,
	})
}

// SendAttempt calls one node once. If that node refuses the request, it returns the response with the error.
func (r Router) SendAttempt(ctx context.Context, nodeID uint64, request *wire.RangeRequest) (*wire.RangeResponse, *buffer.Buffer, error) {
	return r.client.sendAttempt(ctx, nodeID, request)
}

// Retry paces the attempts of a step that consists of several calls.
type Retry struct {
	client *Client
	state  retryState
}

// NewRetry returns a Retry before its first attempt.
func (r Router) NewRetry() *Retry { return &Retry{client: r.client} }

// Wait precedes each attempt. Once ctx ends, it returns ErrUnavailable with the last recorded error.
func (r *Retry) Wait(ctx context.Context) error {
	if err := r.state.wait(ctx); err != nil {
		return err
	}
	r.client.observeAttempt(&r.state)
	return nil
}

// RecordError keeps the cause of a failed attempt. err may be nil.
func (r *Retry) RecordError(err error) { r.state.record(err) }

// GetAttemptCount includes the current attempt.
func (r *Retry) GetAttemptCount() int { return r.state.attemptCount }

// FindRoute returns the cached route of group, and fetches it if there is none.
func (r Router) FindRoute(ctx context.Context, group uint64) (*wire.Route, error) {
	return r.client.findRoute(ctx, group)
}

// RefreshRoute asks one node for the route of group.
func (r Router) RefreshRoute(ctx context.Context, group uint64) error {
	return r.client.refreshRoute(ctx, group)
}

// RefreshRouteInBackground is for a route that is usable but out of date.
func (r Router) RefreshRouteInBackground(group uint64) { r.client.refreshRouteInBackground(group) }

// RefreshRoutePageInBackground also refreshes the routes that follow the route of group.
func (r Router) RefreshRoutePageInBackground(group uint64) {
	r.StartBackground(func() { _ = r.client.fetchRoutes(r.Lifetime, group, locateRouteLimit, r.client.drawAddress) })
}

// GetAddress returns the cached address of a node.
func (r Router) GetAddress(nodeID uint64) (address string, isKnown bool) {
	return r.client.getAddress(nodeID)
}

// ListNodeAddresses asks one node, once, for the nodes that are live or may return. It caches nothing.
func (r Router) ListNodeAddresses(ctx context.Context, timeout detector.Timeout) ([]*wire.NodeAddress, error) {
	address, response := r.client.drawAddress(), &wire.LocateResponse{}
	ctx, cancel := context.WithTimeout(ctx, timeout.Scale(r.RPC.GetDelay(address)))
	defer cancel()
	err := r.client.callAddress(ctx, address, MethodListNodeAddresses, nil, response)
	return response.Addresses, err
}

// IsReachable reports whether the address of a node is known, and the failure detector does not suspect the node.
func (r Router) IsReachable(nodeID uint64) bool {
	address, isKnown := r.client.getAddress(nodeID)
	return isKnown && r.RPC.IsReachable(address)
}

// IsSlow reports whether a node has recently delayed a transfer, or is catching up.
func (r Router) IsSlow(nodeID uint64) bool { return r.client.isSlow(nodeID) }

// MarkSlow makes IsSlow true for a few seconds, during which reads prefer another replica.
func (r Router) MarkSlow(nodeID uint64) { r.client.markSlow(nodeID) }

// IsDelayedByOwnLink reports whether a response of a node is arriving over the client's saturated link.
func (r Router) IsDelayedByOwnLink(nodeID uint64) bool { return r.client.isDelayedByOwnLink(nodeID) }

// StartBackground runs task, which must end with r.Lifetime.
func (r Router) StartBackground(task func()) { r.client.startBackground(task) }
