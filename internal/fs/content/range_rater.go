package content

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// routeRefreshInterval is the least time between two refreshes of the routes of avoided ranges.
const routeRefreshInterval = time.Second

// minCreditWait is the shortest wait that justifies the extent and the log entries that a relocation adds.
const minCreditWait = 50 * time.Millisecond

// rangeRater rates ranges from what a client has cached. It is safe for concurrent use.
type rangeRater struct {
	kv     *kvclient.Client
	chunks *chunkclient.Client
	router kvclient.Router
	// refreshTime is nil before the first refresh.
	refreshTime atomic.Pointer[time.Time]
}

// rateRange blocks only to fetch an unknown route.
func (r *rangeRater) rateRange(ctx context.Context, group uint64, failedGroups []uint64) (rangeRating, error) {
	route, err := r.findRoute(ctx, group)
	if err != nil || slices.ContainsFunc(failedGroups, route.Range.ContainsGroup) {
		return rangeRating{}, err
	}
	health, isCoded := r.chunks.RateRange(group), wire.GetSpace(group) == wire.SpaceCoded
	rating := rangeRating{
		// A replicated write waits for its range to recover.
		isUsable:      health.IsComplete || !isCoded,
		isHealthy:     health.IsComplete && !health.HasSuspectedMember && health.HasLeader && r.router.IsReachable(route.LeaderNodeId) && !health.IsShortOfSpace,
		isSpaceClosed: isCoded && (route.Range.Code == nil || route.Range.IsSealed),
	}
	if health.IsUnderPressure {
		rating.cost = pressureDelay + health.QueueDelay
	}
	if health.TotalCreditWait >= minCreditWait {
		rating.cost += health.TotalCreditWait
	}
	if !rating.isHealthy {
		r.refreshRoutes(group)
	}
	// Only a lack of a leader concerns one range alone. Any other failure would repeat on the same nodes.
	rating.suspectCount = r.countSuspects(route.Range, failedGroups)
	hasLeader := func(failedGroup uint64) bool { return r.chunks.RateRange(failedGroup).HasLeader }
	if rating.suspectCount == len(route.Range.Replicas) && slices.ContainsFunc(failedGroups, hasLeader) {
		rating.isHealthy = false
	}
	return rating, nil
}

func (r *rangeRater) countSuspects(descriptor *wire.RangeDescriptor, failedGroups []uint64) (suspectCount int) {
	for _, member := range descriptor.Replicas {
		lacksMember := func(failedGroup uint64) bool {
			failed := r.router.Routes.Find(failedGroup)
			return failed == nil || failed.Range.FindReplica(member.NodeId) == nil
		}
		if len(failedGroups) > 0 && !slices.ContainsFunc(failedGroups, lacksMember) {
			suspectCount++
		}
	}
	return suspectCount
}

func (r *rangeRater) findRoute(ctx context.Context, group uint64) (*wire.Route, error) {
	if route := r.router.Routes.Find(group); route != nil {
		return route, nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.kv.GetTimeout())
	defer cancel()
	return r.router.FindRoute(ctx, group)
}

// refreshRoutes corrects the route of a range that gets no request because of that route.
func (r *rangeRater) refreshRoutes(group uint64) {
	previous := r.refreshTime.Load()
	if previous != nil && time.Since(*previous) < routeRefreshInterval || !r.refreshTime.CompareAndSwap(previous, new(time.Now())) {
		return
	}
	r.router.RefreshRoutePageInBackground(group)
}
