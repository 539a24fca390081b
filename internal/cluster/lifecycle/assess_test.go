package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestResumeDistinguishesLeaderlessFromLaggingRanges(t *testing.T) {
	const subjectID, leaderID = 1, 2
	descriptor := &wire.RangeDescriptor{Replicas: []*wire.ReplicaDescriptor{{NodeId: subjectID}, {NodeId: leaderID}}}
	for expected, currentNodeIDs := range map[string][]uint64{
		"waiting for a leader in 1 of 1 ranges":             nil,
		"waiting for the node to catch up in 1 of 1 ranges": {leaderID},
		"": {leaderID, subjectID},
	} {
		ranges := map[uint64]*wire.PeerReport_LedRange{0: {Range: descriptor, CurrentNodeIds: currentNodeIDs}}
		assessment, _ := assessRanges(subjectID, ranges, map[uint64]*wire.PeerReport{subjectID: {StartId: 1, IsVoting: true}})
		progress, err := getResumeProgress(assessment)
		require.NoError(t, err)
		require.Equal(t, expected, progress)
	}
}

func TestRangeThatSplitDuringAnAssessmentIsUnsettled(t *testing.T) {
	replicas := []*wire.ReplicaDescriptor{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}
	for reportedLastGroup, expectedCount := range map[uint64]uint32{100: 0, 50: 1} {
		ranges := map[uint64]*wire.PeerReport_LedRange{7: {Range: &wire.RangeDescriptor{RangeId: 7, LastGroup: 100, Replicas: replicas}}}
		reports := map[uint64]*wire.PeerReport{1: {}, 3: {}, 2: {LedRanges: []*wire.PeerReport_LedRange{{
			Range:          &wire.RangeDescriptor{RangeId: 7, LastGroup: reportedLastGroup, Replicas: replicas},
			CurrentNodeIds: []uint64{1, 2, 3},
		}}}}
		mergeLedRanges(ranges, reports)
		assessment, _ := assessRanges(1, ranges, reports)
		require.Equal(t, expectedCount, assessment.UnsettledRangeCount)
		require.Equal(t, expectedCount, assessment.LaggingRangeCount)
	}
}

func TestMemberThatSplitAfterTheReportOfItsLeaderIsNotCurrent(t *testing.T) {
	replicas := []*wire.ReplicaDescriptor{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}
	buildRange := func(width uint64) *wire.RangeDescriptor {
		return &wire.RangeDescriptor{RangeId: 7, FirstGroup: wire.FirstDataGroup, LastGroup: wire.FirstDataGroup + width, Replicas: replicas}
	}
	buildReport := func(width uint64) *wire.PeerReport {
		return &wire.PeerReport{Replicas: map[uint64]*wire.PeerReport_Replica{7: {Range: buildRange(width)}}}
	}
	for reportedWidth, expectedCount := range map[uint64]uint32{100: 0, 50: 1} {
		ranges := map[uint64]*wire.PeerReport_LedRange{7: {Range: buildRange(100), CurrentNodeIds: []uint64{1, 2, 3}}}
		assessment, _ := assessRanges(1, ranges, map[uint64]*wire.PeerReport{1: buildReport(100), 2: buildReport(100), 3: buildReport(reportedWidth)})
		require.Equal(t, expectedCount, assessment.UnsettledRangeCount)
	}
}
