package kvserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const secondLocality = wire.FirstMetadataGroup + 1<<wire.LocalityBits

type meterFixture struct {
	loadMeter
	descriptor *wire.RangeDescriptor
	now        time.Duration
}

func newMeterFixture() *meterFixture {
	f := &meterFixture{descriptor: &wire.RangeDescriptor{FirstGroup: wire.FirstMetadataGroup, LastGroup: wire.FirstDataGroup - 1}}
	f.advanceWindow(f.descriptor, 1, 0)
	return f
}

func newMeteredRead(group uint64) *wire.RangeRequest {
	return &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Read{}}
}

func newMeteredWrite(group uint64) *wire.RangeRequest {
	return &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Transaction{}}
}

// runWindows repeats requests at rate per second in all, and returns the last result of advanceWindow.
func (f *meterFixture) runWindows(windowCount, rate int, requests ...*wire.RangeRequest) (splitGroup uint64) {
	for range windowCount {
		for index := range rate * int(loadWindow/time.Second) {
			f.recordRequest(requests[index%len(requests)], nil)
		}
		f.now += loadWindow
		splitGroup = f.advanceWindow(f.descriptor, 1, f.now)
	}
	return splitGroup
}

func TestReportedLoadIgnoresABurstAndEndsWithItsTermOrBounds(t *testing.T) {
	f, request := newMeterFixture(), newMeteredRead(secondLocality)
	f.runWindows(reportedWindowCount-2, 100, request)
	require.Nil(t, f.getLoad(f.descriptor, 1))
	f.runWindows(2, 3000, request)
	assert.InEpsilon(t, 100*readCost.Seconds(), f.getLoad(f.descriptor, 1).LeaderCores, 0.001)
	assert.Nil(t, f.getLoad(f.descriptor, 2))
	assert.Nil(t, f.getLoad(&wire.RangeDescriptor{LastGroup: secondLocality}, 1))
}

func TestSamplesAreWeightedByCPUTime(t *testing.T) {
	f := newMeterFixture()
	f.runWindows(reportedWindowCount, 1000, newMeteredRead(wire.FirstMetadataGroup), newMeteredWrite(secondLocality))
	load := f.getLoad(f.descriptor, 1)
	assert.Equal(t, secondLocality, load.SplitGroup)
	assert.InDelta(t, readCost.Seconds()/(readCost+writeCost).Seconds(), load.SplitShare, 0.05)
	assert.InEpsilon(t, 500*writeCost.Seconds()*followerCostShare, load.FollowerCores, 0.01)
}

func TestOnlyReadsDivideALocality(t *testing.T) {
	f := newMeterFixture()
	f.runWindows(reportedWindowCount, 1000, newMeteredRead(secondLocality), newMeteredRead(secondLocality+1))
	assert.Equal(t, secondLocality+1, f.getLoad(f.descriptor, 1).SplitGroup)
	f.runWindows(reportedWindowCount, 1000, newMeteredRead(secondLocality), newMeteredWrite(secondLocality+1))
	assert.Zero(t, f.getLoad(f.descriptor, 1).SplitGroup)
}

func TestRequestRateSplitsARangeOnlyBetweenLocalities(t *testing.T) {
	f, first := newMeterFixture(), newMeteredRead(wire.FirstMetadataGroup)
	assert.Zero(t, f.runWindows(2, loadSplitRate-1, first, newMeteredRead(secondLocality)))
	assert.Equal(t, secondLocality, f.runWindows(1, loadSplitRate, first, newMeteredRead(secondLocality)))
	assert.Zero(t, f.runWindows(2, loadSplitRate, first, newMeteredRead(wire.FirstMetadataGroup+1)))
}

func TestLoadBoundarySeparatesTheLeastRelatedGroups(t *testing.T) {
	splitGroup, splitShare := findLoadBoundary([]uint64{17, 17, 17, 256, 257, 258, 259, 260}, true)
	assert.EqualValues(t, 256, splitGroup)
	assert.InDelta(t, 3.0/8, splitShare, 0)
}
