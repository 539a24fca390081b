package monitor

import (
	"cmp"
	"math"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// RangeHealth is the state of a range, as far as the liveness of its nodes determines it.
type RangeHealth struct {
	IsAvailable, HasMajority      bool
	IsUnderReplicated, HasLearner bool
	LiveVoterCount                int
	FirstLiveVoterID              uint64
}

// AssessRange takes isLive by node ID. A node's metrics and the status both use it.
func AssessRange(route *wire.Route, isLive map[uint64]bool) (health RangeHealth) {
	voterCount := 0
	for _, replica := range route.Range.Replicas {
		if replica.Role == wire.ReplicaDescriptor_LEARNER {
			health.HasLearner = true
			continue
		}
		voterCount++
		if isLive[replica.NodeId] {
			health.LiveVoterCount++
			health.FirstLiveVoterID = cmp.Or(health.FirstLiveVoterID, replica.NodeId)
		}
	}
	health.HasMajority = route.Range.HasNodeMajority(func(nodeID uint64) bool { return isLive[nodeID] })
	health.IsAvailable = isLive[route.LeaderNodeId] && health.HasMajority
	health.IsUnderReplicated = health.LiveVoterCount < max(voterCount, capacity.ReplicaCount, route.Range.Code.GetFragmentCount())
	return health
}

// CountGaps returns the number of intervals of groups that routes, which are in order, do not cover.
func CountGaps(routes []*wire.Route) int {
	gapCount, nextGroup := 0, uint64(0)
	for _, route := range routes {
		if route.Range.FirstGroup != nextGroup {
			gapCount++
		}
		nextGroup = route.Range.LastGroup + 1
	}
	if len(routes) == 0 || routes[len(routes)-1].Range.LastGroup != math.MaxUint64 {
		gapCount++
	}
	return gapCount
}
