package capacity

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestEachRangeCountsOnceInEveryStepOfAMove(t *testing.T) {
	buildReplica := func(firstGroup, lastGroup, generation uint64, sizeBytes int64) *wire.PeerReport_Replica {
		return &wire.PeerReport_Replica{Range: &wire.RangeDescriptor{FirstGroup: firstGroup, LastGroup: lastGroup, Generation: generation}, SizeBytes: sizeBytes}
	}
	buildReport := func(engineBytes, payloadBytes uint64, replicas ...*wire.PeerReport_Replica) *wire.PeerReport {
		report := &wire.PeerReport{EngineBytes: engineBytes, PayloadBytes: payloadBytes, Replicas: map[uint64]*wire.PeerReport_Replica{}}
		for _, replica := range replicas {
			report.Replicas[replica.Range.FirstGroup] = replica
		}
		return report
	}
	const dataGroup = wire.FirstDataGroup
	rows, copies, fragments := buildReplica(0, dataGroup-1, 1, 100), buildReplica(dataGroup, dataGroup+9, 1, 800), buildReplica(dataGroup+10, math.MaxUint64, 1, 200)
	fragments.Range.Code = testCode
	voter := buildReport(50, 1250, rows, copies, fragments)
	expected := FileBytes{coded: 250 * float64(testCode.DataFragmentCount), replicated: 1050}
	for step, report := range map[string]*wire.PeerReport{
		"empty": buildReport(0, 0), "copied": voter, "removed, and not freed": buildReport(0, 1250, fragments),
		"split": buildReport(0, 1000, buildReplica(dataGroup, dataGroup+4, 2, 400), buildReplica(dataGroup+5, dataGroup+9, 2, 400)),
	} {
		files, isComplete := CountFileBytes(map[uint64]*wire.PeerReport{1: voter, 2: voter, 3: voter, 4: report})
		assert.True(t, isComplete, step)
		assert.Equal(t, expected, files, step)
	}
	_, isComplete := CountFileBytes(map[uint64]*wire.PeerReport{1: buildReport(50, 250, rows, fragments)})
	assert.False(t, isComplete)
}
