package rpc

import (
	"fmt"
	"time"
)

// The monitor measures silence in ticks, and schedules each tick from the end of
// the previous one. A pause of this process therefore counts as one tick.
const (
	tickInterval = 100 * time.Millisecond
	// peerTimeoutTicks without a byte on any connection make a peer unreachable.
	peerTimeoutTicks = 6
	// connectionTimeoutTicks without a byte close one connection of a reachable
	// peer. It is long because packet loss can starve a single TCP stream.
	connectionTimeoutTicks = 50
	// keepaliveTicks is the longest interval between pings on a busy connection.
	// They tell the server that the client still waits.
	keepaliveTicks = 10
	// longPollPingInterval is the pause between the pings of a connection that has only long polls.
	// It adds to their failure detection, and must stay well below the server's busyTimeoutTicks.
	longPollPingInterval = 2 * time.Second

	// probeTimeoutTicks is long enough to connect over a congested link.
	probeTimeoutTicks = 30
	// The delay between probes grows by one tick after each fastProbeCount failures.
	fastProbeCount          = 20
	maxProbeDelayTicks      = 3
	rejectedProbeDelayTicks = 10

	// roundTripSampleLifetime limits how long one slow handshake delays the detection of failures.
	roundTripSampleLifetime = 30 * time.Second
	// idleTimeout closes an unused connection, and ends the probes of an unused peer.
	idleTimeout = time.Minute
)

// livenessState is the monitor's part of a peer.
type livenessState struct {
	// timer fires after tickInterval if isMonitored, and otherwise after getIdleDelayLocked.
	timer       *time.Timer
	isMonitored bool
	silentTicks int

	// wasUsed is set by callers. The monitor converts it to lastUseTime, which keeps the clock off their path.
	wasUsed     bool
	lastUseTime time.Time

	failedProbeCount int
	probeDelayTicks  int

	// roundTripTime is that of the latest handshake. It extends the timeout, so
	// a slow link causes one failure and not a series of them.
	roundTripTime       time.Duration
	roundTripSampleTime time.Time
}

// connectionLiveness is the monitor's part of a clientConnection.
type connectionLiveness struct {
	// hasUnansweredFrame is true from a write until bytes arrive. It makes one-way
	// messages and canceled calls detect a failure too.
	hasUnansweredFrame bool
	lastReceiveCount   uint64
	silentTicks        int
	ticksSincePing     int
	lastBusyTime       time.Time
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

func (p *peer) handleTick() {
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

// getIdleDelayLocked returns the time until the next tick while no connection is busy, so that every call is a long poll.
func (p *peer) getIdleDelayLocked(now time.Time) time.Duration {
	delay := idleTimeout
	for _, connection := range p.slots {
		if connection != nil && len(connection.calls) > 0 {
			delay = min(delay, longPollPingInterval-now.Sub(connection.lastBusyTime))
		}
	}
	return delay
}

// checkConnectionsLocked reports whether any connection expects bytes from the peer.
func (p *peer) checkConnectionsLocked(now time.Time) (isBusy bool) {
	hasReceived := false
	for _, connection := range p.slots {
		if connection != nil {
			connectionIsBusy, connectionHasReceived := connection.checkLivenessLocked(now)
			isBusy, hasReceived = isBusy || connectionIsBusy, hasReceived || connectionHasReceived
		}
	}
	if hasReceived {
		p.isSlow = p.client.delays.recordReceipt(p.address, now)
	}
	if hasReceived || !isBusy {
		p.silentTicks = 0
	} else if p.silentTicks++; p.hasTimedOutLocked(p.silentTicks, now) {
		p.markUnreachableLocked(newSilenceError(p.silentTicks))
	}
	return isBusy
}

func (p *peer) hasTimedOutLocked(silentTicks int, now time.Time) bool {
	return silentTicks >= p.getTimeoutTicksLocked(now)+int(2*p.client.GetOverloadDelay()/tickInterval)
}

func (p *peer) getTimeoutTicksLocked(now time.Time) int {
	switch {
	case p.failure != nil:
		return probeTimeoutTicks
	case now.Sub(p.roundTripSampleTime) < roundTripSampleLifetime:
		// A new connection receives its first byte after two round trips.
		return min(peerTimeoutTicks+int(2*p.roundTripTime/tickInterval), probeTimeoutTicks)
	default:
		return peerTimeoutTicks
	}
}

func (c *clientConnection) checkLivenessLocked(now time.Time) (isBusy, hasReceived bool) {
	if c.isResolving {
		c.lastBusyTime = now
		return false, false
	}
	receiveCount := c.socket.receiveCount.Load()
	hasReceived, c.lastReceiveCount = receiveCount != c.lastReceiveCount, receiveCount
	c.checkProgressLocked(now, hasReceived)
	isMeasuring := c.isMeasuringLocked(now)
	isBusy = c.hasUnansweredFrame || !c.isEstablished || isMeasuring || c.hasOrdinaryCallLocked()
	if !isBusy && len(c.calls) > 0 && now.Sub(c.lastBusyTime) >= longPollPingInterval {
		// Bytes that arrived since the previous tick may be that old, so only a new ping proves liveness.
		c.hasUnansweredFrame, isBusy, hasReceived = true, true, false
	}
	if !isBusy {
		// The next period of silence must start at tick 1, which sends the ping.
		c.silentTicks = 0
		if now.Sub(c.lastBusyTime) >= idleTimeout {
			c.closeLocked(ErrClosed)
		}
		return false, hasReceived
	}
	c.lastBusyTime = now
	c.silentTicks++
	c.ticksSincePing++
	if hasReceived {
		c.silentTicks, c.hasUnansweredFrame = 0, false
	}
	switch {
	case c.silentTicks >= connectionTimeoutTicks:
		c.closeLocked(newSilenceError(c.silentTicks))
	case c.isEstablished && (c.silentTicks == 1 || c.ticksSincePing >= keepaliveTicks || isMeasuring && c.canTimePingLocked(now)) && !c.writer.isFull():
		c.ticksSincePing = 0
		ping := frameHeader{kind: kindPing}
		if c.canTimePingLocked(now) {
			ping.callID = c.peer.beginRoundTripLocked(now)
		}
		c.writer.enqueue(allocateFrame(ping))
		c.writer.flushInBackground()
	}
	return true, hasReceived
}

func (c *clientConnection) hasOrdinaryCallLocked() bool {
	for _, call := range c.calls {
		if !call.isLongPoll {
			return true
		}
	}
	return false
}

func newSilenceError(silentTicks int) error {
	return fmt.Errorf("no bytes received for %v", time.Duration(silentTicks)*tickInterval)
}
