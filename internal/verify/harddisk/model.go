package main

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// seekTime includes the rotational delay, and does not depend on the distance.
	seekTime = 8 * time.Millisecond
	// timePerByte is 200 MB/s.
	timePerByte = 5 * time.Nanosecond
	queueDepth  = 32
)

type accessCounts struct {
	accessCount, seekCount, flushCount, byteCount int64
	busyTime                                      time.Duration
}

type access struct {
	offset, length int64
	done           chan struct{}
}

// diskModel has one head, which serves the queued accesses in circular order of their offsets.
// It has no cache, so a write waits for the medium and a flush takes no time.
type diskModel struct {
	mutex      sync.Mutex
	queue      []access
	isServing  bool
	headOffset int64
	counts     accessCounts
}

func (m *diskModel) waitForAccess(offset int64, length int) {
	queued := access{offset, int64(length), make(chan struct{})}
	m.mutex.Lock()
	if m.queue = append(m.queue, queued); !m.isServing {
		m.isServing = true
		go m.serveQueue()
	}
	m.mutex.Unlock()
	<-queued.done
}

// serveQueue keeps an absolute schedule, so that late wakeups do not add up.
func (m *diskModel) serveQueue() {
	for endTime := time.Now(); ; {
		next, duration, isFound := m.takeAccess()
		if !isFound {
			return
		}
		endTime = endTime.Add(duration)
		time.Sleep(time.Until(endTime))
		close(next.done)
	}
}

func (m *diskModel) takeAccess() (next access, duration time.Duration, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isServing = len(m.queue) > 0; !m.isServing {
		return next, 0, false
	}
	getDistance := func(queued access) uint64 { return uint64(queued.offset - m.headOffset) }
	slices.SortFunc(m.queue, func(a, b access) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	next, m.queue = m.queue[0], m.queue[1:]
	// The head passes over a short gap instead of seeking.
	if duration = time.Duration(min(getDistance(next), uint64(seekTime/timePerByte))) * timePerByte; duration == seekTime {
		m.counts.seekCount++
	}
	duration += time.Duration(next.length) * timePerByte
	m.headOffset = next.offset + next.length
	m.counts.accessCount++
	m.counts.byteCount += next.length
	m.counts.busyTime += duration
	return next, duration, true
}

func (m *diskModel) recordFlush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counts.flushCount++
}

func (m *diskModel) getCounts() accessCounts {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts
}
