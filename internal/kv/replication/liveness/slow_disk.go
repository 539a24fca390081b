package liveness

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
	// minDiskBytesPerSecond is a throughput at which a disk is busy, and not faulty, whatever its latency.
	minDiskBytesPerSecond = 20 << 20
	// maxSyncQueueTime is the most of one sync that load can explain. A busy node keeps its load while its disk is stalled.
	maxSyncQueueTime = time.Second
)

// IsDiskSlow reports whether serviceTime is high, and far above the sync latency of a majority of
// the peers. Overload slows every node alike, and so moves no leadership.
func IsDiskSlow(serviceTime time.Duration, peerLatencies []time.Duration) bool {
	fastCount := 0
	for _, peerLatency := range peerLatencies {
		if peerLatency < serviceTime/slowFactor || serviceTime >= stalledLatency && peerLatency < serviceTime/stalledFactor {
			fastCount++
		}
	}
	return serviceTime >= minSlowLatency && quorum.IsMajority(fastCount, len(peerLatencies)+1)
}

// SyncMonitor measures syncs that do not overlap. It is safe for concurrent use.
type SyncMonitor struct {
	Durations metrics.Histogram
	queue     queueMeter

	mutex     sync.Mutex
	isSyncing bool
	startTime time.Duration
	// startQueueTime is the reading of queue at startTime.
	startQueueTime time.Duration
	// tickCount is the number of ticks since startTime.
	tickCount int
	// peaks holds the longest sync of the last two windows, by the parity of their index.
	peaks [2]latencyPeak
}

type latencyPeak struct {
	windowIndex          int64
	latency, serviceTime time.Duration
}

// BeginSync records the start of a sync.
func (m *SyncMonitor) BeginSync(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isSyncing, m.startTime, m.startQueueTime, m.tickCount = true, now, m.queue.getQueueTime(now), 0
}

// RecordLoad records the work behind which a sync may have waited.
func (m *SyncMonitor) RecordLoad(sample LoadSample) {
	m.queue.recordSample(sample, minDiskBytesPerSecond)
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

// measureServiceTime is measureAge without queueing. It requires m.mutex.
func (m *SyncMonitor) measureServiceTime(now time.Duration) time.Duration {
	age := m.measureAge(now)
	return min(age, max(age-maxSyncQueueTime, now-m.startTime-(m.queue.getQueueTime(now)-m.startQueueTime)))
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
	peak.serviceTime = max(peak.serviceTime, m.measureServiceTime(now))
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
	return m.getRecentPeak(now).latency
}

// GetServiceTime is GetLatency without the waits for the processor and for other transfers of the disk.
func (m *SyncMonitor) GetServiceTime(now time.Duration) time.Duration {
	return m.getRecentPeak(now).serviceTime
}

func (m *SyncMonitor) getRecentPeak(now time.Duration) (recent latencyPeak) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isSyncing {
		recent.latency, recent.serviceTime = m.measureAge(now), max(m.measureServiceTime(now), 0)
	}
	for _, peak := range m.peaks {
		if peak.windowIndex >= int64(now/latencyWindow)-1 {
			recent.latency, recent.serviceTime = max(recent.latency, peak.latency), max(recent.serviceTime, peak.serviceTime)
		}
	}
	return recent
}
