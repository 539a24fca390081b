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
	// Over half of processorSampleCount samples must be slow, which takes over 3 s. A pause delays only one.
	processorSampleCount = 61
	// reportedSampleCount samples suffice for the peers, so that they learn of a general overload before they act on their own.
	reportedSampleCount = 5
	// slowProcessorHoldDuration follows the last evidence, which the loss of the leadership may itself have ended.
	slowProcessorHoldDuration = 5 * time.Minute
	// At most one in slowProcessorDivisor nodes begins a hold, so that a load which follows the leadership does not keep moving.
	slowProcessorDivisor = 4
)

// ProcessorMonitor decides whether a node's requests wait far longer for a processor than those of its peers. It is safe for concurrent use.
type ProcessorMonitor struct {
	mutex sync.Mutex
	// delays holds the last samples, newest first.
	delays      [processorSampleCount]time.Duration
	isSlow      bool
	holdEndTime time.Duration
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
	copy(m.delays[1:], m.delays[:])
	m.delays[0] = delay
	ownDelay, candidateCount, fastCount := m.computeMedian(processorSampleCount), 0, 0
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
func (m *ProcessorMonitor) computeMedian(sampleCount int) time.Duration {
	delays := m.delays
	slices.Sort(delays[:sampleCount])
	return delays[sampleCount/2]
}

// GetRunQueueDelay returns the value to report to the peers.
func (m *ProcessorMonitor) GetRunQueueDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(m.computeMedian(processorSampleCount), m.computeMedian(reportedSampleCount))
}

// IsSlow reports whether the node should avoid leadership.
func (m *ProcessorMonitor) IsSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isSlow
}
