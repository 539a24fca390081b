package liveness

import (
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/quorum"
)

const (
	// A request waits in the run queue at least twice, and a commit about ten times.
	minSlowRunQueueDelay = 50 * time.Millisecond
	// The delay must have been that long in over half of processorWindowTicks.
	processorWindowTicks = int(6 * time.Second / TickInterval)
	// reportedWindowTicks suffice for the peers, so that they learn of a general overload before they act on their own.
	reportedWindowTicks = int(time.Second / TickInterval)
	// A sample stands for the ticks that it has taken, up to maxSampleTicks, so that a pause is no saturation.
	maxSampleTicks = 10
	// slowProcessorHoldDuration follows the last evidence, which the loss of the leadership may itself have ended.
	slowProcessorHoldDuration = 5 * time.Minute
	// At most one in slowProcessorDivisor nodes begins a hold, so that a load which follows the leadership does not keep moving.
	slowProcessorDivisor = 4
)

// ProcessorMonitor decides whether a node's requests wait far longer for a processor than those of its peers. It is safe for concurrent use.
type ProcessorMonitor struct {
	mutex sync.Mutex
	// delays holds the delay in each of the last ticks, newest first.
	delays        [processorWindowTicks]time.Duration
	reportedDelay time.Duration
	isSlow        bool
	holdEndTime   time.Duration
}

// ProcessorReport is what the last heartbeat of a live peer has said.
type ProcessorReport struct {
	RunQueueDelay    time.Duration
	AvoidsLeadership bool
}

// RecordSample takes the time for which a goroutine has waited in the run queue.
func (m *ProcessorMonitor) RecordSample(delay time.Duration, peers []ProcessorReport, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tickCount := min(1+int(max(delay, 0)/TickInterval), maxSampleTicks)
	copy(m.delays[tickCount:], m.delays[:])
	for index := range tickCount {
		m.delays[index] = delay
	}
	ownDelay, candidateCount, fastCount := m.computeMedian(processorWindowTicks), 0, 0
	m.reportedDelay = max(ownDelay, m.computeMedian(reportedWindowTicks))
	for _, peer := range peers {
		if peer.AvoidsLeadership {
			continue
		}
		if candidateCount++; peer.RunQueueDelay < ownDelay/slowFactor {
			fastCount++
		}
	}
	nodeCount := len(peers) + 1
	mayHold := m.isSlow || nodeCount-candidateCount <= max(1, nodeCount/slowProcessorDivisor)
	switch {
	case ownDelay >= minSlowRunQueueDelay && quorum.IsMajority(fastCount, nodeCount) && mayHold:
		m.isSlow, m.holdEndTime = true, now+slowProcessorHoldDuration
	case now >= m.holdEndTime || !quorum.IsMajority(candidateCount, nodeCount): // A drained or damaged peer may need this node as its successor.
		m.isSlow = false
	}
}

// computeMedian requires m.mutex.
func (m *ProcessorMonitor) computeMedian(tickCount int) time.Duration {
	delays := m.delays
	slices.Sort(delays[:tickCount])
	return delays[tickCount/2]
}

// GetRunQueueDelay returns the value to report to the peers.
func (m *ProcessorMonitor) GetRunQueueDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reportedDelay
}

// IsSlow reports whether the node should avoid leadership.
func (m *ProcessorMonitor) IsSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isSlow
}
