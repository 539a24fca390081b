package mount

// The kernel serializes the changes of one file or directory, and the calls that share a file position. A call that waits
// for such a lock has sent no request, so in an outage each timeout would begin only when the previous one has ended.
// While a request is blocked, the mount therefore scans /proc for waiting threads, and counts their timeouts from
// the scan that first found them. See journal/bugs/t23-k28-timeouts-add-up.md.

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// scansPerTimeout divides the timeout of a store call into the intervals between scans.
	scansPerTimeout = 25
	// scanPauseFactor is the least ratio of an interval to the duration of the scan before it.
	scanPauseFactor = 4
	// retainedScanCount is the number of intervals for which a timeout, and a thread that has stopped waiting, are remembered.
	retainedScanCount = 3
	// slowIntervalCount is the number of intervals that a request must outlast to cause scans while no store call keeps failing.
	// A scan reads the threads of all mounts, and an overloaded node delays all mounts at once, so
	// earlier scans saturate a machine with many mounts. See journal/design/many-mounts.md.
	slowIntervalCount = 3

	opcodeLookup   = 1
	opcodeGetAttr  = 3
	opcodeGetXattr = 22
	opcodeFlush    = 25
)

// queuedCalls knows since when calls have been waiting in the kernel.
type queuedCalls struct {
	// requestCount counts the requests in progress that have begun to wait in the current interval.
	requestCount atomic.Pointer[atomic.Int32]
	// hasCalls is false only if calls is empty.
	hasCalls atomic.Bool

	mutex sync.Mutex
	// calls is keyed by thread ID.
	calls          map[uint32]*queuedCall
	intervalNumber int
	// outageEndNumber is the first interval that does not closely follow the timeout of a request.
	outageEndNumber int
	// overdueCounts holds, for each node ID, the number of consecutive requests that arrived too late for a full interval.
	overdueCounts map[uint64]int
}

type queuedCall struct {
	call      caller.BlockedCall
	startTime time.Time
	// intervalNumber is the interval in which the thread was last seen waiting.
	intervalNumber int
	isBeingRead    bool
}

func newQueuedCalls() *queuedCalls {
	q := &queuedCalls{calls: map[uint32]*queuedCall{}, overdueCounts: map[uint64]int{}}
	q.requestCount.Store(new(atomic.Int32))
	return q
}

// runScans calls scan after each interval that closely follows a timeout, or that a request has outlasted.
// Unless hasBlockedCall reports an outage, the request must have outlasted slowIntervalCount intervals.
func (q *queuedCalls) runScans(ctx context.Context, timeout time.Duration, hasBlockedCall func() bool, scan func()) {
	// outlastedCounts maps each earlier value of requestCount to the number of whole intervals since its replacement.
	outlastedCounts := map[*atomic.Int32]int{}
	var scanDuration time.Duration
	for clock.Sleep(ctx, max(timeout/scansPerTimeout, scanPauseFactor*scanDuration)) {
		maps.DeleteFunc(outlastedCounts, func(requestCount *atomic.Int32, _ int) bool { return requestCount.Load() == 0 })
		maxOutlastedCount := 0
		for requestCount := range outlastedCounts {
			outlastedCounts[requestCount]++
			maxOutlastedCount = max(maxOutlastedCount, outlastedCounts[requestCount])
		}
		isRequestBlocked := maxOutlastedCount >= slowIntervalCount || maxOutlastedCount > 0 && hasBlockedCall()
		startTime := time.Now()
		if followsTimeout := q.beginInterval(); followsTimeout || isRequestBlocked {
			scan()
		}
		scanDuration = time.Since(startTime)
		outlastedCounts[q.requestCount.Swap(new(atomic.Int32))] = 0
	}
}

func (q *queuedCalls) scanThreads() {
	for _, threadID := range caller.ListUninterruptibleThreads() {
		q.recordWaiter(threadID)
	}
}

func (q *queuedCalls) beginInterval() (followsTimeout bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.intervalNumber++
	maps.DeleteFunc(q.calls, func(_ uint32, queued *queuedCall) bool {
		return q.intervalNumber-queued.intervalNumber > retainedScanCount
	})
	q.hasCalls.Store(len(q.calls) > 0)
	if followsTimeout = q.intervalNumber < q.outageEndNumber; !followsTimeout {
		clear(q.overdueCounts)
	}
	return followsTimeout
}

// retainCallLocked returns the entry of threadID, which it adds if there is none.
func (q *queuedCalls) retainCallLocked(threadID uint32) *queuedCall {
	if q.calls[threadID] == nil {
		q.calls[threadID] = &queuedCall{}
		q.hasCalls.Store(true)
	}
	q.calls[threadID].intervalNumber = q.intervalNumber
	return q.calls[threadID]
}

