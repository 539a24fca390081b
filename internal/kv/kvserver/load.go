package kvserver

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A range splits when it receives more than loadSplitRate requests per second for loadWindow.
	loadSplitRate = 4000
	loadWindow    = 5 * time.Second
	// systemSplitRate is lower, because idle sessions cause that load, and five nodes bear it.
	systemSplitRate = 400
	// One request in loadSamplePeriod is sampled, so the samples span at least a second at loadSplitRate.
	loadSamplePeriod = 127
	loadSampleCount  = 32
)

// loadMeter counts the requests of a replica and samples their groups.
type loadMeter struct {
	requestCount  atomic.Uint64
	sampledGroups [loadSampleCount]atomic.Uint64
	// The sweep owns windowStartTime and windowStartCount.
	windowStartTime  time.Duration
	windowStartCount uint64
}

func (m *loadMeter) recordRequest(group uint64) {
	if count := m.requestCount.Add(1); count%loadSamplePeriod == 0 {
		m.sampledGroups[count/loadSamplePeriod%loadSampleCount].Store(group)
	}
}

// findSplitGroup returns a boundary if the range is overloaded and the boundary leaves each side
// at least a quarter of the load. It never separates related groups, which would add to the load.
func (m *loadMeter) findSplitGroup(descriptor *wire.RangeDescriptor, now time.Duration) (uint64, bool) {
	duration, requestCount := now-m.windowStartTime, m.requestCount.Load()
	if duration < loadWindow {
		return 0, false
	}
	rate := float64(requestCount-m.windowStartCount) / duration.Seconds()
	m.windowStartTime, m.windowStartCount = now, requestCount
	isSystem := wire.GetSpace(descriptor.FirstGroup) == wire.SpaceSystem
	if rate < systemSplitRate || !isSystem && rate < loadSplitRate {
		return 0, false
	}
	groups := make([]uint64, loadSampleCount)
	for index := range groups {
		groups[index] = m.sampledGroups[index].Load()
	}
	slices.Sort(groups)
	low, high := groups[loadSampleCount/4], groups[loadSampleCount*3/4]
	// A sample is 0 until it is first written.
	if groups[0] == 0 || low == high || !descriptor.ContainsGroup(low) || !descriptor.ContainsGroup(high) {
		return 0, false
	}
	boundary := getAlignedBoundary(low, high)
	return boundary, isSystem || isLocalityBoundary(boundary)
}
