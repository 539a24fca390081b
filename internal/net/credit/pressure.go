package credit

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// sampleCount is the length of a PressureMeter's history. Its medians ignore a burst or a pause.
	sampleCount = 9
	// A node is saturated from a queue delay of saturationDelay until one below TargetDelay.
	saturationDelay = 2 * TargetDelay
	// busySchedulerDelay is the scheduler delay from which a queue is attributed to the processor.
	busySchedulerDelay = 5 * time.Millisecond
)

// Sample is the load of a node at one time.
type Sample struct {
	Writes, Reads Statistics
	// SchedulerDelay is how late a timer has woken a goroutine, which then runs ahead of the run queue.
	SchedulerDelay time.Duration
	// RunQueueDelay is how long a request waits for a processor behind the other runnable goroutines.
	RunQueueDelay time.Duration
	// AverageStoreTime is the part of Writes.AverageDeliveryTime that follows the arrival of the bytes.
	AverageStoreTime time.Duration
}

// PressureMeter derives the pressure of a node from periodic samples. The zero value is ready for use.
type PressureMeter struct {
	samples     [sampleCount]Sample
	nextIndex   int
	isSaturated bool
}

// AddSample returns the node's pressure, which is nil unless it is saturated.
func (m *PressureMeter) AddSample(sample Sample) *wire.Pressure {
	m.samples[m.nextIndex], m.nextIndex = sample, (m.nextIndex+1)%sampleCount
	schedulerDelay := m.getMedian(func(s Sample) time.Duration { return s.SchedulerDelay })
	readDelay := m.getMedian(func(s Sample) time.Duration { return s.Reads.QueueDelay })
	writeDelay := m.getMedian(func(s Sample) time.Duration {
		// A single sender may be waiting for its own link.
		if s.Writes.WaitingSenderCount == 1 && !s.isLimitedByDisk() {
			return 0
		}
		return s.Writes.QueueDelay
	})
	processorDelay := m.getMedian(func(s Sample) time.Duration { return s.SchedulerDelay + s.RunQueueDelay })
	queueDelay := max(processorDelay, readDelay, writeDelay)
	if m.isSaturated = queueDelay >= saturationDelay || m.isSaturated && queueDelay >= TargetDelay; !m.isSaturated {
		return nil
	}
	pressure := &wire.Pressure{Resource: wire.Pressure_NETWORK, QueueDelayNanoseconds: int64(queueDelay)}
	if schedulerDelay >= busySchedulerDelay || processorDelay >= TargetDelay {
		pressure.Resource = wire.Pressure_PROCESSOR
	} else if readDelay > writeDelay || sample.isLimitedByDisk() {
		pressure.Resource = wire.Pressure_DISK
	}
	return pressure
}

func (s Sample) isLimitedByDisk() bool {
	return 2*s.AverageStoreTime > s.Writes.AverageDeliveryTime
}

func (m *PressureMeter) getMedian(getDelay func(Sample) time.Duration) time.Duration {
	var delays [sampleCount]time.Duration
	for index, sample := range m.samples {
		delays[index] = getDelay(sample)
	}
	slices.Sort(delays[:])
	return delays[sampleCount/2]
}
