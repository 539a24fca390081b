// Package clock lets tests give each process its own offset and rate.
//
// Timers and timeouts use package time directly, which testing/synctest
// virtualizes. Leases and timestamps use a Clock, because their safety must be
// tested against skew. A client's leases use Now.
package clock

import "time"

// Clock is the time source of one process.
type Clock interface {
	// ReadWall returns nanoseconds since the Unix epoch. It may jump in either direction.
	ReadWall() int64
	// ReadMonotonic returns the time since an arbitrary origin. It never decreases,
	// and includes the time for which the machine was suspended.
	ReadMonotonic() time.Duration
}

type systemClock struct {
	origin Instant
}

// NewSystem returns the clock of the operating system.
func NewSystem() Clock {
	return systemClock{origin: Now()}
}

func (systemClock) ReadWall() int64 { return time.Now().UnixNano() }

func (c systemClock) ReadMonotonic() time.Duration { return Now().Sub(c.origin) }
