package logclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// logCandidateCount is the number of ranges among which a new log is placed.
	logCandidateCount = 32
	// logReportLifetime is how long the load and the latency of a node count after its last response.
	logReportLifetime = 10 * time.Second
	// A node is slow if its appends take minSlowLogLatency, and slowLogFactor times as long as the appends of a quorum.
	minSlowLogLatency = 20 * time.Millisecond
	slowLogFactor     = 4
)

// logCost orders the candidates for a log.
type logCost struct {
	unreachableCount int
	// avoidedCount includes the unreachable nodes.
	avoidedCount   int
	saturatedCount int
	// load is the sum of the squares of the nodes' log counts, so the busiest node weighs most.
	load int
}

func (a logCost) compare(b logCost) int {
	return cmp.Or(cmp.Compare(a.unreachableCount, b.unreachableCount), cmp.Compare(a.avoidedCount, b.avoidedCount),
		cmp.Compare(a.saturatedCount, b.saturatedCount), cmp.Compare(a.load, b.load))
}

func (t *logTransport) computeCostLocked(nodeIDs []uint64) (cost logCost) {
	now := time.Now()
	latencies := make([]time.Duration, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		node := t.getNodeLocked(nodeID)
		if now.Sub(node.reportTime) > logReportLifetime {
			node.reportTime, node.logCount, node.avoidsLogs, node.latency = now, 0, false, 0
		}
		latencies[index] = node.getLatency(now)
	}
	slowLatency := logQuorumTimeout
	if quorumLatency := slices.Sorted(slices.Values(latencies))[wire.LogQuorum-1]; quorumLatency > 0 {
		slowLatency = min(slowLatency, max(minSlowLogLatency, slowLogFactor*quorumLatency))
	}
	for index, nodeID := range nodeIDs {
		node := t.getNodeLocked(nodeID)
		isReachable := t.client.router.IsReachable(nodeID)
		if !isReachable {
			cost.unreachableCount++
		}
		if latencies[index] >= slowLatency {
			node.faultTime = now
		}
		if !isReachable || node.avoidsLogs || now.Sub(node.faultTime) < logReportLifetime || t.client.router.IsSlow(nodeID) {
			cost.avoidedCount++
		}
		if t.client.kv.GetPressure(nodeID).IsSaturated() {
			cost.saturatedCount++
		}
		cost.load += node.logCount * node.logCount
	}
	return cost
}

func listNodeIDs(descriptor *wire.RangeDescriptor) (nodeIDs []uint64) {
	for _, replica := range descriptor.Replicas {
		nodeIDs = append(nodeIDs, replica.NodeId)
	}
	return nodeIDs
}

func drawDataGroup() uint64 {
	return wire.FirstDataGroup | rand.Uint64()
}

// findBestRangeLocked compares the cached ranges from firstGroup on, except the ranges of excludedGroups. It may return nil.
func (t *logTransport) findBestRangeLocked(firstGroup uint64, excludedGroups []uint64) (best *wire.RangeDescriptor, bestCost logCost) {
	candidateCount := 0
	for _, startGroup := range []uint64{firstGroup, wire.FirstDataGroup} {
		t.client.router.Routes.Ascend(startGroup, func(route *wire.Route) bool {
			if route.Range.AcceptsLogs() && !slices.ContainsFunc(excludedGroups, route.Range.ContainsGroup) {
				cost := t.computeCostLocked(listNodeIDs(route.Range))
				if cost.unreachableCount <= wire.LogNodeCount-wire.LogQuorum && (best == nil || cost.compare(bestCost) < 0) {
					best, bestCost = route.Range, cost
				}
			}
			candidateCount++
			return candidateCount < logCandidateCount
		})
	}
	return best, bestCost
}

// chooseLogGroup counts the new log at its nodes at once, so that concurrent calls choose different ones.
func (c *Client) chooseLogGroup(ctx context.Context, excludedGroups []uint64, hasShortRecords bool) (uint64, error) {
	firstGroup := drawDataGroup()
	for _, group := range []uint64{wire.FirstDataGroup, firstGroup} {
		if _, err := c.router.FindRoute(ctx, group); err != nil {
			return 0, err
		}
	}
	t := c.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	best, bestCost := t.findBestRangeLocked(firstGroup, excludedGroups)
	// Nothing else corrects the route of a range that is never chosen.
	if time.Since(t.refreshTime) > logReportLifetime || best == nil {
		t.refreshTime = time.Now()
		c.router.RefreshRoutePageInBackground(wire.FirstDataGroup)
		c.router.RefreshRoutePageInBackground(firstGroup)
	}
	if best == nil {
		return 0, ErrNoLogRange
	}
	group := best.LastGroup - rand.Uint64N(best.LastGroup-max(best.FirstGroup, wire.FirstDataGroup)+1)
	if hasShortRecords {
		if shared := t.findSharedRangeLocked(bestCost, excludedGroups); shared != nil {
			best, group = shared, t.shared.group
		} else {
			t.shared = sharedGroup{group: group, choiceTime: time.Now()}
		}
		t.shared.logCount++
	}
	for _, replica := range best.Replicas {
		t.getNodeLocked(replica.NodeId).logCount++
	}
	return group, nil
}

// Health says whether a holder should continue in another log.
type Health int

const (
	// Healthy means that no better range is known.
	Healthy Health = iota
	// Slow means that a range with fewer slow nodes exists.
	Slow
	// Impaired means that a move waits for the log, a node refuses its records, or a range with fewer unreachable nodes exists.
	Impaired
)

// GetHealth compares the log with other ranges, at most once in logQuorumTimeout.
func (w *Writer) GetHealth() Health {
	t := w.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w.isMoveWaiting {
		return Impaired
	}
	if time.Since(w.reviewTime) >= logQuorumTimeout {
		w.reviewTime, w.reviewedHealth = time.Now(), w.reviewHealthLocked()
	}
	return w.reviewedHealth
}

func (w *Writer) reviewHealthLocked() Health {
	if w.countRefusals() > 0 {
		return Impaired
	}
	cost := w.transport.computeCostLocked(w.log.NodeIds)
	if cost.avoidedCount == 0 {
		return Healthy
	}
	switch best, bestCost := w.transport.findBestRangeLocked(drawDataGroup(), nil); {
	case best != nil && bestCost.unreachableCount < cost.unreachableCount:
		return Impaired
	case best != nil && bestCost.avoidedCount < cost.avoidedCount:
		return Slow
	default:
		return Healthy
	}
}
