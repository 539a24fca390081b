package flowcontrol

import (
	"sync"
	"time"
)

const (
	// stallTimeout is the time without any completed operation after which a busy disk counts as failed.
	stallTimeout = time.Second
	// averageWeight is the inverse of the share of one operation in the average duration.
	averageWeight = 8
)

// diskMonitor times the disk operations of one kind. It is safe for concurrent use.
type diskMonitor struct {
	mutex        sync.Mutex
	runningCount int
	// progressTime is when an operation last ended, or began as the only one.
	progressTime    time.Time
	averageDuration time.Duration
}

func (m *diskMonitor) beginOperation() (end func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	startTime := time.Now()
	if m.runningCount++; m.runningCount == 1 {
		m.progressTime = startTime
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.runningCount, m.progressTime = m.runningCount-1, time.Now()
		m.averageDuration += (m.progressTime.Sub(startTime) - m.averageDuration) / averageWeight
	}
}

func (m *diskMonitor) isStalled() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.runningCount > 0 && time.Since(m.progressTime) >= stallTimeout
}

func (m *diskMonitor) getAverageDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.averageDuration
}
