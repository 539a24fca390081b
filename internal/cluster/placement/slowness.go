package placement

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
)

const (
	// A node loses shareStep of its share for each slownessStep of its slowness, up to maxSlownessSteps times.
	slownessStep     = 5 * time.Minute
	shareStep        = 0.125
	maxSlownessSteps = 4
	// recoveryDivisor makes a node regain a step in about eight hours. An idle cluster shows nothing
	// about a node's speed, so a fast recovery would move the same replicas back after every job.
	recoveryDivisor = 100
	// maxObservationGap limits what one observation counts, because the observer may have been paused.
	maxObservationGap = 30 * time.Second
)

// slownessTable holds, by node ID, the time for which each node has been saturated while most others were not.
type slownessTable map[uint64]time.Duration

// recordPressure accounts for the elapsed time since the last call.
func (t slownessTable) recordPressure(clusterNodes []gossip.Node, elapsed time.Duration) {
	elapsed = min(elapsed, maxObservationGap)
	liveCount, saturatedCount := countSaturatedNodes(clusterNodes)
	hasSpareCapacity := quorum.IsMajority(liveCount-saturatedCount, liveCount)
	for _, clusterNode := range clusterNodes {
		switch nodeID := clusterNode.Record.NodeId; {
		case !isSaturated(clusterNode):
			t[nodeID] = max(t[nodeID]-elapsed/recoveryDivisor, 0)
		case hasSpareCapacity:
			previousSteps := t[nodeID] / slownessStep
			// Half a step of hysteresis keeps a node at the edge of a step from losing and regaining replicas.
			if t[nodeID] += elapsed; t[nodeID]/slownessStep > previousSteps {
				t[nodeID] += slownessStep / 2
			}
			t[nodeID] = min(t[nodeID], maxSlownessSteps*slownessStep+slownessStep/2)
		}
	}
}

// getShareReductions returns the value of View.ShareReductions.
func (t slownessTable) getShareReductions() map[uint64]float64 {
	reductions := map[uint64]float64{}
	for nodeID, slowness := range t {
		if slowness >= slownessStep {
			reductions[nodeID] = shareStep * float64(slowness/slownessStep)
		}
	}
	return reductions
}

func countSaturatedNodes(clusterNodes []gossip.Node) (liveCount, saturatedCount int) {
	for _, clusterNode := range clusterNodes {
		if clusterNode.Liveness == gossip.Live {
			liveCount++
		}
		if isSaturated(clusterNode) {
			saturatedCount++
		}
	}
	return liveCount, saturatedCount
}

func isSaturated(clusterNode gossip.Node) bool {
	return clusterNode.Liveness == gossip.Live && clusterNode.Record.Pressure.IsSaturated()
}
