package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var fastRoundTrips = []time.Duration{time.Millisecond, time.Millisecond}

func recordSlowProbes(peerRoundTrips []time.Duration) *LinkMonitor {
	monitor := &LinkMonitor{}
	for range probeSeriesLength {
		monitor.RecordProbe(time.Second, peerRoundTrips, 0)
	}
	return monitor
}

func TestLinkIsSlowOnlyAgainstAFastMajority(t *testing.T) {
	assert.True(t, recordSlowProbes(fastRoundTrips).IsSlow())
	assert.False(t, recordSlowProbes(fastRoundTrips[:1]).IsSlow())
	assert.False(t, recordSlowProbes([]time.Duration{time.Millisecond, 0}).IsSlow())
	assert.False(t, recordSlowProbes([]time.Duration{time.Millisecond, 200 * time.Millisecond}).IsSlow())
}

func TestOneFastProbeInEachSeriesKeepsALinkFast(t *testing.T) {
	var monitor LinkMonitor
	for index := range 5 * probeSeriesLength {
		monitor.RecordProbe(time.Millisecond+time.Duration(index%probeSeriesLength)*time.Second, fastRoundTrips, 0)
		require.False(t, monitor.IsSlow())
	}
}

func TestSlowLinkIsHeldUnlessAPeerNeedsASuccessor(t *testing.T) {
	monitor := recordSlowProbes(fastRoundTrips)
	monitor.RecordProbe(time.Millisecond, fastRoundTrips, slowLinkHoldDuration-1)
	assert.True(t, monitor.IsSlow())
	monitor.RecordProbe(time.Millisecond, fastRoundTrips, slowLinkHoldDuration)
	assert.False(t, monitor.IsSlow())

	monitor = recordSlowProbes(fastRoundTrips)
	monitor.RecordProbe(time.Second, []time.Duration{time.Millisecond, 0}, time.Second)
	assert.False(t, monitor.IsSlow())
}

func TestQueueingDoesNotMakeALinkSlow(t *testing.T) {
	for _, tickLoad := range append(listLoads(8<<20), LoadSample{}) {
		var monitor LinkMonitor
		for now := time.Duration(0); now <= 5*time.Second; now += TickInterval {
			if monitor.RecordLoad(getLoadAt(now, tickLoad)); now%time.Second == 0 {
				monitor.RecordProbe(time.Second, fastRoundTrips, now)
				monitor.BeginProbe(now)
			}
		}
		_, isPadded := monitor.PlanProbe()
		isIdle := tickLoad == LoadSample{}
		assert.Equal(t, []bool{isIdle, isIdle}, []bool{monitor.IsSlow(), isPadded}, "load %+v", tickLoad)
	}
}

func TestEarlierThroughputDoesNotDelayTheDetection(t *testing.T) {
	var monitor LinkMonitor
	sample := LoadSample{}
	monitor.RecordLoad(sample)
	sample.ByteCount = 10 << 30
	monitor.RecordLoad(sample)
	for range probeSeriesLength {
		monitor.BeginProbe(sample.Time)
		sample.Time, sample.ByteCount = sample.Time+time.Second, sample.ByteCount+2_000_000 // 8 Mbit/s in each direction.
		monitor.RecordLoad(sample)
		monitor.RecordProbe(time.Second, fastRoundTrips, sample.Time)
	}
	assert.True(t, monitor.IsSlow())
}

func TestThroughputDoesNotHideAHighLatency(t *testing.T) {
	var monitor LinkMonitor
	for index := range uint64(probeSeriesLength) {
		monitor.BeginProbe(0)
		monitor.RecordLoad(LoadSample{ByteCount: (index + 1) << 30, HeartbeatRoundTrip: 300 * time.Millisecond})
		monitor.RecordProbe(400*time.Millisecond, fastRoundTrips, 0)
	}
	assert.True(t, monitor.IsSlow())
}

func TestSuspectLinkThatBecomesSlowIsProbedWithoutPauses(t *testing.T) {
	var monitor LinkMonitor
	for range 2 * probeSeriesLength {
		monitor.RecordProbe(minSuspectRoundTrip, fastRoundTrips, 0)
	}
	for _, expectedDelay := range []time.Duration{0, 0, 0, paddedProbeInterval} {
		monitor.RecordProbe(probeInterval, fastRoundTrips, 0)
		delay, _ := monitor.PlanProbe()
		assert.Equal(t, expectedDelay, delay)
	}
	assert.True(t, monitor.IsSlow())
}

func TestProbeTimeoutSufficesForTheComparisonWithThePeers(t *testing.T) {
	for peerRoundTrip := time.Millisecond; peerRoundTrip < maxProbeTimeout/slowFactor; peerRoundTrip += time.Millisecond {
		var monitor LinkMonitor
		peerRoundTrips := []time.Duration{time.Millisecond, peerRoundTrip}
		for range probeSeriesLength {
			monitor.RecordProbe(ChooseProbeTimeout(peerRoundTrip), peerRoundTrips, 0)
		}
		require.True(t, monitor.IsSlow(), "peerRoundTrip %v", peerRoundTrip)
	}
}

func TestHoldDoublesForALinkThatIsSlowWheneverItsNodeLeads(t *testing.T) {
	var monitor LinkMonitor
	var now time.Duration
	for expectedHold := slowLinkHoldDuration; expectedHold < time.Hour; expectedHold *= 2 {
		for range probeSeriesLength {
			monitor.RecordProbe(time.Second, fastRoundTrips, now)
		}
		now += expectedHold
		monitor.RecordProbe(time.Millisecond, fastRoundTrips, now-1)
		require.True(t, monitor.IsSlow())
		monitor.RecordProbe(time.Millisecond, fastRoundTrips, now)
		require.False(t, monitor.IsSlow())
	}
}
