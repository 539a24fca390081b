package support

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/base/quorum"
)

const (
	// A disk is slow from minSlowLatency on, if it is also slowFactor times slower than most peers.
	minSlowLatency = 300 * time.Millisecond
	slowFactor     = 8
	// From stalledLatency on, stalledFactor suffices, because busy peers would otherwise excuse syncs of seconds.
	stalledLatency = 600 * time.Millisecond
	stalledFactor  = 3
	// latencyWindow is the least time for which a sync is remembered, and half of the most.
	latencyWindow = 5 * time.Second
)

// IsDiskSlow reports whether latency is high, and far above that of a majority of
// the peers. Overload slows every node alike, and so moves no leadership.
func IsDiskSlow(latency time.Duration, peerLatencies []time.Duration) bool {
	fastCount := 0
	for _, peerLatency := range peerLatencies {
		if peerLatency < latency/slowFactor || latency >= stalledLatency && peerLatency < latency/stalledFactor {
			fastCount++
		}
	}
	return latency >= minSlowLatency && quorum.IsMajority(fastCount, len(peerLatencies)+1)
}

// SyncMonitor measures syncs that do not overlap. It is safe for concurrent use.
type SyncMonitor struct {
	Durations metrics.Histogram

	mutex     sync.Mutex
	isSyncing bool
	startTime time.Duration
	// tickCount is the number of ticks since startTime.
	tickCount int
	// peaks holds the longest sync of the last two windows, by the parity of their index.
	peaks [2]latencyPeak
}

type latencyPeak struct {
	windowIndex int64
	latency     time.Duration
}

// BeginSync records the start of a sync.
func (m *SyncMonitor) BeginSync(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isSyncing, m.startTime, m.tickCount = true, now, 0
}

// Tick is called in each TickInterval in which the process runs.
func (m *SyncMonitor) Tick() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tickCount++
}

// measureAge discounts time in which the process did not run, so that a pause is not a slow disk. It requires m.mutex.
func (m *SyncMonitor) measureAge(now time.Duration) time.Duration {
	return min(now-m.startTime, time.Duration(m.tickCount+1)*TickInterval)
}

// EndSync records the end of the sync that BeginSync started.
func (m *SyncMonitor) EndSync(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Durations.RecordDuration(now - m.startTime)
	windowIndex := int64(now / latencyWindow)
	peak := &m.peaks[windowIndex&1]
	if peak.windowIndex != windowIndex {
		*peak = latencyPeak{windowIndex: windowIndex}
	}
	m.isSyncing, peak.latency = false, max(peak.latency, m.measureAge(now))
}

// GetCurrentLatency returns the age of the sync in progress, or 0.
func (m *SyncMonitor) GetCurrentLatency(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isSyncing {
		return 0
	}
	return m.measureAge(now)
}

// GetLatency returns the longest recent sync, including the one in progress.
func (m *SyncMonitor) GetLatency(now time.Duration) time.Duration {
	latency := m.GetCurrentLatency(now)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peak := range m.peaks {
		if peak.windowIndex >= int64(now/latencyWindow)-1 {
			latency = max(latency, peak.latency)
		}
	}
	return latency
}
