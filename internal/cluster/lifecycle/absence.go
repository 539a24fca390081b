package lifecycle

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// confirmAbsence reports whether, for every group, a leader confirms that the requested node is no member of its range.
// Gossip cannot prove the absence, because an isolated node keeps its old routes.
func (s *service) confirmAbsence(ctx context.Context, request *wire.NodeRequest) bool {
	nodeIDs := s.listNodeIDs()
	delete(nodeIDs, request.NodeId)
	var ranges []*wire.PeerReport_LedRange
	for _, report := range s.fetchReports(ctx, methodGetAbsenceReport, request, nodeIDs) {
		ranges = append(ranges, report.LedRanges...)
	}
	slices.SortFunc(ranges, func(a, b *wire.PeerReport_LedRange) int { return cmp.Compare(a.Range.FirstGroup, b.Range.FirstGroup) })
	var nextGroup uint64
	for _, r := range ranges {
		if r.Range.FirstGroup > nextGroup {
			return false
		}
		if r.Range.LastGroup == math.MaxUint64 {
			return true
		}
		nextGroup = max(nextGroup, r.Range.LastGroup+1)
	}
	return false
}

// handleGetAbsenceReport lists the bounds of the ranges in which a linearizable read finds no member on the requested node.
func (s *service) handleGetAbsenceReport(ctx context.Context, request *wire.NodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	report := &wire.PeerReport{NodeId: s.NodeID}
	for _, replica := range s.Host.ListReplicas() {
		var descriptor *wire.RangeDescriptor
		err := replica.Read(ctx, func(current *wire.RangeDescriptor) error {
			descriptor = current
			return nil
		})
		if err == nil && descriptor.FindReplica(request.NodeId) == nil {
			bounds := &wire.RangeDescriptor{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}
			report.LedRanges = append(report.LedRanges, &wire.PeerReport_LedRange{Range: bounds})
		}
	}
	return report, nil, nil
}
