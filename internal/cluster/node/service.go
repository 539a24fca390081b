package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// ID is a cluster, node or restore ID, in the text form that the status shows.
type ID = monitor.ID

// callTimeout bounds a call whose request or response was lost on a working connection.
const callTimeout = 10 * time.Second

var (
	methodDescribeNode   = rpc.Method{ID: 64, Name: "describe node", Class: rpc.ClassRequest}
	methodInstallCluster = rpc.Method{ID: 65, Name: "install cluster", Class: rpc.ClassRequest, MinimumRole: certificate.RoleAdmin}
)

var errNotMember = errors.New("node does not belong to a cluster yet: a new cluster forms when enough nodes have joined and run; the log of its first node tells what is missing")

// describeAbsence returns the error of a request that needs a member, on a node that runs none.
func (i *instance) describeAbsence() error {
	if i.isFenced() {
		return i.buildFenceError()
	}
	return errNotMember
}

func (i *instance) registerHandlers() {
	identity.RegisterHandler(i.server, i.identity, i.self)
	rpc.Handle(i.server, methodDescribeNode, i.handleDescribeNode)
	rpc.Handle(i.server, methodInstallCluster, i.handleInstallCluster)
	rpc.Handle(i.server, monitor.MethodGetClusterStatus, i.handleGetClusterStatus)
	rpc.Handle(i.server, monitor.MethodGetHealth, i.handleGetHealth)
	rpc.Handle(i.server, monitor.MethodMeasureActivity, i.handleMeasureActivity)
	rpc.Handle(i.server, kvclient.MethodReportRefusal, i.handleReportRefusal)
	rpc.Handle(i.server, methodCollectUsage, i.handleCollectUsage)
}

func (i *instance) handleDescribeNode(context.Context, *wire.DescribeNodeRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	response := &wire.DescribeNodeResponse{Node: i.self}
	if m := i.services.Load(); m != nil {
		response.Membership = m.buildMembership(m.gossip.ListPeers())
		response.Membership.Counters = m.store.GetHost().GetCounters().ListCounters()
		response.DefersJoins = !i.identity.IsAdoptable()
	}
	return response, nil, nil
}

func (i *instance) handleInstallCluster(_ context.Context, request *wire.InstallClusterRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return nil, nil, i.installMembership(request.Membership)
}

func (i *instance) handleGetClusterStatus(_ context.Context, request *wire.ClusterStatusRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	m := i.services.Load()
	if m == nil {
		return nil, nil, i.describeAbsence()
	}
	response := &wire.ClusterStatusResponse{ClusterId: m.manifest.ClusterId, Space: m.gossip.GetSpace()}
	routes, isLive := m.gossip.ListRoutes(), m.getLiveness()
	response.HasRangeWithoutMajority = monitor.CountGaps(routes) > 0 ||
		slices.ContainsFunc(routes, func(route *wire.Route) bool { return !monitor.AssessRange(route, isLive).HasMajority })
	if !request.OmitsRoutes {
		response.Routes = routes
	}
	for _, clusterNode := range m.gossip.ListNodes() {
		response.Nodes = append(response.Nodes, &wire.ClusterStatusResponse_Node{Record: clusterNode.Record, Liveness: uint32(clusterNode.Liveness)})
	}
	return response, nil, nil
}

func callWithTimeout(ctx context.Context, client *rpc.Client, address string, method rpc.Method, request, response rpc.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return client.CallNode(ctx, address, method, request, response)
}

func describeNode(ctx context.Context, client *rpc.Client, address string) (*wire.DescribeNodeResponse, error) {
	response := &wire.DescribeNodeResponse{}
	return response, callWithTimeout(ctx, client, address, methodDescribeNode, &wire.DescribeNodeRequest{}, response)
}
