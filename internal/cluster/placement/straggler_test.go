package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// observeSaturation saturates resource for duration on the nodes of indexes, and on no others.
func (s *simulation) observeSaturation(table stragglerTable, resource wire.Pressure_Resource, duration time.Duration, indexes ...int) {
	s.saturateNodes(0)
	for _, index := range indexes {
		s.Nodes[index].Record.Pressure = &wire.Pressure{Resource: resource, QueueDelayNanoseconds: int64(time.Second)}
	}
	for range duration / baseInterval {
		table.recordPressure(s.Nodes, baseInterval)
	}
	s.StragglerIDs = table.listStragglers()
}

func (s *simulation) countMetadataLeaders(index int) int {
	return buildModel(s.View).nodes[s.getNodeID(index)].leaderCount[metadataSpace]
}

func TestStragglerLeadsNoMetadataUntilItsHoldEnds(t *testing.T) {
	s, table := newLoadSimulation(t, loadScenario{nodeCount: 9, spaceShare: 1}, 1, 0), stragglerTable{}
	for range 6 {
		s.observeSaturation(table, wire.Pressure_PROCESSOR, baseInterval, 0)
		s.observeSaturation(table, wire.Pressure_PROCESSOR, 2*baseInterval)
	}
	require.True(t, Plan(s.View)[0].Action.IsUrgent)
	s.runMeasurements(10)
	assert.Zero(t, s.countMetadataLeaders(0))
	s.observeSaturation(table, wire.Pressure_PROCESSOR, stragglerHoldDuration/2)
	assert.Zero(t, s.runMeasurements(10))
	s.observeSaturation(table, wire.Pressure_PROCESSOR, stragglerHoldDuration/2)
	s.runMeasurements(10)
	assert.NotZero(t, s.countMetadataLeaders(0))
}

func TestOnlyALastingSaturationOfFewProcessorsMakesAStraggler(t *testing.T) {
	s, table := newFilledSimulation(t, makeDefaultDomains(9)), stragglerTable{}
	s.observeSaturation(table, wire.Pressure_NETWORK, time.Minute, 0)
	assert.Empty(t, s.StragglerIDs, "a full link")
	s.observeSaturation(table, wire.Pressure_PROCESSOR, time.Minute, 0, 1, 2)
	assert.Empty(t, s.StragglerIDs, "a general overload")
	s.observeSaturation(table, wire.Pressure_PROCESSOR, stragglerDelay-baseInterval, 0)
	assert.Empty(t, s.StragglerIDs, "a burst")
	for index := range s.Nodes {
		s.observeSaturation(table, wire.Pressure_PROCESSOR, stragglerDelay, index)
	}
	assert.Len(t, s.StragglerIDs, 2, "a load that follows the leadership")
}

func TestRangeThatSaturatesItsLeaderStays(t *testing.T) {
	s := newLoadSimulation(t, loadScenario{nodeCount: 9, exponent: 20, spaceShare: 1}, 1, 0)
	s.runMeasurements(5)
	for _, route := range s.Routes {
		if leaderID := route.LeaderNodeId; s.Loads[route.Range.RangeId].LeaderCores > 1 {
			s.StragglerIDs = []uint64{leaderID}
			s.runMeasurements(5)
			assert.Equal(t, leaderID, route.LeaderNodeId)
		}
	}
	assert.Equal(t, 1, s.countMetadataLeaders(s.memberIndexes[s.StragglerIDs[0]]))
}
