package support

import (
	"slices"
	"sync"
	"time"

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
	// probeInterval is the pause between probes, and paddedProbeInterval that after a series of padded ones.
	probeInterval       = 500 * time.Millisecond
	paddedProbeInterval = 5 * time.Second
)

// LinkMonitor decides from the round trips of probes whether a node's own network link is slow. It is safe for concurrent use.
type LinkMonitor struct {
	mutex sync.Mutex
	// roundTrips holds the last probes, newest first. 0 stands for one without a result.
	roundTrips [probeSeriesLength]time.Duration
	// suspectCount is the length of the current series of probes that have taken minSuspectRoundTrip.
	suspectCount int
	isSlow       bool
	holdEndTime  time.Duration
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
	m.roundTrips[0] = roundTrip
	if m.suspectCount++; roundTrip < minSuspectRoundTrip {
		m.suspectCount = 0
	}
	minRoundTrip, candidateCount, fastCount := slices.Min(m.roundTrips[:]), 0, 0
	for _, peerRoundTrip := range peerRoundTrips {
		if peerRoundTrip == 0 {
			continue
		}
		if candidateCount++; peerRoundTrip < minRoundTrip/slowFactor {
			fastCount++
		}
	}
	switch nodeCount := len(peerRoundTrips) + 1; {
	case minRoundTrip >= minSlowRoundTrip && quorum.IsMajority(fastCount, nodeCount):
		m.isSlow, m.holdEndTime = true, now+slowLinkHoldDuration
	case now >= m.holdEndTime || !quorum.IsMajority(candidateCount, nodeCount): // A drained or damaged peer may need this node as its successor.
		m.isSlow = false
	}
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
	return probeInterval, m.suspectCount > 0
}
