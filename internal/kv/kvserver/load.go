package kvserver

import (
	"cmp"
	"math/bits"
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
	// minSplitShare is the fraction of the load that such a split leaves to each side.
	minSplitShare = 0.25
	// A leader reports the median of reportedWindowCount windows, which a burst of up to 5 s does not affect.
	reportedWindowCount = 5
	// The samples span about one window. Their period is a CPU time, so that each stands for an equal load.
	loadSampleCount     = 128
	minLoadSamplePeriod = 251 * time.Microsecond
	// The split for the request rate has its own samples, because cheap requests count fully there.
	requestSamplePeriod = 31
	// Related groups are separated only if writes cause less than maxWriteShare of the load, since their transactions would span ranges.
	maxWriteShare = 1.0 / 16
)

// Go accounts no CPU time to a goroutine, so that of a request is estimated from its kind and its bytes.
// Only the ratios of these costs affect the balance. See journal/design/load-placement.md.
const (
	readCost      = 40 * time.Microsecond
	writeCost     = 320 * time.Microsecond
	readByteCost  = 2 * time.Nanosecond
	writeByteCost = 10 * time.Nanosecond
	// followerCostShare is the fraction of the leader's cost of a write that each follower has.
	followerCostShare = 0.5
)

// loadCounters are the totals of a replica, or their differences over a window.
type loadCounters struct {
	time, cpuTime, writeCPUTime time.Duration
	requestCount                uint64
}

// loadReport is valid for one term of leadership, and one extent of the range.
type loadReport struct {
	term uint64
	load *wire.RangeLoad
}

// groupSamples holds the groups of the last sampled requests.
type groupSamples struct {
	count  atomic.Uint64
	groups [loadSampleCount]atomic.Uint64
}

func (s *groupSamples) addSample(group uint64) { s.groups[s.count.Add(1)%loadSampleCount].Store(group) }

// sortGroups returns nil unless all samples are written, and within the bounds of descriptor.
func (s *groupSamples) sortGroups(descriptor *wire.RangeDescriptor) []uint64 {
	groups := make([]uint64, loadSampleCount)
	for index := range groups {
		if groups[index] = s.groups[index].Load(); groups[index] == 0 || !descriptor.ContainsGroup(groups[index]) {
			return nil
		}
	}
	slices.Sort(groups)
	return groups
}

// loadMeter estimates the CPU time of the requests to a replica, and samples their groups.
type loadMeter struct {
	requestCount                atomic.Uint64
	cpuTime, writeCPUTime       atomic.Int64
	samplePeriod                atomic.Int64
	costSamples, requestSamples groupSamples
	report                      atomic.Pointer[loadReport]

	// The sweep owns the next fields. windows holds the loads since term or lastGroup has changed, newest last.
	windowStart     loadCounters
	term, lastGroup uint64
	windows         []*wire.RangeLoad
}

func (m *loadMeter) recordRequest(request *wire.RangeRequest, response *wire.RangeResponse) {
	switch request.Body.(type) {
	case *wire.RangeRequest_Transaction, *wire.RangeRequest_Prepare, *wire.RangeRequest_Resolve:
		cost := writeCost + time.Duration(request.SizeVT())*writeByteCost
		m.writeCPUTime.Add(int64(cost))
		m.recordCost(request.Group, cost)
	default:
		m.recordCost(request.Group, readCost+time.Duration(response.SizeVT())*readByteCost)
	}
}

func (m *loadMeter) recordCost(group uint64, cost time.Duration) {
	if m.requestCount.Add(1)%requestSamplePeriod == 0 {
		m.requestSamples.addSample(group)
	}
	period, total := max(m.samplePeriod.Load(), int64(minLoadSamplePeriod)), m.cpuTime.Add(int64(cost))
	for range min(total/period-(total-int64(cost))/period, loadSampleCount) {
		m.costSamples.addSample(group)
	}
}

// ListLeaderLoads returns the measured loads of the ranges that the node leads, by range ID. It omits the ranges of file bytes.
func (s *Store) ListLeaderLoads() map[uint64]*wire.RangeLoad {
	loads := map[uint64]*wire.RangeLoad{}
	for _, replica := range s.host.ListReplicas() {
		descriptor, term := replica.GetDescriptor(), replica.GetLeaderTerm()
		if term == 0 || wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() {
			continue
		}
		if load := getRangeServer(replica).load.getLoad(descriptor, term); load != nil {
			loads[descriptor.RangeId] = load
		}
	}
	return loads
}

