package rpc

import (
	"maps"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// minReportedCallDuration spares fast calls their reports.
const minReportedCallDuration = serverTickInterval / 4

// reportQueueProgress sends kindProgress for each call whose request or queue has advanced since the last report.
func (c *serverConnection) reportQueueProgress() {
	// A running client sends pings. Reports to a stopped one would count as activity, and keep its handlers running.
	receiveCount := c.socket.receiveCount.Load()
	if receiveCount == c.reportedReceiveCount || c.writer.isFull() {
		return
	}
	c.reportedReceiveCount = receiveCount
	c.mutex.Lock()
	calls, previousTime := maps.Clone(c.calls), c.progressReportTime
	c.progressReportTime = time.Now()
	c.mutex.Unlock()
	for callID, call := range calls {
		c.reportCallProgress(callID, call.progress, previousTime)
	}
	previousCallID := c.checkedCallID
	if c.checkedCallID = c.arrivingCallID.Load(); c.checkedCallID != 0 && c.checkedCallID == previousCallID {
		c.sendProgress(c.checkedCallID, progressAdvance)
	}
}

// reportCallProgress reports the events of progress from previousTime on. One at that instant may have followed the previous report.
func (c *serverConnection) reportCallProgress(callID uint64, progress *clock.CallProgress, previousTime time.Time) {
	switch {
	case time.Since(progress.GetStartTime()) < minReportedCallDuration:
	case !progress.GetLastTime().Before(previousTime):
		c.sendProgress(callID, progressAdvance)
	case !progress.GetKeepaliveTime().Before(previousTime):
		c.sendProgress(callID, progressKeepalive)
	}
}

// refusalState is what a connection has observed of a callLimiter that has refused its requests.
type refusalState struct {
	successCount uint64
	advanceTime  time.Time
}

// reportLimiterProgress precedes a refusal by limiter. The client repeats that request, and so waits for the admitted calls.
func (c *serverConnection) reportLimiterProgress(callID uint64, limiter *callLimiter) {
	if c.refusals == nil {
		c.refusals = map[*callLimiter]refusalState{}
	}
	state, hasRefused := c.refusals[limiter]
	successCount := limiter.successCount.Load()
	if hasRefused && successCount != state.successCount {
		state.advanceTime = time.Now()
	}
	state.successCount = successCount
	if c.refusals[limiter] = state; time.Since(state.advanceTime) < serverTickInterval {
		c.sendProgress(callID, progressAdvance)
	}
}

func (c *serverConnection) sendProgress(callID uint64, kind progressKind) {
	c.writer.enqueue(allocateFrame(frameHeader{kind: kindProgress, methodID: kind, callID: callID}))
	c.writer.flushInBackground()
}

func (c *clientConnection) recordQueueProgress(callID uint64, kind progressKind) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	call, isOutstanding := c.calls[callID]
	if !isOutstanding {
		return
	}
	if kind == progressKeepalive {
		clock.RecordKeepalive(call.ctx)
		return
	}
	clock.RecordProgress(call.ctx)
	if call.progress != nil {
		now := time.Now()
		// Like a request for a credit, the call now causes few pings, and keeps its position during a suspicion.
		call.queueAdvanceTime, call.isLongPoll, call.isTransfer = now, true, true
		call.recordProgress(&now)
		c.calls[callID] = call
		c.peer.client.progress.lastTime.Store(&now)
	}
}
