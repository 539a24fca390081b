package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

type settableClock struct{ wallTime time.Duration }

func (c *settableClock) ReadWall() int64              { return int64(c.wallTime) }
func (c *settableClock) ReadMonotonic() time.Duration { return 0 }

func TestOnlyAMajorityOfClocksMovesTheAgreedTime(t *testing.T) {
	const trueTime = 1000 * time.Hour
	source := &settableClock{trueTime}
	wallClock := NewWallClock(source)
	readOffset := func(ownOffset, firstPeerOffset, secondPeerOffset time.Duration) time.Duration {
		source.wallTime = trueTime + ownOffset
		wallClock.SetOrigins([]Observation{{Origin: int64(trueTime + firstPeerOffset)}, {Origin: int64(trueTime + secondPeerOffset)}})
		wallTime, _ := wallClock.ReadTime()
		return time.Duration(wallTime) - trueTime
	}
	assert.Zero(t, readOffset(0, 0, 100*time.Second))
	// The last heartbeat of a peer can predate the correction of its clock.
	assert.Zero(t, readOffset(24*time.Hour, 0, 100*time.Second))
	assert.Zero(t, readOffset(-24*time.Hour, 0, -100*time.Second))
	assert.Equal(t, time.Hour, readOffset(time.Hour, 0, time.Hour))
	assert.Zero(t, readOffset(time.Hour, 0, 0))
}
