package liveness

import (
	"math"
	"sync"
	"time"
)

// busySchedulerDelay is the scheduler delay from which the processor is saturated.
const busySchedulerDelay = 5 * time.Millisecond

// queueMeter estimates the time for which an operation on a disk or a link has waited behind other work. The rest is its
// service time. Only that can show a faulty device, because any device is slow behind a long queue.
//
// All time counts as queueing in which the processor or the device is busy. That errs toward
// queueing, because an overloaded node that gives up all its leadership overloads the next node.
// A queueMeter is safe for concurrent use.
type queueMeter struct {
	mutex sync.Mutex
	// queueTime is the total up to sampleTime, at which the device had transferred byteCount bytes.
	queueTime, sampleTime time.Duration
	byteCount             uint64
	// bytesPerSecond is the throughput, averaged exponentially over one second.
	bytesPerSecond float64
	hasSample      bool
}

// LoadSample is the load of a node. One is taken in each TickInterval in which the process runs.
type LoadSample struct {
	Time time.Duration
	// SchedulerDelay is the time for which the sampling goroutine has waited for a processor.
	SchedulerDelay time.Duration
	// ByteCount is the total of the bytes that the monitored disk or link has transferred.
	ByteCount uint64
	// HeartbeatRoundTrip is a lower bound of the round trip to the nearest peer, on a connection without a queue.
	HeartbeatRoundTrip time.Duration
}

// recordSample takes the least throughput of a healthy device.
func (m *queueMeter) recordSample(sample LoadSample, minBytesPerSecond float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasSample {
		interval := sample.Time - m.sampleTime
		m.bytesPerSecond = m.bytesPerSecond*math.Exp(-interval.Seconds()) + float64(sample.ByteCount-m.byteCount)
		if sample.SchedulerDelay >= busySchedulerDelay || m.bytesPerSecond >= minBytesPerSecond {
			m.queueTime += interval
		}
	}
	m.sampleTime, m.byteCount, m.hasSample = sample.Time, sample.ByteCount, true
}

// getQueueTime returns the total up to now. The difference of two results is the queueing between them.
func (m *queueMeter) getQueueTime(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isSampleOverdue := m.hasSample && now-m.sampleTime >= TickInterval+busySchedulerDelay; isSampleOverdue {
		return m.queueTime + now - m.sampleTime
	}
	return m.queueTime
}
