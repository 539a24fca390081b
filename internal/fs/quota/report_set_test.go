package quota

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestReportsAreSummedOnlyIfTheNewestCoverEveryGroup(t *testing.T) {
	const firstGroup, middleGroup = wire.FirstMetadataGroup, wire.FirstMetadataGroup + 100
	var c collector
	for _, step := range []struct {
		name                              string
		firstGroup, lastGroup, generation uint64
		timestamp, inodeCount             int64
		// expectedCount is 0 while a group lacks a report.
		expectedCount int64
	}{
		{"the only range", firstGroup, lastMetadataGroup, 1, 10, 5, 5},
		{"a deposed leader", firstGroup, lastMetadataGroup, 1, 9, 4, 5},
		{"the right half of a split", middleGroup, lastMetadataGroup, 2, 11, -2, 0},
		{"the range before that split", firstGroup, lastMetadataGroup, 1, 10, 5, 0},
		{"the left half", firstGroup, middleGroup - 1, 2, 10, 5, 3},
		{"a merge", firstGroup, lastMetadataGroup, 3, 12, 4, 4},
		{"the right half before that merge", middleGroup, lastMetadataGroup, 2, 11, -2, 4},
	} {
		c.reports.addReport(&wire.UsageReport{
			FirstGroup: step.firstGroup, LastGroup: step.lastGroup, Generation: step.generation, Timestamp: step.timestamp,
			Counters: []*wire.UsageCounter{{InodeCount: step.inodeCount}},
		}, "")
		_, total := c.sumReports().SumProjects()
		require.Equal(t, step.expectedCount, total.InodeCount, step.name)
	}
}

func TestStoredReportIsReplacedOnlyAsAWhole(t *testing.T) {
	// Each element is a first group, a last group and a number of inodes.
	buildReports := func(elements ...[3]uint64) (reports reportSet) {
		for _, element := range elements {
			reports.addReport(&wire.UsageReport{FirstGroup: element[0], LastGroup: element[1], Counters: []*wire.UsageCounter{{InodeCount: int64(element[2])}}}, "")
		}
		return reports
	}
	stored := buildReports([3]uint64{10, 19, 1}, [3]uint64{20, 29, 2})
	for name, testCase := range map[string]struct {
		collected     reportSet
		expectedCount int64
	}{
		"no report":                     {nil, 3},
		"a range without a stored one":  {buildReports([3]uint64{30, 39, 100}), 103},
		"one of the ranges":             {buildReports([3]uint64{10, 19, 100}), 102},
		"half of a split":               {buildReports([3]uint64{10, 14, 100}), 3},
		"both halves":                   {buildReports([3]uint64{10, 14, 100}, [3]uint64{15, 19, 200}), 302},
		"a merge":                       {buildReports([3]uint64{10, 29, 100}), 100},
		"a boundary moved toward a gap": {buildReports([3]uint64{10, 14, 100}, [3]uint64{15, 24, 200}), 3},
	} {
		reports := completeReports(testCase.collected, stored)
		_, total := reports.sumCounters().SumProjects()
		require.Equal(t, testCase.expectedCount, total.InodeCount, name)
	}
}