// getLoad returns nil unless the replica has led the range of descriptor for reportedWindowCount windows of term.
func (m *loadMeter) getLoad(descriptor *wire.RangeDescriptor, term uint64) *wire.RangeLoad {
	if report := m.report.Load(); report != nil && report.term == term && report.load.LastGroup == descriptor.LastGroup {
		return report.load
	}
	return nil
}

// advanceWindow runs in each sweep of a leader. It returns the group at which the range must split for its request rate, or 0.
func (m *loadMeter) advanceWindow(descriptor *wire.RangeDescriptor, term uint64, now time.Duration) uint64 {
	start, end := m.windowStart, loadCounters{now, time.Duration(m.cpuTime.Load()), time.Duration(m.writeCPUTime.Load()), m.requestCount.Load()}
	if m.term != term || m.lastGroup != descriptor.LastGroup {
		m.windowStart, m.term, m.lastGroup, m.windows = end, term, descriptor.LastGroup, nil
		m.report.Store(nil)
		return 0
	}
	if now-start.time < loadWindow {
		return 0
	}
	window := loadCounters{now - start.time, end.cpuTime - start.cpuTime, end.writeCPUTime - start.writeCPUTime, end.requestCount - start.requestCount}
	m.windowStart = end
	m.samplePeriod.Store(int64(window.cpuTime / (loadSampleCount + 3))) // A prime divisor avoids the periods of a workload.
	m.appendWindow(m.measureWindow(descriptor, window))

	rate, isSystem := float64(window.requestCount)/window.time.Seconds(), wire.GetSpace(descriptor.FirstGroup) == wire.SpaceSystem
	if rate < systemSplitRate || !isSystem && rate < loadSplitRate {
		return 0
	}
	if group, share := findLoadBoundary(m.requestSamples.sortGroups(descriptor), isSystem); share >= minSplitShare {
		return group
	}
	return 0
}

func (m *loadMeter) measureWindow(descriptor *wire.RangeDescriptor, window loadCounters) *wire.RangeLoad {
	load := &wire.RangeLoad{
		LastGroup:     descriptor.LastGroup,
		LeaderCores:   window.cpuTime.Seconds() / window.time.Seconds(),
		FollowerCores: followerCostShare * window.writeCPUTime.Seconds() / window.time.Seconds(),
	}
	if window.cpuTime < loadSampleCount*minLoadSamplePeriod {
		return load
	}
	groups := m.costSamples.sortGroups(descriptor)
	isSystem := wire.GetSpace(descriptor.FirstGroup) == wire.SpaceSystem
	load.SplitGroup, load.SplitShare = findLoadBoundary(groups, isSystem)
	if isMostlyRead := float64(window.writeCPUTime) < maxWriteShare*float64(window.cpuTime); isMostlyRead && load.SplitShare < minSplitShare {
		load.SplitGroup, load.SplitShare = findLoadBoundary(groups, true)
	}
	return load
}

// appendWindow publishes the window with the median load, once there are enough.
func (m *loadMeter) appendWindow(load *wire.RangeLoad) {
	if m.windows = append(m.windows, load); len(m.windows) < reportedWindowCount {
		return
	}
	sorted := slices.SortedFunc(slices.Values(m.windows), func(a, b *wire.RangeLoad) int { return cmp.Compare(a.LeaderCores, b.LeaderCores) })
	m.report.Store(&loadReport{m.term, sorted[reportedWindowCount/2]})
	m.windows = slices.Delete(m.windows, 0, 1)
}

// findLoadBoundary returns a boundary within sortedGroups, or 0, and the fraction on its smaller side. Of those that leave each
// side minSplitShare, it takes the most aligned, which separates the least related groups. Without one, it takes the most even.
func findLoadBoundary(sortedGroups []uint64, mayDivideLocality bool) (splitGroup uint64, splitShare float64) {
	for index := 1; index < len(sortedGroups); index++ {
		if sortedGroups[index-1] == sortedGroups[index] {
			continue
		}
		boundary := getAlignedBoundary(sortedGroups[index-1], sortedGroups[index])
		share := float64(min(index, len(sortedGroups)-index)) / float64(len(sortedGroups))
		isBetter := share > splitShare
		if min(share, splitShare) >= minSplitShare {
			isBetter = bits.TrailingZeros64(boundary) > bits.TrailingZeros64(splitGroup)
		}
		if isBetter && (mayDivideLocality || isLocalityBoundary(boundary)) {
			splitGroup, splitShare = boundary, share
		}
	}
	return splitGroup, splitShare
}
