package kvclient

import (
	"context"
	"log/slog"

	"github.com/nereidfs/nereid/internal/kv/routing"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Router shares the routes, connections and lifetime of a Client with a protocol that calls the members of a range directly.
type Router struct {
	RPC *rpc.Client
	// Routes holds the cached routes.
	Routes *routing.Table
	Logger *slog.Logger
	// Lifetime ends when the Client is closed.
	Lifetime context.Context

	client *Client
}

// NewRouter returns the Router of client.
func NewRouter(client *Client) Router {
	return Router{RPC: client.rpc, Routes: client.routes, Logger: client.logger, Lifetime: client.lifetime, client: client}
}

// ExecuteRequest sends request to the leader of its range, within the client's timeout.
func (r Router) ExecuteRequest(ctx context.Context, request *wire.RangeRequest) (*wire.RangeResponse, error) {
	return r.client.executeRequest(ctx, request)
}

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

// IsReachable reports whether the address of a node is known, and the failure detector does not suspect the node.
func (r Router) IsReachable(nodeID uint64) bool {
	address, isKnown := r.client.getAddress(nodeID)
	return isKnown && r.RPC.IsReachable(address)
}

// IsSlow reports whether a node has recently delayed a transfer, or is catching up.
func (r Router) IsSlow(nodeID uint64) bool { return r.client.isSlow(nodeID) }

// StartBackground runs task, which must end with r.Lifetime.
func (r Router) StartBackground(task func()) { r.client.startBackground(task) }
