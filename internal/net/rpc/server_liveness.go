package rpc

import (
	"fmt"
	"sync/atomic"
	"time"
)

// A server closes the connections of unresponsive clients, to cancel their handlers
// and free their memory. Like the client's monitor, it counts ticks.
const (
	serverTickInterval    = time.Second
	handshakeTimeoutTicks = 10
	// bodyTimeoutTicks is the shortest, because an incomplete request holds attachment memory that other clients wait for.
	bodyTimeoutTicks = 3
	busyTimeoutTicks = 10
	// idleTimeoutTicks exceeds the time after which a running client closes an idle connection.
	idleTimeoutTicks = int(3 * idleTimeout / serverTickInterval)
)

// serverLiveness is the part of a serverConnection that proves the server's liveness and checks the client's.
type serverLiveness struct {
	isEstablished atomic.Bool
	isReadingBody atomic.Bool
	// arrivingCallID is the ID of the request whose body is being read, or 0.
	arrivingCallID atomic.Uint64

	// These fields belong to the reading goroutine. firstUnansweredTime is when
	// it first received bytes after the socket's sendCount became lastSendCount.
	lastSendCount       uint64
	firstUnansweredTime time.Time

	// These fields belong to the server's monitor.
	lastTransferCount uint64
	inactiveTickCount int
	// reportedReceiveCount is the socket's receiveCount at the last report.
	reportedReceiveCount uint64
	// checkedCallID is the value of arrivingCallID at the last report.
	checkedCallID uint64
}

// acknowledgeProgress sends a pong if bytes have arrived for a tickInterval
// while none were sent. On a slow link the client's ping waits behind those bytes.
func (c *serverConnection) acknowledgeProgress() {
	now := time.Now()
	if sendCount := c.socket.sendCount.Load(); sendCount != c.lastSendCount {
		c.lastSendCount, c.firstUnansweredTime = sendCount, now
	} else if now.Sub(c.firstUnansweredTime) >= tickInterval {
		c.sendPong()
		c.lastSendCount, c.firstUnansweredTime = c.socket.sendCount.Load(), now
	}
}

func (c *serverConnection) answerLargePing(header frameHeader) error {
	err := c.reader.discardBody(header)
	if err == nil && !c.writer.isFull() {
		c.sendFrame(allocateLargePing())
	}
	return err
}

func (c *serverConnection) sendPong() { c.answerPing(0) }

func (c *serverConnection) answerPing(callID uint64) {
	if !c.writer.isFull() {
		c.sendFrame(allocateFrame(frameHeader{kind: kindPong, callID: callID}))
	}
}

func (c *serverConnection) checkLiveness() {
	c.inactiveTickCount++
	if !c.isEstablished.Load() {
		// The server sends only notices and the answers to complete steps, so single bytes of a client restart no timeout.
		if sendCount := c.socket.sendCount.Load(); sendCount != c.lastTransferCount {
			c.lastTransferCount, c.inactiveTickCount = sendCount, 0
		}
		if c.inactiveTickCount >= handshakeTimeoutTicks {
			c.cancel(fmt.Errorf("a step of the handshake is incomplete after %v", handshakeTimeoutTicks*serverTickInterval))
		}
		return
	}
	if transferCount := c.socket.receiveCount.Load() + c.socket.sendCount.Load(); transferCount != c.lastTransferCount {
		c.lastTransferCount, c.inactiveTickCount = transferCount, 0
	}
	if c.inactiveTickCount >= c.getTimeoutTicks() {
		c.cancel(fmt.Errorf("no bytes transferred for %v", time.Duration(c.inactiveTickCount)*serverTickInterval))
	}
	c.reportQueueProgress()
}

func (c *serverConnection) getTimeoutTicks() int {
	c.mutex.Lock()
	callCount := len(c.calls)
	c.mutex.Unlock()
	switch {
	case c.isReadingBody.Load():
		return bodyTimeoutTicks
	case callCount > 0 || c.writer.isWriting():
		return busyTimeoutTicks
	default:
		return idleTimeoutTicks
	}
}
