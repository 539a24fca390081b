package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSizesSettleAfterTheLastLargeChange(t *testing.T) {
	var detector changeDetector
	startTime := time.Now()
	assert.True(t, detector.observeSizes(map[uint64]int64{1: 1000, 2: 1000}, startTime))
	assert.False(t, detector.observeSizes(map[uint64]int64{1: 1010, 2: 1000}, startTime.Add(settlingDuration)))
	// Writes and deletions do not cancel each other.
	assert.True(t, detector.observeSizes(map[uint64]int64{1: 1100, 2: 900}, startTime.Add(2*settlingDuration)))
}

func TestRandomImbalanceStandsOnlyWhileSizesChange(t *testing.T) {
	s := newSimulation(t, makeDefaultDomains(6), 24, 96)
	s.runUntilStable()
	s.AreSizesChanging = true
	for range 256 {
		s.SizeBytes[s.Routes[25+s.random.IntN(96)].Range.RangeId] += stripeBytes
		s.runUntilStable()
		assert.Zero(t, s.moveCount)
	}

	s.addNodes(makeDefaultDomains(3))
	s.runUntilStable()
	assert.Less(t, getMaxDeviation(s.measureLoad().replicaCounts), 0.15, "new nodes are filled during writes")

	s.AreSizesChanging = false
	s.runUntilStable()
	assert.Less(t, getMaxDeviation(s.measureLoad().bytes), 0.10)
}
