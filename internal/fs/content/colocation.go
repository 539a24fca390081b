package content

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// A node of a log computes its part of a checkpoint from the records, so a stripe costs the fewest
// bytes in a range that includes those nodes. See journal/design/checkpoint-assembly.md.

// colocationDrawCount finds about four ranges that include two given nodes of 60, as one coded range in 118 does.
const colocationDrawCount = 512

// allowsColocation holds only for a log with a spare node. An idle client sends its records to all three, and lacks no bandwidth.
func (r placementRequest) allowsColocation() bool {
	return r.onColocation != nil && len(r.logNodeIDs) == wire.LogQuorum && r.intent.IsCoded && len(r.failedAttempts) == 0
}

// drawColocation returns the cheapest of a few healthy locations that have more nodes of the log than current, or the zero value.
func (p *stripePlacer) drawColocation(ctx context.Context, request placementRequest, current location) (best location, bestRating rangeRating) {
	requiredCount := p.countLogNodes(request, current.shift) + 1
	if requiredCount > len(request.logNodeIDs) {
		return location{}, rangeRating{}
	}
	for drawCount, completeCount := 0, 0; drawCount < colocationDrawCount && completeCount < candidateCount; drawCount++ {
		shift := drawShift(request.intent)
		nodeCount := p.countLogNodes(request, shift)
		if nodeCount < requiredCount {
			continue
		}
		drawn := location{randomid.Generate(), shift}
		rating, err := p.rateLocation(ctx, request, drawn)
		if err != nil || !rating.isHealthy {
			continue
		}
		if best.sourceID == 0 || nodeCount > requiredCount || rating.cost < bestRating.cost {
			best, bestRating, requiredCount = drawn, rating, nodeCount
		}
		if nodeCount == len(request.logNodeIDs) {
			completeCount++
		}
	}
	return best, bestRating
}

// countLogNodes returns how many nodes of the log are members of the range at shift, or 0 if no route is cached.
func (p *stripePlacer) countLogNodes(request placementRequest, shift int64) (nodeCount int) {
	route := p.findCachedRoute(schema.GetCodedGroup(request.inode, request.intent.SourceOffset+shift))
	for _, nodeID := range request.logNodeIDs {
		if route != nil && route.Range.FindReplica(nodeID) != nil {
			nodeCount++
		}
	}
	return nodeCount
}
