package delegation

import (
	"sync"
	"time"
)

const (
	// Through a log, a byte is sent and stored 3.5 times, and staged directly, 1.5 times. Above minLongWriteLength, those
	// bytes cost more than the round trips of staging once a client has busyLongWriteCount such writes in progress.
	// See journal/design/stream-cost.md.
	minLongWriteLength = 512 << 10
	busyLongWriteCount = 3
	// directStagingPeriod keeps streams from alternating between both paths, each time with a grant and a return.
	directStagingPeriod = 2 * time.Second
)

// longWriteTracker decides whether the long writes of a client bypass the logs. It is safe for concurrent use.
type longWriteTracker struct {
	mutex       sync.Mutex
	activeCount int
	// busyTime is when activeCount last was busyLongWriteCount or more.
	busyTime time.Time
}

// beginWrite reports whether a write of length bytes suits a log. endWrite must follow.
func (t *longWriteTracker) beginWrite(length int64) (suitsLog bool) {
	if length <= minLongWriteLength {
		return true
	}
	isBusy := t.addActiveWrites(1)
	return length <= maxRecordLength && !isBusy
}

func (t *longWriteTracker) endWrite(length int64) {
	if length > minLongWriteLength {
		t.addActiveWrites(-1)
	}
}

func (t *longWriteTracker) addActiveWrites(increase int) (isBusy bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if max(t.activeCount, t.activeCount+increase) >= busyLongWriteCount {
		t.busyTime = time.Now()
	}
	t.activeCount += increase
	return time.Since(t.busyTime) < directStagingPeriod
}
