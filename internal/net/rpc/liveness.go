package rpc

import (
	"fmt"
	"runtime"
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
)

const (
	tickInterval = detector.TickInterval
	// keepaliveInterval is the longest interval between pings on a busy connection.
	// They tell the server that the client still waits.
	keepaliveInterval = time.Second
	// longPollPingInterval is the pause between the pings of a connection that has only long polls.
	// It adds to their failure detection, and must stay well below the server's busyTimeoutTicks.
	longPollPingInterval = 2 * time.Second
	// queuedTransferPingInterval replaces it while a transfer is among the long polls, because a write waits for that transfer.
	queuedTransferPingInterval = 400 * time.Millisecond

	// The delay between probes grows by one tick after each fastProbeCount failures.
	fastProbeCount          = 20
	maxProbeDelayTicks      = 3
	rejectedProbeDelayTicks = 10

	// idleTimeout closes an unused connection, and ends the probes of an unused peer.
	idleTimeout = time.Minute
)

// livenessState is the monitor's part of a peer.
type livenessState struct {
	// timer fires after tickInterval if isMonitored, and otherwise after getIdleDelayLocked.
	timer       *time.Timer
	isMonitored bool
	detector    detector.Detector

	// wasUsed is set by callers. The monitor converts it to lastUseTime, which keeps the clock off their path.
	wasUsed     bool
	lastUseTime time.Time

	failedProbeCount int
	probeDelayTicks  int
}

// connectionLiveness is the monitor's part of a clientConnection.
type connectionLiveness struct {
	// hasUnansweredFrame is true from a write until bytes arrive. It makes one-way
	// messages and canceled calls detect a failure too.
	hasUnansweredFrame bool
	lastReceiveCount   uint64
	// waitDuration sums the ticks in which the connection has expected bytes and received none.
	waitDuration time.Duration
	// independentDelay is the peer's delay at the start of that wait, or else the longest wait that another connection has ended since.
	// It limits the delay in the failure timeout. The wait of a half-open connection raises the peer's delay, and would otherwise prolong itself.
	independentDelay time.Duration
	// hasUnansweredPing is true from a ping until bytes arrive.
	hasUnansweredPing bool
	durationSincePing time.Duration
	lastBusyTime      time.Time
}

func (p *peer) startMonitorLocked() {
	if p.isMonitored {
		return
	}
	p.isMonitored = true
	if p.timer == nil {
		p.timer = time.AfterFunc(tickInterval, p.handleTick)
	} else {
		p.timer.Reset(tickInterval)
	}
}

// yieldToReaders precedes each tick. The scheduler runs timers before the goroutines that the network has
// made runnable, so an overloaded process would otherwise blame its peers for bytes that it has not read.
func yieldToReaders() { runtime.Gosched() }

func (p *peer) handleTick() {
	yieldToReaders()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRemoved {
		return
	}
	now := time.Now()
	if p.wasUsed {
		p.wasUsed, p.lastUseTime = false, now
	}
	isBusy := p.checkConnectionsLocked(now)
	p.sendLargePingsLocked(now)
	isBusy = p.closeObsoleteTunnelsLocked(now) || isBusy
	hasConnection := p.slots != [slotCount]*clientConnection{}
	if !hasConnection && now.Sub(p.lastUseTime) >= idleTimeout {
		p.removeLocked()
		return
	}
	if !hasConnection && p.isSuspected {
		p.markFailedLocked(p.failure)
	}
	if !hasConnection && p.failure != nil {
		if p.probeDelayTicks--; p.probeDelayTicks < 0 {
			p.useSlotLocked(p.selectProbeSlotLocked())
		}
	}
	if p.isMonitored = isBusy || p.failure != nil; p.isMonitored {
		p.timer.Reset(tickInterval)
	} else {
		p.timer.Reset(p.getIdleDelayLocked(now))
	}
}

// getIdleDelayLocked returns the time until the next tick while no connection is busy, so that every call is a long poll or waits for a queued handshake.
func (p *peer) getIdleDelayLocked(now time.Time) time.Duration {
	delay := idleTimeout
	for _, connection := range p.slots {
		switch {
		case connection == nil:
		case connection.isQueued:
			delay = min(delay, queueNoticeLifetime-now.Sub(connection.lastNoticeTime))
		case len(connection.calls) > 0:
			delay = min(delay, connection.getLongPollPingIntervalLocked()-now.Sub(connection.lastBusyTime))
		}
	}
	return delay
}

