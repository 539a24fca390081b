package support

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSyncLatencyExcludesAPauseOfTheProcess(t *testing.T) {
	var monitor SyncMonitor
	monitor.BeginSync(0)
	monitor.Tick()
	monitor.EndSync(3 * time.Second)
	assert.Less(t, monitor.GetLatency(3*time.Second), minSlowLatency)

	monitor.BeginSync(3 * time.Second)
	for range time.Second / TickInterval {
		monitor.Tick()
	}
	monitor.EndSync(4 * time.Second)
	assert.Equal(t, time.Second, monitor.GetLatency(4*time.Second))
}

func TestDiskIsSlowRelativeToBusyPeers(t *testing.T) {
	busyPeers := []time.Duration{150 * time.Millisecond, 200 * time.Millisecond}
	assert.False(t, IsDiskSlow(500*time.Millisecond, busyPeers))
	assert.True(t, IsDiskSlow(700*time.Millisecond, busyPeers))
	assert.False(t, IsDiskSlow(2*time.Second, []time.Duration{time.Second, time.Second}))
}
