package liveness

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/quorum"
)

const (
	// A link is slow once probeSeriesLength probes in a row have taken minSlowRoundTrip, and slowFactor times as long as
	// those of most peers. A pause delays only one.
	probeSeriesLength = 4
	minSlowRoundTrip  = 200 * time.Millisecond
	// From minSuspectRoundTrip on, the next probe is padded, so that a low bandwidth also shows after the load has left.
	minSuspectRoundTrip = 50 * time.Millisecond
	// slowLinkHoldDuration is the time for which a link stays slow after the last evidence.
	slowLinkHoldDuration = 30 * time.Second
	// minLinkBytesPerSecond is a throughput, of both directions together, at which a link is busy and not faulty.
	minLinkBytesPerSecond = 4 << 20
	// maxProbeTimeout is the upper bound of ChooseProbeTimeout.
	maxProbeTimeout = time.Second
	// probeInterval is the period of the probes, and paddedProbeInterval that after a series of padded ones.
	probeInterval       = 500 * time.Millisecond
	paddedProbeInterval = 5 * time.Second
)

// slowLinkHold doubles the hold of a link that is slow only while its node leads, and so looks healthy during each hold.
var slowLinkHold = backoff.Exponential{Initial: slowLinkHoldDuration, Max: time.Hour}

// LinkMonitor decides from the service times of probes whether a node's own network link is slow. It is safe for concurrent use.
type LinkMonitor struct {
	queue queueMeter

	mutex sync.Mutex
	// startQueueTime is the reading of queue at the start of the probe in progress.
	startQueueTime time.Duration
	lastSample     LoadSample
	// startByteCount is lastSample.ByteCount at the start of the probe in progress.
	startByteCount uint64
	// startTimes holds the starts of the last probes, newest first.
	startTimes [probeSeriesLength]time.Duration
	// roundTrips and serviceTimes hold the last probes, newest first. 0 stands for one without a result.
	roundTrips, serviceTimes [probeSeriesLength]time.Duration
	// suspectCount and slowCount are the numbers of consecutive probes that have taken minSuspectRoundTrip and minSlowRoundTrip.
	suspectCount, slowCount int
	isSlow                  bool
	holdEndTime             time.Duration
	// recurrenceCount is the number of consecutive holds that began within slowLinkHold.Max of the previous one's end.
	recurrenceCount int
}

// ChooseProbeTimeout returns the timeout of a probe, which is also the round trip of one that exceeds it.
// It is as short as the comparison with the peers allows, because a series of timeouts delays the detection.
func ChooseProbeTimeout(maxPeerRoundTrip time.Duration) time.Duration {
	return min(max(probeInterval, 2*slowFactor*maxPeerRoundTrip), maxProbeTimeout)
}

// RecordLoad records the work behind which a probe may have waited.
func (m *LinkMonitor) RecordLoad(sample LoadSample) {
	m.queue.recordSample(sample, math.Inf(1)) // computeServiceTime accounts for the throughput.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastSample = sample
}

// BeginProbe precedes the probe that RecordProbe ends.
func (m *LinkMonitor) BeginProbe(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startQueueTime, m.startByteCount = m.queue.getQueueTime(now), m.lastSample.ByteCount
	copy(m.startTimes[1:], m.startTimes[:])
	m.startTimes[0] = now
}

// InterpretReport returns the round trip to assume for a peer that has reported roundTrip at minSendTime or later.
// A report shows nothing unless the peer has had the time for a probe since the start of this node's series.
func (m *LinkMonitor) InterpretReport(roundTrip, minSendTime time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isOutdated := minSendTime < m.startTimes[probeSeriesLength-1]+2*probeInterval; isOutdated && roundTrip != 0 {
		return maxProbeTimeout
	}
	return roundTrip
}

// computeServiceTime requires m.mutex. Only the bytes transferred during a probe can have
// delayed it. An average over a longer time would hide a fault for seconds after a high load.
func (m *LinkMonitor) computeServiceTime(roundTrip, now time.Duration) time.Duration {
	if isLinkBusy := float64(m.lastSample.ByteCount-m.startByteCount) >= minLinkBytesPerSecond*max(roundTrip, minSlowRoundTrip).Seconds(); isLinkBusy {
		roundTrip = min(roundTrip, m.lastSample.HeartbeatRoundTrip) // A high latency permits a high throughput.
	}
	return roundTrip - max(m.queue.getQueueTime(now)-m.startQueueTime, 0)
}

// RecordProbe takes the round trip of a probe, or 0. peerRoundTrips holds the result
// of GetRoundTrip for each live peer, or 0 for one that avoids leadership.
//
// The node's fastest probe is compared with the slowest of each peer. So an overload moves
// no leadership, although the nodes notice its start and its end at different times.
func (m *LinkMonitor) RecordProbe(roundTrip time.Duration, peerRoundTrips []time.Duration, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copy(m.roundTrips[1:], m.roundTrips[:])
	copy(m.serviceTimes[1:], m.serviceTimes[:])
	m.roundTrips[0], m.serviceTimes[0] = roundTrip, m.computeServiceTime(roundTrip, now)
	if m.suspectCount++; m.serviceTimes[0] < minSuspectRoundTrip {
		m.suspectCount = 0
	}
	if m.slowCount++; m.serviceTimes[0] < minSlowRoundTrip {
		m.slowCount = 0
	}
	minServiceTime, candidateCount, fastCount := slices.Min(m.serviceTimes[:]), 0, 0
	for _, peerRoundTrip := range peerRoundTrips {
		if peerRoundTrip == 0 {
			continue
		}
		if candidateCount++; peerRoundTrip < minServiceTime/slowFactor {
			fastCount++
		}
	}
	switch nodeCount := len(peerRoundTrips) + 1; {
	case minServiceTime >= minSlowRoundTrip && quorum.IsMajority(fastCount, nodeCount):
		m.extendHold(now)
	case now >= m.holdEndTime || !quorum.IsMajority(candidateCount, nodeCount): // A drained or damaged peer may need this node as its successor.
		m.isSlow = false
	}
}

// extendHold requires m.mutex.
func (m *LinkMonitor) extendHold(now time.Duration) {
	switch isRecurrence := m.holdEndTime != 0 && now < m.holdEndTime+slowLinkHold.Max; {
	case !isRecurrence:
		m.recurrenceCount = 0
	case !m.isSlow && now >= m.holdEndTime:
		m.recurrenceCount++
	}
	m.isSlow, m.holdEndTime = true, now+slowLinkHold.GetDelay(m.recurrenceCount)
}

// IsSlow reports whether the node should avoid leadership.
func (m *LinkMonitor) IsSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isSlow
}

// GetRoundTrip returns the longest recent round trip, or 0 if there is none.
func (m *LinkMonitor) GetRoundTrip() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maxRoundTrip := slices.Max(m.roundTrips[:])
	if m.roundTrips[0] == 0 && maxRoundTrip != 0 {
		return maxProbeTimeout // An overload may have just made the peers look failed.
	}
	return maxRoundTrip
}

// PlanProbe returns the pause before the next probe, and whether that is padded.
func (m *LinkMonitor) PlanProbe() (delay time.Duration, isPadded bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A second series leaves time for the reports of the peers to arrive.
	isUndecided := !m.isSlow && m.slowCount > 0 && m.slowCount < 2*probeSeriesLength
	if m.suspectCount > probeSeriesLength && !isUndecided {
		return paddedProbeInterval, true
	}
	return max(probeInterval-max(m.serviceTimes[0], 0), 0), m.suspectCount > 0
}
