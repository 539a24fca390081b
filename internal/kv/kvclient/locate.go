package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// locateRouteLimit is the number of routes in one page.
	locateRouteLimit = 256
	// preferredNodeLifetime is how long one node answers the requests that any node could.
	preferredNodeLifetime = time.Minute
)

// preferredNode is the node that callPreferredNode tries first. With a random node for each
// call, a client of a large cluster would make a handshake for most of them.
type preferredNode struct {
	address string
	expiry  time.Time
}

// GetSpace returns the space counters of the cluster.
func (c *Client) GetSpace(ctx context.Context) (*wire.SpaceResponse, error) {
	response := &wire.SpaceResponse{}
	return response, c.callPreferredNode(ctx, MethodGetSpace, &wire.SpaceRequest{}, response)
}

// ListRoutes returns the routes that a node knows, in group order.
func (c *Client) ListRoutes(ctx context.Context) ([]*wire.Route, error) {
	var routes []*wire.Route
	for firstGroup := uint64(0); ; {
		response := &wire.LocateResponse{}
		request := &wire.LocateRequest{FirstGroup: firstGroup, RouteLimit: locateRouteLimit}
		if err := c.callPreferredNode(ctx, MethodLocate, request, response); err != nil {
			return nil, err
		}
		c.cacheLocations(response)
		if len(response.Routes) == 0 {
			return routes, nil
		}
		routes = append(routes, response.Routes...)
		lastGroup := routes[len(routes)-1].GetRange().GetLastGroup()
		if lastGroup == math.MaxUint64 {
			return routes, nil
		}
		firstGroup = lastGroup + 1
	}
}

// VisitRanges divides the groups [firstGroup, lastGroup] at the range boundaries that the client
// knows, and calls visit for up to concurrency intervals at once. An interval holds several
// ranges if its route is stale. The first error cancels the other calls.
func (c *Client) VisitRanges(
	ctx context.Context, firstGroup, lastGroup uint64, concurrency int, visit func(ctx context.Context, firstGroup, lastGroup uint64) error,
) error {
	if firstGroup == lastGroup {
		return visit(ctx, firstGroup, lastGroup)
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(concurrency)
	for nextGroup, isLast := firstGroup, false; !isLast; {
		routeContext, cancel := clock.WithCallTimeout(ctx, c.timeout)
		route, err := c.findRoute(routeContext, nextGroup)
		if cancel(); err != nil || ctx.Err() != nil {
			err = cmp.Or(err, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err()))
			workers.Go(func() error { return err })
			break
		}
		first, last := nextGroup, min(route.Range.LastGroup, lastGroup)
		workers.Go(func() error { return visit(ctx, first, last) })
		nextGroup, isLast = last+1, last == lastGroup
	}
	return workers.Wait()
}

// refreshRoute asks one node for the route of group. If none is cached, it also fetches the
// following routes, which are probably missing too. Concurrent calls for a group share the request.
func (c *Client) refreshRoute(ctx context.Context, group uint64) error {
	routeLimit := uint32(1)
	if c.routes.Find(group) == nil {
		routeLimit = locateRouteLimit
	}
	return c.fetchRoutes(ctx, group, routeLimit, c.drawAddress)
}

func (c *Client) fetchRoutes(ctx context.Context, group uint64, routeLimit uint32, chooseAddress func() string) error {
	result := c.locateCalls.DoChan(fmt.Sprintf("%x+%d", group, routeLimit), func() (any, error) {
		ctx, cancel := context.WithTimeout(c.lifetime, c.timeout)
		defer cancel()
		request, response := &wire.LocateRequest{FirstGroup: group, RouteLimit: routeLimit}, &wire.LocateResponse{}
		if known := c.routes.Find(group).GetRange(); known.GetRecoveryNumber() > 0 {
			request.RecoveredRange = known
		}
		err := c.callAddress(ctx, chooseAddress(), MethodLocate, request, response)
		if err == nil {
			c.cacheLocations(response)
		}
		return nil, err
	})
	defer clock.BeginQueueWait(ctx, c.rpc.GetHandshakeProgressTime)()
	select {
	case finished := <-result:
		return finished.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) cacheLocations(response *wire.LocateResponse) {
	for _, node := range response.Addresses {
		c.addresses.Store(node.NodeId, node.Address)
		// Gossip lags behind the node's own responses.
		if node.Pressure != nil && c.pressures.GetPressure(node.Address) == nil {
			c.pressures.RecordPressure(node.Address, node.Pressure)
		}
	}
	for _, route := range response.Routes {
		c.routes.Insert(route)
	}
}

// findRoute returns the cached route of group, and fetches it if there is none.
func (c *Client) findRoute(ctx context.Context, group uint64) (*wire.Route, error) {
	for retry := (retryState{}); ; {
		if route := c.routes.Find(group); route != nil {
			return route, nil
		}
		if err := retry.wait(ctx); err != nil {
			return nil, err
		}
		retry.record(c.refreshRoute(ctx, group))
		// A restored cluster has only older routes than a half of a lost split, which never fill the other half.
		retry.record(c.restoreDetector.getFailure())
	}
}

// FindRecoveryNumber returns the recovery number of the known route of group.
func (c *Client) FindRecoveryNumber(ctx context.Context, group uint64) (uint64, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	route, err := c.findRoute(ctx, group)
	return route.GetRange().GetRecoveryNumber(), err
}

func (c *Client) getAddress(nodeID uint64) (string, bool) {
	address, isKnown := c.addresses.Load(nodeID)
	if !isKnown {
		return "", false
	}
	return address.(string), true
}

// callPreferredNode retries a request that every node can answer.
func (c *Client) callPreferredNode(ctx context.Context, method rpc.Method, request, response rpc.Message) error {
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	for retry := (retryState{}); ; {
		if err := retry.wait(ctx); err != nil {
			return err
		}
		chosen := c.preferredNode.Load()
		if chosen == nil || retry.attemptCount > 1 || time.Now().After(chosen.expiry) {
			chosen = &preferredNode{c.drawAddress(), time.Now().Add(preferredNodeLifetime)}
			c.preferredNode.Store(chosen)
		}
		err := c.callAddress(ctx, chosen.address, method, request, response)
		if err == nil {
			return nil
		}
		retry.record(err)
	}
}

// drawAddress returns a random node, which is a reachable one if there is any. It is empty if none is configured.
func (c *Client) drawAddress() string {
	addresses := slices.Clone(c.seedAddresses)
	c.addresses.Range(func(_, address any) bool {
		addresses = append(addresses, address.(string))
		return true
	})
	if len(addresses) == 0 {
		return ""
	}
	slices.Sort(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[max(0, slices.IndexFunc(addresses, c.rpc.IsReachable))]
}

func (c *Client) callAddress(ctx context.Context, address string, method rpc.Method, request, response rpc.Message) error {
	if address == "" {
		return errors.New("no node address is configured")
	}
	return c.rpc.CallNode(ctx, address, method, request, response)
}
