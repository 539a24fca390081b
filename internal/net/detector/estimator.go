package detector

import (
	"slices"
	"time"
)

// MinSlowRoundTrip is the shortest round trip that can raise the delay. The base of each Timeout allows for shorter ones.
const MinSlowRoundTrip = 200 * time.Millisecond

const (
	// sampleCapacity is the number of slow round trips from which the delay is computed.
	sampleCapacity = 12
	// minSampleRetention is the time without a slow round trip after which a peer is fast again.
	minSampleRetention = 4 * time.Second
)

// maxNextDelay limits the growth of the delay by one round trip. Two long pauses in
// quick succession therefore do not postpone the detection of a failure by their length.
var maxNextDelay = Timeout{Base: 400 * time.Millisecond, RoundTripCount: 2}

// delayEstimator computes the delay of one peer: the second longest of its recent slow round trips.
type delayEstimator struct {
	// samples holds the slow round trips, newest first, followed by zeros. Round trips that overlap share an element.
	samples [sampleCapacity]time.Duration
	// lastSampleTime is the end of the first round trip of samples[0].
	lastSampleTime time.Time
	// delayLimit is maxNextDelay for the delay that preceded samples[0].
	delay, delayLimit time.Duration
}

func (e *delayEstimator) recordRoundTrip(duration time.Duration, endTime time.Time) {
	gap := endTime.Add(-duration).Sub(e.lastSampleTime)
	if duration < MinSlowRoundTrip {
		// Only a fast round trip ends a delay. A gap alone can consist of round trips that have timed out.
		if gap >= max(minSampleRetention, 2*e.delay) {
			*e = delayEstimator{}
		}
		return
	}
	if overlapsLastSample := gap < 0; !overlapsLastSample {
		copy(e.samples[1:], e.samples[:])
		e.samples[0], e.lastSampleTime, e.delayLimit = 0, endTime, maxNextDelay.Scale(e.delay)
	}
	e.samples[0] = max(e.samples[0], duration)
	sortedSamples := e.samples
	slices.Sort(sortedSamples[:])
	e.delay = min(sortedSamples[sampleCapacity-2], e.delayLimit)
}
