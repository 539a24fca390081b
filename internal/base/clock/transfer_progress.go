package clock

import (
	"slices"
	"sync"
	"time"
)

// SlowTransferDuration is the least duration of a transfer that can have delayed another by much.
// It is also the time within which two transfers count as simultaneous.
const SlowTransferDuration = time.Second

// TransferProgress records the completed transfers that share a queue. It tells a transfer
// that waits for its turn from one that is stuck. The zero value is ready for concurrent use.
type TransferProgress struct {
	mutex       sync.Mutex
	lastEndTime time.Time
	// slowTransfers ascends by both times. It omits a transfer if one that began earlier ended later.
	slowTransfers []transferTimes
}

type transferTimes struct{ startTime, endTime time.Time }

// RecordTransfer records the success of a transfer that began at startTime, and forgets the transfers that ended more than retention ago.
func (p *TransferProgress) RecordTransfer(startTime time.Time, retention time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastEndTime = time.Now(); p.lastEndTime.Sub(startTime) < SlowTransferDuration {
		return
	}
	p.slowTransfers = slices.DeleteFunc(p.slowTransfers, func(other transferTimes) bool {
		return !other.startTime.Before(startTime) || p.lastEndTime.Sub(other.endTime) > retention
	})
	p.slowTransfers = append(p.slowTransfers, transferTimes{startTime, p.lastEndTime})
}

// GetLastEndTime returns the zero time before the first transfer has ended.
func (p *TransferProgress) GetLastEndTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lastEndTime
}

// GetLastEarlierEndTime returns the last end of a slow transfer behind which one that began at startTime may have waited.
func (p *TransferProgress) GetLastEarlierEndTime(startTime time.Time) (endTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.slowTransfers {
		if other.startTime.Before(startTime.Add(SlowTransferDuration)) {
			endTime = other.endTime
		}
	}
	return endTime
}
