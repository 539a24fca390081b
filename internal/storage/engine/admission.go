package engine

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nereidfs/nereid/internal/base/metrics"
)

const (
	// maxMemTableCount is the number of full memtables at which Pebble stops every write.
	maxMemTableCount = 6
	// minPacedBytes is the size below which a write is limited by CPU time, not by flushes.
	minPacedBytes = 4 << 10
	// The flush rate is assumed to be within these bounds, in memtables per second.
	minFlushRate, maxFlushRate = 0.5, 16

	admissionPollInterval = 5 * time.Millisecond
)

// Priority selects how early a write waits for flushes.
type Priority uint8

const (
	// Foreground is for a write that a client waits for.
	Foreground Priority = iota
	// Background is for a replica that catches up, from a log or from a snapshot.
	Background
	// Burst is for a caller that holds a lock, and commits each batch before it
	// asks for the next. It waits only while the flushes are behind.
	Burst
	priorityCount
)

// rateFactors holds the admitted fraction of the measured flush rate, by the number of
// memtables that await a flush. Only small writes fill the last memtable, so
// they continue, in every range, long after the flushes have fallen behind.
var rateFactors = [priorityCount][maxMemTableCount]float64{
	Foreground: {math.Inf(1), math.Inf(1), 1, 0.5, 0.25, 0},
	Background: {2, 0.5, 0.125, 0, 0, 0},
	Burst:      {math.Inf(1), math.Inf(1), 0, 0, 0, 0},
}

// admission paces large writes, so that they do not reach Pebble's stop.
type admission struct {
	memTableBytes int64
	// backlog is the number of full memtables. flushRate is in bytes per second.
	backlog   atomic.Int64
	flushRate atomic.Int64
	// backlogMeasured is closed and replaced after each measurement.
	backlogMeasured atomic.Pointer[chan struct{}]
	buckets         [priorityCount]bucket
	waitTimes       metrics.Histogram
}

// bucket is a token bucket. A write that finds tokens may overdraw it.
type bucket struct {
	// queue is held by the first waiter. The others wait for it in order.
	queue chan struct{}

	mutex      sync.Mutex
	tokenBytes float64
	refillTime time.Time
}

func newAdmission(memTableBytes int64) *admission {
	a := &admission{memTableBytes: memTableBytes}
	a.flushRate.Store(maxFlushRate * memTableBytes)
	a.backlogMeasured.Store(new(make(chan struct{})))
	for index := range a.buckets {
		a.buckets[index].queue = make(chan struct{}, 1)
	}
	return a
}

// observeFlush ignores a small flush, whose time is mostly that of its syncs.
func (a *admission) observeFlush(info pebble.FlushInfo) {
	if size := float64(a.memTableBytes); info.Err == nil && float64(info.InputBytes) >= size/2 {
		a.flushRate.Store(int64(max(minFlushRate*size, min(float64(info.InputBytes)/info.TotalDuration.Seconds(), maxFlushRate*size))))
	}
}

func (e *Engine) measureBacklog() error {
	a := e.admission
	a.backlog.Store(min((int64(e.db.Metrics().MemTable.Size)-1)/a.memTableBytes, maxMemTableCount-1))
	close(*a.backlogMeasured.Swap(new(make(chan struct{}))))
	return nil
}

func (a *admission) takeTokens(priority Priority, byteCount int) bool {
	factor := rateFactors[priority][a.backlog.Load()]
	if factor == 0 || math.IsInf(factor, 1) {
		return factor != 0
	}
	b := &a.buckets[priority]
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.tokenBytes = min(b.tokenBytes+factor*float64(a.flushRate.Load())*now.Sub(b.refillTime).Seconds(), float64(a.memTableBytes/8))
	b.refillTime = now
	if b.tokenBytes <= 0 {
		return false
	}
	b.tokenBytes -= float64(byteCount)
	return true
}

// TryAdmit is Admit if that would not wait. Otherwise it returns false.
func (e *Engine) TryAdmit(priority Priority, byteCount int) bool {
	return byteCount < minPacedBytes || len(e.admission.buckets[priority].queue) == 0 && e.admission.takeTokens(priority, byteCount)
}

// Admit returns once the caller may cause byteCount bytes of batches.
func (e *Engine) Admit(ctx context.Context, priority Priority, byteCount int) error {
	if e.TryAdmit(priority, byteCount) {
		return nil
	}
	a, startTime := e.admission, time.Now()
	defer func() { a.waitTimes.RecordDuration(time.Since(startTime)) }()
	queue := a.buckets[priority].queue
	select {
	case queue <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-queue }()
	for {
		backlogMeasured := *a.backlogMeasured.Load()
		if a.takeTokens(priority, byteCount) {
			return nil
		}
		select {
		case <-backlogMeasured:
		case <-time.After(admissionPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
