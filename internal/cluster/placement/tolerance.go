package placement

import (
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// tolerancePercent is the deviation from a node's fair share that causes no action.
	tolerancePercent = 5
	// Writes reach the data ranges at random, in units of up to stripeBytes.
	// A node's bytes deviate by noiseSigmaCount standard deviations only rarely.
	stripeBytes     = 16 << 20
	noiseSigmaCount = 4
	// growthDuration is how long noise is not tolerated after a node was last underfilled.
	// A node that needs longer holds so much that its noise is within tolerancePercent.
	growthDuration = 10 * time.Minute
	// A node with less than filledPercent of the mean replica count is underfilled. A new coordinator
	// knows of a growth only by such a node, so a lower value would leave a larger deficit uncorrected.
	filledPercent = 90
)

func (n *nodeModel) getMinTolerance(s space) int64 {
	return n.fairWeight[s] / 100 * tolerancePercent
}

// assignTolerances can let random imbalance stand. A move would compete
// with the writes, and the next writes or deletions would undo its gain.
func (m *model) assignTolerances(s space, toleratesNoise bool) {
	for _, node := range m.servingNodes {
		node.tolerance[s] = node.getMinTolerance(s)
		if s.holdsPayloads() && toleratesNoise {
			node.tolerance[s] = max(node.tolerance[s], int64(noiseSigmaCount*math.Sqrt(float64(node.fairWeight[s])*stripeBytes)))
		}
	}
}

// hasUnderfilledNode reports whether a serving node has less than filledPercent of the mean number of replicas.
// For a node that is slow, has a small disk or is in a large domain, that mean is reduced to its share.
func hasUnderfilledNode(view View) bool {
	replicaCounts, totalCount := map[uint64]int{}, 0
	for _, route := range view.Routes {
		for _, replica := range route.Range.Replicas {
			replicaCounts[replica.NodeId]++
			totalCount++
		}
	}
	var nodes []*wire.NodeRecord
	for _, clusterNode := range view.Nodes {
		if clusterNode.Liveness == gossip.Live && clusterNode.GetMode() == wire.NodeMode_SERVING {
			nodes = append(nodes, clusterNode.Record)
		}
	}
	for index, share := range capacity.ComputeShares(nodes, reduceProportions(nodes, capacity.ListCapacities(nodes), view.ShareReductions), capacity.ReplicaCount) {
		relativeShare := min(1, share*float64(len(nodes))/capacity.ReplicaCount)
		if float64(100*replicaCounts[nodes[index].NodeId]*len(replicaCounts)) < filledPercent*float64(totalCount)*relativeShare {
			return true
		}
	}
	return false
}
