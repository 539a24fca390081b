package clock

import "time"

// WithWallOffset returns base with a wall clock that is ahead by offset.
func WithWallOffset(base Clock, offset time.Duration) Clock { return offsetClock{base, offset} }

type offsetClock struct {
	Clock
	offset time.Duration
}

func (c offsetClock) ReadWall() int64 { return c.Clock.ReadWall() + int64(c.offset) }
