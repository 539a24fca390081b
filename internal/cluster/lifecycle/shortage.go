package lifecycle

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// computeShortage returns wire.NodeAssessment.ShortageBytes.
//
// The gossiped usage includes a moving replica on both of its nodes, so a shortage by it needs a count of the
// ranges. Gossiping only the bytes of voters would not do, because the records of two nodes are from different times.
func (s *service) computeShortage(ctx context.Context, request *wire.NodeRequest) uint64 {
	estimatedBytes := s.Gossip.EstimateShortage(request.NodeId)
	if estimatedBytes == 0 {
		return 0
	}
	files, isComplete := capacity.CountFileBytes(s.fetchReports(ctx, methodGetSizeReport, request, s.listNodeIDs()))
	if !isComplete {
		return estimatedBytes
	}
	return min(estimatedBytes, s.Gossip.ComputeShortage(request.NodeId, files))
}

func (s *service) handleGetSizeReport(context.Context, *wire.NodeRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	report := &wire.PeerReport{NodeId: s.NodeID, Replicas: map[uint64]*wire.PeerReport_Replica{}}
	report.EngineBytes, report.PayloadBytes = s.GetUsedBytes()
	for descriptor, sizeBytes := range s.ReplicaSizes {
		report.Replicas[descriptor.RangeId] = &wire.PeerReport_Replica{Range: descriptor, SizeBytes: sizeBytes}
	}
	return report, nil, nil
}
