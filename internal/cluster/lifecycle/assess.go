package lifecycle

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const reportTimeout = 3 * time.Second

func (s *service) handleAssessNode(ctx context.Context, request *wire.NodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	subject, err := s.findMember(request.NodeId)
	if err != nil {
		return nil, nil, err
	}
	ranges, peerIDs := map[uint64]*wire.PeerReport_LedRange{}, map[uint64]bool{request.NodeId: true}
	for _, route := range s.Directory.ListRoutes() {
		if route.Range.FindReplica(request.NodeId) != nil {
			ranges[route.Range.RangeId] = &wire.PeerReport_LedRange{Range: route.Range}
			for _, replica := range route.Range.Replicas {
				peerIDs[replica.NodeId] = true
			}
		}
	}
	reportContext, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := s.fetchReports(reportContext, methodGetReport, request, peerIDs)
	for _, report := range reports {
		for _, ledRange := range report.LedRanges {
			// A deposed leader may not know that it is, but it has no live follower.
			if known := ranges[ledRange.Range.RangeId]; known == nil || len(ledRange.CurrentNodeIds) > len(known.CurrentNodeIds) {
				ranges[ledRange.Range.RangeId] = ledRange
			}
		}
	}

	assessment, absentIDs := assessRanges(request.NodeId, ranges, reports)
	assessment.Node, assessment.ShortageBytes = subject.Record, s.Directory.ComputeShortage(request.NodeId)
	assessment.ServingNodeCount = s.countServingNodes(reportContext, request, peerIDs, reports)
	assessment.IsAbsenceUnconfirmed = assessment.ReplicaCount == 0 && assessment.StartId == 0 && !s.confirmAbsence(ctx, request)
	for _, member := range s.Directory.ListMembers() {
		record := member.Record
		if absentIDs[record.NodeId] {
			assessment.AbsentAddresses = append(assessment.AbsentAddresses, record.Address)
		}
	}
	slices.Sort(assessment.AbsentAddresses)
	return assessment, nil, nil
}

// countServingNodes counts the serving nodes that answer, except the requested one. Gossip lists a failed node as live for seconds.
// reports has the responses of peerIDs. The other nodes are queried only if those yield fewer than gossip.ReplicaCount.
func (s *service) countServingNodes(ctx context.Context, request *wire.NodeRequest, peerIDs map[uint64]bool, reports map[uint64]*wire.PeerReport) uint32 {
	servingCount, unqueriedIDs := 0, map[uint64]bool{}
	for _, member := range s.Directory.ListMembers() {
		switch nodeID := member.Record.NodeId; {
		case nodeID == request.NodeId || member.GetMode() != wire.NodeMode_SERVING:
		case reports[nodeID] != nil:
			servingCount++
		case !peerIDs[nodeID]:
			unqueriedIDs[nodeID] = true
		}
	}
	if servingCount < gossip.ReplicaCount {
		servingCount += len(s.fetchReports(ctx, methodGetReport, request, unqueriedIDs))
	}
	return uint32(servingCount)
}

// fetchReports returns the reports of those of peerIDs that answer, by node ID.
func (s *service) fetchReports(ctx context.Context, method rpc.Method, request *wire.NodeRequest, peerIDs map[uint64]bool) map[uint64]*wire.PeerReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	responses := concurrent.Map(slices.Collect(maps.Keys(peerIDs)), concurrent.Unlimited, func(nodeID uint64) *wire.PeerReport {
		member, isKnown := s.Directory.FindMember(nodeID)
		if !isKnown || member.Liveness != gossip.Live {
			return nil
		}
		report := &wire.PeerReport{}
		if _, err := s.Client.Call(ctx, member.Record.Address, method, request, report, nil); err != nil || report.NodeId != nodeID {
			return nil
		}
		return report
	})
	reports := map[uint64]*wire.PeerReport{}
	for _, report := range responses {
		if report != nil {
			reports[report.NodeId] = report
		}
	}
	return reports
}

// assessRanges counts the states of ranges, which all have a member on subjectID. It also returns the absent voters of the endangered ones.
func assessRanges(subjectID uint64, ranges map[uint64]*wire.PeerReport_LedRange, reports map[uint64]*wire.PeerReport) (*wire.NodeAssessment, map[uint64]bool) {
	subject := reports[subjectID]
	assessment := &wire.NodeAssessment{
		StartId:      subject.GetStartId(),
		ReplicaCount: max(uint32(len(ranges)), subject.GetReplicaCount()),
		LeaderCount:  uint32(len(subject.GetLedRanges())),
	}
	answers := func(nodeID uint64) bool { return reports[nodeID] != nil }
	remains := func(nodeID uint64) bool {
		return nodeID != subjectID && answers(nodeID) && reports[nodeID].Mode != wire.NodeMode_DRAINED
	}
	absentIDs := map[uint64]bool{}
	for _, r := range ranges {
		isCurrent := func(nodeID uint64) bool {
			completeIndex, isComplete := reports[nodeID].GetCompleteIndexes()[r.Range.RangeId]
			hasBytes := !wire.GetSpace(r.Range.FirstGroup).HoldsPayloads() || isComplete && completeIndex >= r.CommitIndex
			return hasBytes && slices.Contains(r.CurrentNodeIds, nodeID)
		}
		if !hasMajority(r.Range, answers) {
			assessment.UnavailableRangeCount++
		}
		if !hasMajority(r.Range, remains) {
			assessment.EndangeredRangeCount++
			for _, replica := range r.Range.Replicas {
				absentIDs[replica.NodeId] = replica.NodeId != subjectID && !remains(replica.NodeId)
			}
		}
		if !hasMajority(r.Range, func(nodeID uint64) bool { return remains(nodeID) && isCurrent(nodeID) }) {
			assessment.UnsettledRangeCount++
		}
		if !isCurrent(subjectID) {
			assessment.LaggingRangeCount++
		}
	}
	return assessment, absentIDs
}

func hasMajority(descriptor *wire.RangeDescriptor, isCounted func(nodeID uint64) bool) bool {
	return replication.HasQuorum(descriptor, func(member *wire.ReplicaDescriptor) bool { return isCounted(member.NodeId) })
}
