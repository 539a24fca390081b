package placement

import (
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

	assert.False(t, hasUnderfilledNode(s.Members, s.Routes))
	s.addNodes(makeDefaultDomains(3))
	assert.True(t, hasUnderfilledNode(s.Members, s.Routes))
	s.runUntilStable()
	assert.False(t, hasUnderfilledNode(s.Members, s.Routes), "a deficit beyond the noise is corrected")
}
