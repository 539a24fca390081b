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
	// recoveryDuration is the time without a slow round trip after which a peer that has completed a fast one is fast again.
	recoveryDuration = time.Second
	// minUntimedRecoveryDuration replaces recoveryDuration while bytes arrive but no round trip completes.
	// A link with a high latency also delivers bytes steadily, so its next pong must have time to arrive.
	minUntimedRecoveryDuration = 4 * time.Second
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
	// lastSlowTime is the end of the last slow round trip, and hasFastRoundTrip is true if a fast one has followed.
	lastSlowTime     time.Time
	hasFastRoundTrip bool
	// delayLimit is maxNextDelay for the delay that preceded samples[0].
	delay, delayLimit time.Duration
}

func (e *delayEstimator) recordRoundTrip(duration time.Duration, endTime time.Time) {
	e.hasFastRoundTrip = duration < MinSlowRoundTrip
	e.recordWait(duration, endTime)
}

func (e *delayEstimator) getRecoveryDuration() time.Duration {
	if e.hasFastRoundTrip {
		return recoveryDuration
	}
	return max(minUntimedRecoveryDuration, 2*e.delay)
}

// recordWait records a wait for bytes. Its duration is only a lower bound of the
// round-trip time, because the bytes may answer an earlier request.
func (e *delayEstimator) recordWait(duration time.Duration, endTime time.Time) {
	if duration < MinSlowRoundTrip {
		// Only received bytes end a delay. Time alone can consist of round trips that have timed out.
		if endTime.Sub(e.lastSlowTime) >= e.getRecoveryDuration() {
			*e = delayEstimator{}
		}
		return
	}
	e.lastSlowTime, e.hasFastRoundTrip = endTime, false
	if overlapsLastSample := endTime.Add(-duration).Before(e.lastSampleTime); !overlapsLastSample {
		copy(e.samples[1:], e.samples[:])
		e.samples[0], e.lastSampleTime, e.delayLimit = 0, endTime, maxNextDelay.Scale(e.delay)
	}
	e.samples[0] = max(e.samples[0], duration)
	sortedSamples := e.samples
	slices.Sort(sortedSamples[:])
	e.delay = min(sortedSamples[sampleCapacity-2], e.delayLimit)
}