// checkConnectionsLocked reports whether any connection expects bytes from the peer.
func (p *peer) checkConnectionsLocked(now time.Time) (isBusy bool) {
	hasReceived, longestEndedWait := false, time.Duration(0)
	// One connection pings a slow peer even without a call, so that the timeouts shrink when that peer recovers.
	needsPings := p.detector.GetDelay() > 0 && now.Sub(p.lastUseTime) < idleTimeout
	for _, connection := range p.slots {
		if connection != nil {
			waitDuration := connection.waitDuration
			connectionIsBusy, connectionHasReceived := connection.checkLivenessLocked(now, needsPings || p.isSuspected)
			isBusy, needsPings = isBusy || connectionIsBusy, needsPings && !connection.isEstablished
			if connectionHasReceived {
				hasReceived, longestEndedWait = true, max(longestEndedWait, waitDuration-p.detector.GetPingTimeout())
			}
		}
	}
	state := p.detector.Tick(now, isBusy, hasReceived)
	p.updateIndependentDelaysLocked(longestEndedWait)
	isNewSuspicion := state == detector.Suspected && p.failure == nil
	switch {
	case hasReceived:
		p.endSuspicionLocked()
	case state == detector.Failed || isNewSuspicion && p.relayAddress != "": // No dial can distinguish a slow peer from a failed relay.
		p.markFailedLocked(newReceiveTimeoutError(p.detector.GetWaitDuration()))
	case isNewSuspicion:
		p.beginSuspicionLocked(newReceiveTimeoutError(p.detector.GetWaitDuration()))
	}
	return isBusy
}

func (p *peer) updateIndependentDelaysLocked(longestEndedWait time.Duration) {
	for _, connection := range p.slots {
		switch {
		case connection == nil:
		case connection.waitDuration <= tickInterval:
			connection.independentDelay = p.detector.GetDelay()
		case longestEndedWait >= detector.MinSlowRoundTrip:
			connection.independentDelay = max(connection.independentDelay, longestEndedWait)
		}
	}
}

func (c *clientConnection) checkLivenessLocked(now time.Time, needsPings bool) (isBusy, hasReceived bool) {
	if c.isResolving {
		c.lastBusyTime = now
		return false, false
	}
	receiveCount := c.socket.receiveCount.Load()
	hasReceived, c.lastReceiveCount = receiveCount != c.lastReceiveCount, receiveCount
	if c.isBetweenNotices(now) {
		c.waitDuration, c.lastBusyTime = 0, now
		return false, hasReceived
	}
	c.checkProgressLocked(now, hasReceived)
	isBusy = c.hasUnansweredFrame || !c.isEstablished || needsPings || c.hasOrdinaryCallLocked()
	if !isBusy && len(c.calls) > 0 && now.Sub(c.lastBusyTime) >= c.getLongPollPingIntervalLocked() {
		// Bytes that arrived since the previous tick may be that old, so only a new ping proves liveness.
		c.hasUnansweredFrame, isBusy, hasReceived = true, true, false
	}
	if c.waitDuration += tickInterval; hasReceived || !isBusy {
		c.waitDuration, c.hasUnansweredFrame, c.hasUnansweredPing = 0, false, false
	}
	if !isBusy {
		if now.Sub(c.lastBusyTime) >= idleTimeout {
			c.closeLocked(ErrClosed)
		}
		return false, hasReceived
	}
	c.lastBusyTime = now
	c.durationSincePing += tickInterval
	isPingDue := c.waitDuration >= c.peer.detector.GetPingTimeout() && !c.hasUnansweredPing || c.durationSincePing >= keepaliveInterval
	switch {
	case c.waitDuration >= detector.FailureTimeout.Scale(min(c.peer.detector.GetDelay(), c.independentDelay)):
		c.closeLocked(newReceiveTimeoutError(c.waitDuration))
	case isPingDue && c.isEstablished && !c.writer.isFull():
		c.sendPingLocked(now)
	}
	return true, hasReceived
}

// hasTimedOutLocked reports whether the connection has waited for bytes for timeout. It accepts a nil connection.
func (c *clientConnection) hasTimedOutLocked(timeout detector.Timeout) bool {
	return c != nil && c.waitDuration >= timeout.Scale(c.peer.detector.GetDelay())
}

func (c *clientConnection) hasOrdinaryCallLocked() bool {
	for _, call := range c.calls {
		if !call.isLongPoll {
			return true
		}
	}
	return false
}

func (c *clientConnection) getLongPollPingIntervalLocked() time.Duration {
	for _, call := range c.calls {
		if call.isTransfer {
			return queuedTransferPingInterval
		}
	}
	return longPollPingInterval
}

func newReceiveTimeoutError(waitDuration time.Duration) error {
	return fmt.Errorf("%w for %v", ErrReceiveTimeout, waitDuration)
}
