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
