package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// suspendResolution is the largest error in the measured time of suspension.
const suspendResolution = time.Millisecond

// Instant is a reading of a monotonic clock that, unlike the clock of package time,
// includes the time for which the machine was suspended. The zero value precedes every reading.
type Instant struct {
	time time.Time
}

// Now returns the current Instant.
func Now() Instant {
	now := time.Now()
	// Round strips the monotonic reading.
	wallLead := now.Round(0).Sub(processStartTime.Round(0)) - now.Sub(processStartTime)
	return Instant{now.Add(systemSuspension.getDuration(wallLead))}
}

// Add returns i plus duration.
func (i Instant) Add(duration time.Duration) Instant { return Instant{i.time.Add(duration)} }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return i.time.Sub(earlier.time) }

// Before reports whether i precedes other.
func (i Instant) Before(other Instant) bool { return i.time.Before(other.time) }

// IsZero reports whether i is the zero value.
func (i Instant) IsZero() bool { return i.time.IsZero() }

var (
	processStartTime = time.Now()
	systemSuspension = newSuspensionCache(measureSuspension)
)

// suspensionCache spares each reading the system calls of measureSuspension. A
// suspension also advances the wall clock against the monotonic one, and time.Now reads both without one.
type suspensionCache struct {
	measure func() time.Duration
	// mutex orders the updates of last.
	mutex sync.Mutex
	last  atomic.Pointer[suspensionSample]
}

type suspensionSample struct {
	wallLead, duration time.Duration
}

func newSuspensionCache(measure func() time.Duration) *suspensionCache {
	cache := &suspensionCache{measure: measure}
	cache.last.Store(&suspensionSample{duration: measure()})
	return cache
}

// getDuration never decreases. wallLead is the wall clock minus the monotonic one.
func (c *suspensionCache) getDuration(wallLead time.Duration) time.Duration {
	if last := c.last.Load(); (wallLead - last.wallLead).Abs() < suspendResolution {
		return last.duration
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := &suspensionSample{wallLead: wallLead, duration: c.last.Load().duration}
	if measured := c.measure(); measured > sample.duration+suspendResolution {
		sample.duration = measured
	}
	c.last.Store(sample)
	return sample.duration
}

// measureSuspension returns the time for which the machine has been suspended since its boot.
func measureSuspension() time.Duration {
	for {
		before, boot, after := readKernelClock(unix.CLOCK_MONOTONIC), readKernelClock(unix.CLOCK_BOOTTIME), readKernelClock(unix.CLOCK_MONOTONIC)
		if after-before < suspendResolution/2 {
			return boot - after
		}
	}
}

func readKernelClock(clockID int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(clockID, &reading) // Only an unknown clockID fails.
	return time.Duration(reading.Nano())
}
