package rpc

import (
	"maps"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// reportQueueProgress sends kindProgress for each call whose request or queue has advanced since the last report.
func (c *serverConnection) reportQueueProgress() {
	// A running client sends pings. Reports to a stopped one would count as activity, and keep its handlers running.
	receiveCount := c.socket.receiveCount.Load()
	if receiveCount == c.reportedReceiveCount || c.writer.isFull() {
		return
	}
	previousTime := c.progressReportTime
	c.progressReportTime, c.reportedReceiveCount = time.Now(), receiveCount
	c.mutex.Lock()
	calls := maps.Clone(c.calls)
	c.mutex.Unlock()
	for callID, call := range calls {
		if call.progress.GetLastTime().After(previousTime) {
			c.sendProgress(callID)
		}
	}
	previousCallID := c.checkedCallID
	if c.checkedCallID = c.arrivingCallID.Load(); c.checkedCallID != 0 && c.checkedCallID == previousCallID {
		c.sendProgress(c.checkedCallID)
	}
}

func (c *serverConnection) sendProgress(callID uint64) {
	c.writer.enqueue(allocateFrame(frameHeader{kind: kindProgress, callID: callID}))
	c.writer.flushInBackground()
}

func (c *clientConnection) recordQueueProgress(callID uint64) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	call, isOutstanding := c.calls[callID]
	if !isOutstanding {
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
