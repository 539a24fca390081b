package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRandomImbalanceCausesNoMove(t *testing.T) {
	s := newSimulation(t, makeDefaultDomains(6), 24, 96)
	s.runUntilStable()
	s.ToleratesNoise = true
	for range 256 {
		s.SizeBytes[s.Routes[25+s.random.IntN(96)].Range.RangeId] += stripeBytes
		s.runUntilStable()
		assert.Zero(t, s.moveCount)
	}

	assert.False(t, hasUnderfilledNode(s.View))
	s.addNodes(makeDefaultDomains(3))
	assert.True(t, hasUnderfilledNode(s.View))
	s.runUntilStable()
	assert.Greater(t, 2*slices.Min(s.measureLoad().replicaCounts), 3*float64(len(s.Routes))/9, "a deficit beyond the noise is corrected")
}

func TestInitialLayoutHasNoUnderfilledNode(t *testing.T) {
	for nodeCount := 3; nodeCount <= 100; nodeCount++ {
		s := newSimulation(t, makeDefaultDomains(nodeCount), 4*nodeCount, 16*nodeCount)
		assert.False(t, hasUnderfilledNode(s.View), "%d nodes", nodeCount)
	}
}

func TestGrowthContinuesUnderANewCoordinator(t *testing.T) {
	var worstDeviation float64
	for takeoverRound := range 40 {
		s := newSimulation(t, makeDefaultDomains(6), 24, 96)
		for range 200 {
			s.SizeBytes[s.Routes[25+s.random.IntN(96)].Range.RangeId] += stripeBytes
		}
		s.addNodes(makeDefaultDomains(3))
		for range takeoverRound {
			s.runRound()
		}
		s.ToleratesNoise = !hasUnderfilledNode(s.View)
		s.runUntilStable()
		worstDeviation = max(worstDeviation, getMaxDeviation(s.measureLoad().bytes))
	}
	t.Logf("worst deviation in bytes: %.3f", worstDeviation)
	assert.Less(t, worstDeviation, 0.15)
}
