package kvserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestYoungOrSaturatedDataRangeSplitsLater(t *testing.T) {
	var state maintenanceState
	descriptor, limits, now := &wire.RangeDescriptor{LastGroup: wire.FirstDataGroup + 100}, sweepLimits{dataSplitBytes: 1, deferredSplitBytes: 8}, time.Now()
	assert.EqualValues(t, 8, state.chooseDataSplitBytes(descriptor, limits, now))
	now = now.Add(minEagerSplitAge)
	assert.EqualValues(t, 1, state.chooseDataSplitBytes(descriptor, limits, now))
	limits.isSaturated = true
	assert.EqualValues(t, 8, state.chooseDataSplitBytes(descriptor, limits, now))
	limits.isSaturated, descriptor.LastGroup = false, wire.FirstDataGroup+50
	assert.EqualValues(t, 8, state.chooseDataSplitBytes(descriptor, limits, now), "a split makes the range young again")
}
