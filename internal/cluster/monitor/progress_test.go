package monitor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestCopyProgressCountsLostVotersAndMoves(t *testing.T) {
	status := &Status{Observation: Observation{
		Nodes: []NodeStatus{{ID: 1, BackfillBytesPerSecond: 4}, {ID: 2, BackfillBytesPerSecond: 6}, {ID: 3, Liveness: "lost"}, {ID: 4, Liveness: "unreachable"}},
		Ranges: []RangeStatus{
			{FirstGroup: ID(wire.FirstDataGroup), SizeBytes: 100, Voters: []ID{1, 3}, Learners: []ID{2}},
			{FirstGroup: ID(wire.FirstDataGroup), SizeBytes: 200, Voters: []ID{1, 3}},
			{FirstGroup: ID(wire.FirstDataGroup), SizeBytes: 400, Voters: []ID{1}, Learners: []ID{2}},
			{FirstGroup: ID(wire.FirstDataGroup), SizeBytes: 800, Voters: []ID{1, 4}},
		},
	}}
	assert.Equal(t, Progress{10, 700, 70}, status.estimateCopyProgress())
}

func TestScrubEndsWithItsSlowestNode(t *testing.T) {
	status := &Status{Observation: Observation{Nodes: []NodeStatus{{Scrub: buildProgress(1, 100)}, {Scrub: buildProgress(10, 100)}, {}}}}
	assert.Equal(t, Progress{11, 200, 100}, status.sumScrubs())
}
