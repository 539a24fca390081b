package kvserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
)

// clockHistoryDuration is the greatest age that getPastTimestamp supports.
const clockHistoryDuration = holdTimeout

// nodeClock proposes timestamps: the wall clock, or the highest timestamp seen if that is higher.
type nodeClock struct {
	source  clock.Clock
	highest atomic.Int64

	mutex sync.Mutex
	// samples is in order of time, and reaches back just over clockHistoryDuration.
	samples []clockSample
}

// clockSample is a timestamp and the monotonic time at which it was current.
type clockSample struct {
	timestamp int64
	time      time.Duration
}

func (c *nodeClock) observeTimestamp(timestamp int64) {
	concurrent.StoreMax(&c.highest, timestamp)
}

func (c *nodeClock) getTimestamp() int64 {
	return max(c.source.ReadWall(), c.highest.Load())
}

// recordSample also advances the clock, so that timestamps age while the wall clock is behind them.
func (c *nodeClock) recordSample() {
	sample := clockSample{timestamp: c.getTimestamp() + 1, time: c.source.ReadMonotonic()}
	c.observeTimestamp(sample.timestamp)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = append(c.samples, sample)
	for len(c.samples) > 1 && sample.time-c.samples[1].time > clockHistoryDuration {
		c.samples = c.samples[1:]
	}
}

// getPastTimestamp returns a timestamp that was current at least age ago, or 0.
// Unlike a subtraction, it is not affected by a jump of the wall clock.
func (c *nodeClock) getPastTimestamp(age time.Duration) int64 {
	latestTime := c.source.ReadMonotonic() - age
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var timestamp int64
	for _, sample := range c.samples {
		if sample.time <= latestTime {
			timestamp = sample.timestamp
		}
	}
	return timestamp
}