// recordCall notes that the thread was in call at startTime.
func (c *queuedCall) recordCall(call caller.BlockedCall, startTime time.Time) {
	if call != "" && call != c.call {
		c.call, c.startTime = call, startTime
	}
}

func (q *queuedCalls) recordWaiter(threadID uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.retainCallLocked(threadID)
	if queued.isBeingRead {
		return
	}
	queued.isBeingRead = true
	go func() {
		call := caller.ReadBlockedCall(threadID) // This can wait for a request of the thread.
		q.mutex.Lock()
		defer q.mutex.Unlock()
		queued.isBeingRead = false
		queued.recordCall(call, time.Now())
	}()
}

// findCall returns the call in which threadID was waiting when a request has just timed out, or the zero value.
func (q *queuedCalls) findCall(threadID uint32) queuedCall {
	if !q.hasCalls.Load() {
		return queuedCall{}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queued := q.calls[threadID]; queued != nil && q.intervalNumber < q.outageEndNumber {
		return *queued
	}
	return queuedCall{}
}

// chooseTimeout returns the timeout of a request on nodeID whose call has remaining time left. An overdue call gets an
// attempt, because it may need other ranges than its predecessor. These shorten, so that their sum grows only logarithmically.
func (q *queuedCalls) chooseTimeout(nodeID uint64, remaining, interval time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if remaining >= interval {
		delete(q.overdueCounts, nodeID)
		return remaining
	}
	q.overdueCounts[nodeID]++
	return max(remaining, interval/time.Duration(q.overdueCounts[nodeID]))
}

// withCallTimeout shortens the wait of a request in an outage, if its call has been queued or is the change of a killed caller.
func (s *server) withCallTimeout(ctx context.Context, header *fuse.InHeader) (_ context.Context, stop func()) {
	ctx, stopTimeout := s.deductQueueTime(ctx, header)
	if isAbandonable(header.Opcode) {
		return ctx, stopTimeout
	}
	ctx, stopChecks := s.abandonOnKill(ctx, header)
	return ctx, func() {
		stopChecks()
		stopTimeout()
	}
}

// deductQueueTime deducts from the timeout of a request the time for which its call has waited in the kernel during an outage.
func (s *server) deductQueueTime(ctx context.Context, header *fuse.InHeader) (_ context.Context, stop func()) {
	requestCount := s.queuedCalls.requestCount.Load()
	requestCount.Add(1)
	queued := s.queuedCalls.findCall(header.Pid)
	// A FLUSH can come from execve, whose system call is not readable until the reply.
	if queued.call == "" || header.Opcode == opcodeFlush || queued.call != s.inspector.FindBlockedCall(header.Pid) {
		return ctx, func() { requestCount.Add(-1) }
	}
	arrivalTime, timeout := time.Now(), s.fileSystem.GetStoreTimeout()
	remaining := s.queuedCalls.chooseTimeout(header.NodeId, timeout-arrivalTime.Sub(queued.startTime), timeout/scansPerTimeout)
	ctx, cancel := clock.WithSlidingTimeout(ctx, remaining, func() time.Time {
		if s.fileSystem.GetLastTransferTime().After(arrivalTime) && !s.fileSystem.HasBlockedCall() {
			return time.Now().Add(timeout) // The outage has ended, and a long transfer may be in progress.
		}
		return time.Time{}
	})
	return ctx, func() {
		cancel()
		requestCount.Add(-1)
	}
}

// recordResult must precede the reply to the request of ctx, which has ended with err.
func (s *server) recordResult(ctx *requestContext, err error) {
	q, header, isTimeout := s.queuedCalls, ctx.header, errors.Is(err, context.DeadlineExceeded)
	if !isTimeout && !q.hasCalls.Load() {
		return
	}
	var call caller.BlockedCall
	if isTimeout && header.Opcode == opcodeGetXattr {
		call = s.inspector.FindBlockedCall(header.Pid)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case isTimeout:
		q.outageEndNumber = q.intervalNumber + retainedScanCount
	case header.Opcode == opcodeLookup || header.Opcode == opcodeGetAttr || header.Opcode == opcodeGetXattr:
		return // These precede the request that makes the change.
	default:
		delete(q.overdueCounts, header.NodeId)
	}
	if call != "" && !call.IsReadingXattr() {
		// The kernel reads security.capability before a change, and ignores a failure.
		q.retainCallLocked(header.Pid).recordCall(call, ctx.startTime)
	} else {
		// The thread's next call can have the same arguments.
		delete(q.calls, header.Pid)
	}
}
