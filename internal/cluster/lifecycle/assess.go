package lifecycle

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	reportTimeout  = 3 * time.Second
	catalogTimeout = time.Second
)

func (s *service) handleAssessNode(ctx context.Context, request *wire.NodeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	subject, err := s.findNode(request.NodeId)
	if err != nil {
		return nil, nil, err
	}
	ranges, peerIDs := map[uint64]*wire.PeerReport_LedRange{}, map[uint64]bool{request.NodeId: true}
	for _, route := range s.Gossip.ListRoutes() {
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
	s.addUnroutedRanges(ranges, reports[request.NodeId])
	mergeLedRanges(ranges, reports)

	assessment, absentIDs := assessRanges(request.NodeId, ranges, reports)
	assessment.ServingNodeCount = s.countServingNodes(reportContext, request, peerIDs, reports)
	assessment.Node, assessment.ShortageBytes = subject.Record, s.computeShortage(ctx, request)
	assessment.BlockingSnapshotCount = s.countBlockingSnapshots(ctx, request.NodeId)
	assessment.IsAbsenceUnconfirmed = assessment.ReplicaCount == 0 && assessment.StartId == 0 && !s.confirmAbsence(ctx, request)
	for _, clusterNode := range s.Gossip.ListNodes() {
		record := clusterNode.Record
		if clusterNode.Liveness == gossip.Live && record.Address == subject.Record.Address && record.NodeId != request.NodeId && assessment.StartId == 0 {
			assessment.Successor = record
		}
		isTarget := clusterNode.Liveness == gossip.Live && clusterNode.GetMode() == wire.NodeMode_SERVING && record.NodeId != request.NodeId
		if isTarget && (assessment.FullestNode == nil || record.AvailableBytes < assessment.FullestNode.AvailableBytes) {
			assessment.FullestNode = record
		}
		if absentIDs[record.NodeId] {
			assessment.AbsentAddresses = append(assessment.AbsentAddresses, record.Address)
		}
	}
	slices.Sort(assessment.AbsentAddresses)
	return assessment, nil, nil
}

// countBlockingSnapshots returns wire.NodeAssessment.BlockingSnapshotCount. The recoder rewrites only the chunks of current files.
// Without an answer it returns 0: the assessment must work in an outage, and a decommission repeats it until its end.
func (s *service) countBlockingSnapshots(ctx context.Context, nodeID uint64) (count uint32) {
	if !s.Gossip.RequiresRecoding(nodeID) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	snapshots, _ := s.ListSnapshots(ctx)
	for _, snapshot := range snapshots {
		if snapshot.IsReadable() {
			count++
		}
	}
	return count
}

// addUnroutedRanges adds the replicas of subject, which may be nil, that are newer than the routes of this node.
func (s *service) addUnroutedRanges(ranges map[uint64]*wire.PeerReport_LedRange, subject *wire.PeerReport) {
	for rangeID, replica := range subject.GetReplicas() {
		if ranges[rangeID] == nil && replica.Range.Generation > s.Gossip.FindRoute(replica.Range.FirstGroup).GetRange().GetGeneration() {
			ranges[rangeID] = &wire.PeerReport_LedRange{Range: replica.Range}
		}
	}
}

// mergeLedRanges replaces the entries of ranges, which come from routes, with the reports of their leaders.
func mergeLedRanges(ranges map[uint64]*wire.PeerReport_LedRange, reports map[uint64]*wire.PeerReport) {
	for _, report := range reports {
		for _, ledRange := range report.LedRanges {
			// A deposed leader may not know that it is, but it has no live follower. After a split, the
			// right half may have neither a route nor a leader, so the former route stays, without current members.
			known := ranges[ledRange.Range.RangeId]
			if known == nil || len(ledRange.CurrentNodeIds) > len(known.CurrentNodeIds) && ledRange.Range.LastGroup >= known.Range.LastGroup {
				ranges[ledRange.Range.RangeId] = ledRange
			}
		}
	}
}

// countServingNodes counts the serving nodes that answer, except the requested one. Gossip lags behind a failure and a change of the mode.
// reports has the responses of peerIDs. The other nodes are queried only if those yield fewer than capacity.ReplicaCount.
func (s *service) countServingNodes(ctx context.Context, request *wire.NodeRequest, peerIDs map[uint64]bool, reports map[uint64]*wire.PeerReport) uint32 {
	countServing := func(reports map[uint64]*wire.PeerReport) (count uint32) {
		for nodeID, report := range reports {
			if nodeID != request.NodeId && report.Mode == wire.NodeMode_SERVING {
				count++
			}
		}
		return count
	}
	servingCount, unqueriedIDs := countServing(reports), map[uint64]bool{}
	for _, clusterNode := range s.Gossip.ListNodes() {
		if nodeID := clusterNode.Record.NodeId; !peerIDs[nodeID] {
			unqueriedIDs[nodeID] = true
		}
	}
	if servingCount < capacity.ReplicaCount {
		servingCount += countServing(s.fetchReports(ctx, methodGetReport, request, unqueriedIDs))
	}
	return servingCount
}

func (s *service) listNodeIDs() map[uint64]bool {
	nodeIDs := map[uint64]bool{}
	for _, peer := range s.Gossip.ListNodes() {
		nodeIDs[peer.Record.NodeId] = true
	}
	return nodeIDs
}

// fetchReports returns the reports of the nodes in peerIDs that answer, by node ID.
func (s *service) fetchReports(ctx context.Context, method rpc.Method, request *wire.NodeRequest, peerIDs map[uint64]bool) map[uint64]*wire.PeerReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	responses := concurrent.Map(slices.Collect(maps.Keys(peerIDs)), concurrent.Unlimited, func(nodeID uint64) *wire.PeerReport {
		clusterNode, isKnown := s.Gossip.FindNode(nodeID)
		if !isKnown || clusterNode.Liveness == gossip.Lost { // Gossip lags behind the return of a node.
			return nil
		}
		report := &wire.PeerReport{}
		if _, err := s.Client.Call(ctx, clusterNode.Record.Address, method, request, report, nil); err != nil || report.NodeId != nodeID {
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
		IsVoting:     subject.GetIsVoting(),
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
			// A member that has applied a later split reports nothing about the bytes of the right half.
			replica := reports[nodeID].GetReplicas()[r.Range.RangeId]
			hasBytes := !wire.GetSpace(r.Range.FirstGroup).HoldsPayloads() ||
				replica != nil && !replica.HasBacklog && replica.AppliedIndex >= r.CommitIndex && replica.Range.LastGroup >= r.Range.LastGroup
			return hasBytes && slices.Contains(r.CurrentNodeIds, nodeID)
		}
		if !r.Range.HasNodeMajority(answers) {
			assessment.UnavailableRangeCount++
		}
		if !r.Range.HasNodeMajority(remains) {
			assessment.EndangeredRangeCount++
			for _, replica := range r.Range.Replicas {
				absentIDs[replica.NodeId] = replica.NodeId != subjectID && !remains(replica.NodeId)
			}
		}
		if !r.Range.HasNodeMajority(func(nodeID uint64) bool { return remains(nodeID) && isCurrent(nodeID) }) {
			assessment.UnsettledRangeCount++
		}
		if !isCurrent(subjectID) {
			assessment.LaggingRangeCount++
		}
		if len(r.CurrentNodeIds) == 0 { // The report of a leader includes the leader itself.
			assessment.LeaderlessRangeCount++
		}
		if r.Range.FindReplica(subjectID).GetRole() == wire.ReplicaDescriptor_LEARNER {
			assessment.LearnerCount++
		}
	}
	return assessment, absentIDs
}
