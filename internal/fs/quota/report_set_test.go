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
