package testcluster

import (
	"sync"
	"time"
)

// Clock is a clock.Clock whose offset and rate a test controls. It does not affect timers.
type Clock struct {
	mutex sync.Mutex
	// The monotonic reading was baseReading at baseTime, and has advanced at rate since.
	baseTime    time.Time
	baseReading time.Duration
	rate        float64
	// wallOrigin is the wall time at a monotonic reading of 0.
	wallOrigin int64
}

func newClock() *Clock {
	now := time.Now()
	return &Clock{baseTime: now, rate: 1, wallOrigin: now.UnixNano()}
}

// ReadWall implements clock.Clock.
func (c *Clock) ReadWall() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.wallOrigin + int64(c.getReadingLocked(time.Now()))
}

// ReadMonotonic implements clock.Clock.
func (c *Clock) ReadMonotonic() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getReadingLocked(time.Now())
}

func (c *Clock) getReadingLocked(now time.Time) time.Duration {
	return c.baseReading + time.Duration(float64(now.Sub(c.baseTime))*c.rate)
}

// StepWall adds offset, which may be negative, to the wall clock alone.
func (c *Clock) StepWall(offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wallOrigin += int64(offset)
}

// SetRate makes both clocks advance by rate seconds in each second from now on.
func (c *Clock) SetRate(rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.baseReading, c.baseTime, c.rate = c.getReadingLocked(now), now, rate
}
