package monitor

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// observer reads an Observation several times in quick succession. A range counts as led, and a link as working,
// if any of the reads found it so. In a large cluster, some range is between two leaders at every instant.
type observer struct {
	// leaderIDs maps a range ID to the node that last reported to lead it.
	leaderIDs map[uint64]uint64
	// disconnectedIDs maps a node ID to the voters that it has reported as disconnected in every read.
	disconnectedIDs map[uint64][]uint64
}

// Observe is one read of a new observer.
func Observe(ctx context.Context, client *rpc.Client, addresses []string) (*Observation, error) {
	return new(observer).Read(ctx, client, addresses)
}

// Read returns the view of one node in addresses, with what every live node reports about itself.
func (r *observer) Read(ctx context.Context, client *rpc.Client, addresses []string) (*Observation, error) {
	response, err := FetchBestView(ctx, client, addresses, &wire.ClusterStatusRequest{})
	if err != nil {
		return r.readFencedStatus(ctx, client, addresses, err)
	}
	fencedNodes := make(chan []FencedNode, 1)
	go func() { fencedNodes <- listFencedNodes(ctx, client, nil, response) }()
	liveNodes, liveAddresses := ListLiveNodes(response)
	request, healthReports := &wire.NodeHealthRequest{IncludesRangeSizes: true}, map[uint64]*wire.NodeHealthResponse{}
	responderIDs := map[string]uint64{}
	for index, health := range callNodes[wire.NodeHealthResponse](ctx, client, liveAddresses, MethodGetHealth, request, reportTimeout) {
		if health != nil {
			responderIDs[liveAddresses[index]] = health.NodeId
		}
		if nodeID := liveNodes[index].NodeId; health.GetNodeId() == nodeID {
			healthReports[nodeID] = health
			r.recordLeadership(health)
		}
	}
	fenced := <-fencedNodes
	for _, node := range response.Nodes {
		node.Liveness = uint32(decodeNode(node).ApplyResponder(responderIDs[node.Record.Address]))
	}
	status := r.buildObservation(response, healthReports)
	status.FencedNodes = fenced
	return status, nil
}

func (r *observer) recordLeadership(health *wire.NodeHealthResponse) {
	if r.leaderIDs == nil {
		r.leaderIDs, r.disconnectedIDs = map[uint64]uint64{}, map[uint64][]uint64{}
	}
	for rangeID := range health.RangeSizeBytes {
		r.leaderIDs[rangeID] = health.NodeId
	}
	disconnectedIDs := health.DisconnectedNodeIds
	if earlierIDs, isKnown := r.disconnectedIDs[health.NodeId]; isKnown {
		disconnectedIDs = slices.DeleteFunc(earlierIDs, func(nodeID uint64) bool { return !slices.Contains(health.DisconnectedNodeIds, nodeID) })
	}
	r.disconnectedIDs[health.NodeId] = disconnectedIDs
}

// assessRoute judges a range by the reports of its members. Gossip passes through third nodes, and
// keeps the last leader of a range that has none, so it speaks only for a leader that did not answer.
// It also marks the voters that have answered, and that the leader does not reach or that lack space.
func (r *observer) assessRoute(route *wire.Route, nodes map[ID]*NodeStatus, healthReports map[uint64]*wire.NodeHealthResponse) (leaderID uint64, _ RangeHealth) {
	leaderID = r.leaderIDs[route.Range.RangeId]
	if routed := nodes[ID(route.LeaderNodeId)]; leaderID == 0 && routed != nil && !routed.HasAnswered {
		leaderID = route.LeaderNodeId
	}
	leader := nodes[ID(leaderID)]
	isLive := map[uint64]bool{leaderID: leader != nil && leader.IsLive()}
	for _, replica := range route.Range.Replicas {
		node := nodes[ID(replica.NodeId)]
		if node == nil || !node.IsVoting() {
			continue
		}
		isDisconnected := node.HasAnswered && slices.Contains(r.disconnectedIDs[leaderID], replica.NodeId)
		isLive[replica.NodeId], node.IsDisconnected = !isDisconnected, node.IsDisconnected || isDisconnected
		if replica.Role != wire.ReplicaDescriptor_LEARNER && slices.Contains(healthReports[replica.NodeId].GetRangeIdsWithoutSpace(), route.Range.RangeId) {
			isLive[replica.NodeId], node.LacksReplicaSpace = false, true
		}
	}
	return leaderID, AssessRange(&wire.Route{Range: route.Range, LeaderNodeId: leaderID}, isLive)
}
