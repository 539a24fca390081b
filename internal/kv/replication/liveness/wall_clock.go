package liveness

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/quorum"
)

// maxMajoritySpread is the distance from the median within which a clock agrees with it. Drift stays below it.
const maxMajoritySpread = int64(5 * MaxClockOffset)

// WallClock is the wall clock on which a node agrees with its peers, so that no single wrong clock is used.
// It is safe for concurrent use.
//
// It keeps each clock as an origin: its reading, less the node's monotonic clock at that time. An origin
// stays valid until that clock is set, so a step of the node's own clock is noticed by the first reading.
type WallClock struct {
	source clock.Clock
	// agreement is nil until the first SetOrigins.
	agreement       atomic.Pointer[agreement]
	timestampOffset atomic.Int64

	// mutex guards own, and orders the updates of agreement.
	mutex sync.Mutex
	own   Observation
}

// agreement holds the median origin. For an even count, origin is between the two middle ones, and maxOrigin is the later.
type agreement struct {
	origin, maxOrigin int64
	// hasHadMajority is false until most clocks have been near the median.
	hasHadMajority bool
}

// NewWallClock returns a clock whose time is still unknown.
func NewWallClock(source clock.Clock) *WallClock {
	return &WallClock{source: source}
}

// GetOrigin returns the origin of a clock that shows wallTime now.
func (c *WallClock) GetOrigin(wallTime int64) int64 {
	return wallTime - int64(c.source.ReadMonotonic())
}

// SetOrigins takes the clocks of the live peers, and adds that of the node.
// Unless most clocks are near the median, the agreed time continues as it was. At the start it is the earlier middle one.
func (c *WallClock) SetOrigins(peers []Observation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minReadTime := c.source.ReadMonotonic()
	c.own.RecordOrigin(c.GetOrigin(c.source.ReadWall()), minReadTime, c.source.ReadMonotonic())
	observations := append(slices.Clip(peers), c.own)
	origins := make([]int64, len(observations))
	for index, observation := range observations {
		origins[index] = observation.Origin
	}
	slices.Sort(origins)
	next := &agreement{origin: origins[(len(origins)-1)/2], maxOrigin: origins[len(origins)/2]}
	next.hasHadMajority = quorum.IsMajority(countNearOrigins(origins, next.origin), len(origins))
	if previous := c.agreement.Load(); previous != nil {
		minOrigin, maxOrigin := next.origin, next.maxOrigin
		if !next.hasHadMajority {
			minOrigin, maxOrigin = origins[0], origins[len(origins)-1]
		}
		next.origin = min(max(previous.origin, minOrigin), maxOrigin)
		next.maxOrigin = max(next.maxOrigin, next.origin)
		if previous.hasHadMajority && !isMoveConfirmed(observations, previous.origin, next.origin) {
			return
		}
		next.hasHadMajority = next.hasHadMajority || previous.hasHadMajority
	}
	c.agreement.Store(next)
}

func countNearOrigins(origins []int64, median int64) (count int) {
	for _, origin := range origins {
		if origin >= median-maxMajoritySpread && origin <= median+maxMajoritySpread {
			count++
		}
	}
	return count
}

// IsKnown reports whether SetOrigins has been called.
func (c *WallClock) IsKnown() bool {
	return c.agreement.Load() != nil
}

// ReadTime returns the node's own wall time if the own time is within MaxClockOffset of the agreed one, and otherwise
// the latter. maxTime is not behind the true time unless most clocks are. Both are 0 while the time is unknown.
func (c *WallClock) ReadTime() (wallTime, maxTime int64) {
	current := c.agreement.Load()
	if current == nil {
		return 0, 0
	}
	wallTime, elapsed := c.source.ReadWall(), int64(c.source.ReadMonotonic())
	if agreedTime := current.origin + elapsed; wallTime < agreedTime-int64(MaxClockOffset) || wallTime > agreedTime+int64(MaxClockOffset) {
		wallTime = agreedTime
	}
	return wallTime, max(wallTime, current.maxOrigin+elapsed)
}

// GetTimestampOffset returns how far the cluster's timestamps are ahead of its time. Heartbeats spread it.
func (c *WallClock) GetTimestampOffset() int64 {
	return c.timestampOffset.Load()
}

// RaiseTimestampOffset makes the offset at least offset. It never falls, because timestamps cannot.
func (c *WallClock) RaiseTimestampOffset(offset int64) {
	concurrent.StoreMax(&c.timestampOffset, offset)
}
