package kvserver

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
)

const (
	// clockHistoryDuration is the greatest age that getPastTimestamp supports.
	clockHistoryDuration = holdTimeout
	// maxRequestLead is how far a request can raise the clock. It exceeds the difference of two accepted wall clocks.
	maxRequestLead = int64(2*liveness.MaxClockOffset + time.Second)
	// maxTimestampLead is the lead at which the timestamp offset rises. No request can cause it.
	maxTimestampLead = 2 * maxRequestLead
	// maxWallTime, in the year 2189, and maxBaseTimestamp leave room for any number of increments.
	maxWallTime      = 3 << 61
	maxBaseTimestamp = math.MaxInt64 - 1<<52
)

// nodeClock proposes timestamps: its base, or the highest timestamp seen if the timestamp is higher.
//
// The base is the wall time on which the node agrees with its peers, plus the timestamp offset. The offset is 0
// unless most clocks were once ahead. Timestamps cannot return then, so they continue at a constant
// distance from the time, which SET_TO_TIMESTAMP subtracts again.
type nodeClock struct {
	source  clock.Clock
	wall    *liveness.WallClock
	highest atomic.Int64
	fetches singleflight.Group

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

func (c *nodeClock) observeOffset(offset int64) {
	c.wall.RaiseTimestampOffset(offset)
}

// readBase returns the base, or 0 if the time is unknown, and the offset that it includes.
func (c *nodeClock) readBase() (base, offset int64) {
	highest := c.highest.Load()
	wallTime, maxTime := c.wall.ReadTime()
	minTime := highest - c.wall.GetTimestampOffset() - maxTimestampLead
	if wallTime < minTime {
		wallTime = maxTime // Of two clocks that disagree, the timestamps refute the earlier.
	}
	if wallTime <= 0 || wallTime > maxWallTime {
		return 0, c.wall.GetTimestampOffset()
	}
	if wallTime < minTime {
		c.observeOffset(highest - wallTime)
	}
	if offset = c.wall.GetTimestampOffset(); wallTime > maxBaseTimestamp-offset {
		return 0, offset
	}
	return wallTime + offset, offset
}

// readTimestamp returns the current timestamp, and how far that is ahead of the time.
func (c *nodeClock) readTimestamp() (timestamp, offset int64) {
	base, offset := c.readBase()
	return max(base, c.highest.Load()), offset
}

func (c *nodeClock) getTimestamp() int64 {
	timestamp, _ := c.readTimestamp()
	return timestamp
}

// getRequestLimit returns the highest timestamp that the clock takes from a request. Taking one does not raise it.
func (c *nodeClock) getRequestLimit() int64 {
	base, _ := c.readBase()
	return max(base+maxRequestLead, c.highest.Load())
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
