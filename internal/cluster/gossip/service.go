package gossip

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxLocateRouteCount bounds one LocateResponse, and applies when the request has no limit.
const maxLocateRouteCount = 4096

func (d *Cache) registerHandlers() {
	rpc.Handle(d.config.Server, methodGossip, d.handleGossip)
	rpc.Handle(d.config.Server, methodGetUsage, d.handleGetUsage)
	rpc.Handle(d.config.Server, kvclient.MethodLocate, func(ctx context.Context, request *wire.LocateRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		d.observeRecovery(ctx, request.RecoveredRange)
		return d.locateRoutes(request), nil, nil
	})
	rpc.Handle(d.config.Server, kvclient.MethodListNodeAddresses, d.handleListNodeAddresses)
	rpc.Handle(d.config.Server, kvclient.MethodGetSpace, func(context.Context, *wire.SpaceRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		space := d.GetSpace().CloneVT()
		space.Files.InodeCount = d.inodeCount.Load()
		return space, nil, nil
	})
}

func (d *Cache) handleListNodeAddresses(context.Context, *wire.NodeRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	response := &wire.LocateResponse{}
	for _, node := range d.ListNodes() {
		// A node that was declared lost can return only under a new ID.
		if node.IsRetained() || node.Liveness == Live && !IsDeclaredLost(node.Record) {
			response.Addresses = append(response.Addresses, &wire.NodeAddress{NodeId: node.Record.NodeId, Address: node.Record.Address})
		}
	}
	return response, nil, nil
}

func (d *Cache) locateRoutes(request *wire.LocateRequest) *wire.LocateResponse {
	routeLimit := maxLocateRouteCount
	if request.RouteLimit != 0 {
		routeLimit = min(routeLimit, int(request.RouteLimit))
	}
	response := &wire.LocateResponse{}
	isListed := map[uint64]bool{}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	d.routes.Ascend(request.FirstGroup, func(route *wire.Route) bool {
		response.Routes = append(response.Routes, route)
		for _, replica := range route.Range.Replicas {
			if entry, isKnown := d.nodes[replica.NodeId]; isKnown && !isListed[replica.NodeId] {
				isListed[replica.NodeId] = true
				response.Addresses = append(response.Addresses, &wire.NodeAddress{NodeId: replica.NodeId, Address: entry.record.Address, Pressure: entry.record.Pressure})
			}
		}
		return len(response.Routes) < routeLimit
	})
	return response
}
