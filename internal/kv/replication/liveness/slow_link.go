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
	// roundTrips and serviceTimes hold the last probes, newest first. 0 stands for one without a result.
	roundTrips, serviceTimes [probeSeriesLength]time.Duration
	// suspectCount is the length of the current series of probes that have taken minSuspectRoundTrip.
	suspectCount int
	isSlow       bool
	holdEndTime  time.Duration
	// recurrenceCount is the number of consecutive holds that began within slowLinkHold.Max of the previous one's end.
	recurrenceCount int
}

// RecordLoad records the scheduler delay that a probe may have included. Throughput excuses no probe: a
// link that delays every round trip makes a bad leader, whether its own queue or its latency is the cause.
func (m *LinkMonitor) RecordLoad(sample LoadSample) {
	m.queue.recordSample(sample, math.Inf(1))
}

// BeginProbe precedes the probe that RecordProbe ends.
func (m *LinkMonitor) BeginProbe(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startQueueTime = m.queue.getQueueTime(now)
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
	m.roundTrips[0], m.serviceTimes[0] = roundTrip, roundTrip-max(m.queue.getQueueTime(now)-m.startQueueTime, 0)
	if m.suspectCount++; m.serviceTimes[0] < minSuspectRoundTrip {
		m.suspectCount = 0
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
	return slices.Max(m.roundTrips[:])
}

// PlanProbe returns the pause before the next probe, and whether that is padded.
func (m *LinkMonitor) PlanProbe() (delay time.Duration, isPadded bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.suspectCount > probeSeriesLength {
		return paddedProbeInterval, true
	}
	return max(probeInterval-max(m.serviceTimes[0], 0), 0), m.suspectCount > 0
}
