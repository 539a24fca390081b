package detector_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/detector"
)

// testDetector is a Detector with a virtual clock.
type testDetector struct {
	detector.Detector
	now time.Time
}

func newTestDetector() *testDetector { return &testDetector{now: time.Unix(1e9, 0)} }

// recordRoundTrips records count consecutive round trips of duration.
func (d *testDetector) recordRoundTrips(count int, duration time.Duration) {
	for range count {
		d.now = d.now.Add(duration)
		d.RecordRoundTrip(duration, d.now)
	}
}

// measureTimeout returns the time without bytes after which the peer has expectedState.
func (d *testDetector) measureTimeout(expectedState detector.State) time.Duration {
	for d.RestartWait(); d.Tick(d.now, true, false) != expectedState; {
		d.now = d.now.Add(detector.TickInterval)
	}
	return d.GetWaitDuration()
}

func TestOnePauseDoesNotExtendTheTimeouts(t *testing.T) {
	d := newTestDetector()
	for range 5 {
		d.recordRoundTrips(1, time.Minute)
		assert.Equal(t, 600*time.Millisecond, d.measureTimeout(detector.Suspected))
		assert.Equal(t, 5*time.Second, d.measureTimeout(detector.Failed))
		d.recordRoundTrips(1, time.Millisecond)
	}
}

func TestOverlappingRoundTripsCountOnce(t *testing.T) {
	d := newTestDetector()
	for index := range 10 {
		d.RecordRoundTrip(3*time.Second, d.now.Add(time.Duration(index)*time.Millisecond))
	}
	assert.Zero(t, d.GetDelay())
}

func TestFailureAfterTwoPausesIsSuspectedWithinTwoSeconds(t *testing.T) {
	d := newTestDetector()
	d.recordRoundTrips(2, time.Minute)
	assert.Less(t, d.measureTimeout(detector.Suspected), 2*time.Second)
}

func TestDelayConvergesToAnyRoundTripTime(t *testing.T) {
	for _, roundTripTime := range []time.Duration{300 * time.Millisecond, 3 * time.Second, 30 * time.Second} {
		d := newTestDetector()
		d.recordRoundTrips(10, roundTripTime)
		assert.Equal(t, roundTripTime, d.GetDelay())
	}
}

func TestDelayEndsAfterOneSecondOfFastRoundTrips(t *testing.T) {
	d := newTestDetector()
	for range 4 {
		d.recordRoundTrips(1, time.Second)
		d.recordRoundTrips(99, 10*time.Millisecond)
	}
	assert.Equal(t, time.Second, d.GetDelay())
	d.recordRoundTrips(1, 10*time.Millisecond)
	assert.Zero(t, d.GetDelay())
}

// receiveBytes records the arrival of bytes in every tick of duration.
func (d *testDetector) receiveBytes(duration time.Duration) {
	for range duration / detector.TickInterval {
		d.now = d.now.Add(detector.TickInterval)
		d.Tick(d.now, true, true)
	}
}

func TestSteadyBytesKeepTheDelayBetweenSlowRoundTrips(t *testing.T) {
	d := newTestDetector()
	for range 10 {
		d.receiveBytes(3 * time.Second)
		d.RecordRoundTrip(2*time.Second, d.now)
	}
	d.receiveBytes(3 * time.Second)
	assert.Equal(t, 2*time.Second, d.GetDelay())
	d.receiveBytes(time.Second)
	assert.Zero(t, d.GetDelay(), "the delay must also end on a connection that times no ping")
}

func TestSteadyBytesEndTheDelayAfterOneFastRoundTrip(t *testing.T) {
	d := newTestDetector()
	d.recordRoundTrips(10, 2*time.Second)
	d.recordRoundTrips(1, time.Millisecond)
	d.receiveBytes(time.Second)
	assert.Zero(t, d.GetDelay())
}

func TestRepeatedWaitsForBytesRaiseTheDelay(t *testing.T) {
	d := newTestDetector()
	for range 2 {
		d.measureTimeout(detector.Suspected)
		assert.Equal(t, detector.Responsive, d.Tick(d.now, true, true))
	}
	assert.Positive(t, d.GetDelay())
}

func TestPeakDelayOutlastsTheDelay(t *testing.T) {
	d := newTestDetector()
	d.recordRoundTrips(5, time.Second)
	d.Tick(d.now, false, false)
	d.recordRoundTrips(200, 100*time.Millisecond)
	assert.Zero(t, d.GetDelay())
	assert.Equal(t, time.Second, d.GetPeakDelay(d.now))
	assert.Zero(t, d.GetPeakDelay(d.now.Add(5*time.Second)))
}

func TestPeakDelayFallsDuringAMilderOverload(t *testing.T) {
	d := newTestDetector()
	d.recordRoundTrips(5, 3*time.Second)
	for range 200 {
		d.Tick(d.now, false, false)
		d.recordRoundTrips(1, 250*time.Millisecond)
	}
	assert.Equal(t, 250*time.Millisecond, d.GetPeakDelay(d.now))
}
