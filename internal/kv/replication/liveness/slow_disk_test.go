package liveness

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

// listLoads returns the load of one tick for a saturated processor, and for a saturated device.
func listLoads(bytesPerSecond uint64) []LoadSample {
	return []LoadSample{{SchedulerDelay: 20 * time.Millisecond}, {ByteCount: bytesPerSecond / uint64(time.Second/TickInterval)}}
}

// getLoadAt returns the sample at now, if every tick has had tickLoad.
func getLoadAt(now time.Duration, tickLoad LoadSample) LoadSample {
	return LoadSample{Time: now, SchedulerDelay: tickLoad.SchedulerDelay, ByteCount: tickLoad.ByteCount * uint64(now/TickInterval)}
}

func TestQueueingDoesNotMakeADiskSlow(t *testing.T) {
	for _, tickLoad := range append(listLoads(100<<20), LoadSample{}) {
		var monitor SyncMonitor
		monitor.BeginSync(0)
		for now := time.Duration(0); now <= time.Second; now += TickInterval {
			monitor.Tick()
			monitor.RecordLoad(getLoadAt(now, tickLoad))
		}
		monitor.EndSync(time.Second)
		assert.Equal(t, time.Second, monitor.GetLatency(time.Second))
		assert.Equal(t, tickLoad == LoadSample{}, IsDiskSlow(monitor.GetServiceTime(time.Second), fastRoundTrips), "load %+v", tickLoad)
	}
}

func TestLoadDoesNotHideAStalledDisk(t *testing.T) {
	const stallDuration = 1400 * time.Millisecond
	for _, tickLoad := range listLoads(100 << 20) {
		var monitor SyncMonitor
		monitor.BeginSync(0)
		for now := time.Duration(0); now <= stallDuration; now += TickInterval {
			monitor.Tick()
			monitor.RecordLoad(getLoadAt(now, tickLoad))
		}
		serviceTime := monitor.GetServiceTime(stallDuration)
		assert.True(t, IsDiskSlow(serviceTime, fastRoundTrips), "load %+v", tickLoad)
		assert.False(t, IsDiskSlow(serviceTime, []time.Duration{stallDuration / 4, stallDuration / 4}), "load %+v", tickLoad)
	}
}
