package support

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
