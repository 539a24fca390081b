package rpc

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A round trip is slow from minSlowRoundTrip on, and counts as at most maxOverloadDelay.
	minSlowRoundTrip = 200 * time.Millisecond
	maxOverloadDelay = 4 * time.Second
	// The delay of a peer is one that minSlowCount of its last maxSlowCount slow round trips have reached.
	// One pause or partition causes only one of them, however long it lasts.
	minSlowCount = 4
	maxSlowCount = 12
	// A fast round trip at least overloadEndDelay after the last slow one ends the delay of a peer.
	overloadEndDelay = time.Second
	// A peer does not count once it has sent no byte for delayLifetime.
	delayLifetime = 10 * time.Second
)

// GetOverloadDelay returns a round-trip time that most of the answering peers reach
// repeatedly, or 0 if that is short. A timeout that detects a failure grows by a multiple of it.
func (c *Client) GetOverloadDelay() time.Duration {
	delay, _ := c.delays.getMajorityDelays(time.Now())
	return delay
}

// EstimateOverloadDelay is GetOverloadDelay one round trip earlier, in time for the
// election that follows a reconnection. It must not delay the detection of a failure.
func (c *Client) EstimateOverloadDelay() time.Duration {
	_, estimatedDelay := c.delays.getMajorityDelays(time.Now())
	return estimatedDelay
}

// delayTable holds the slow round trips of a Client by address. It is safe for concurrent use.
type delayTable struct {
	mutex sync.Mutex
	peers map[string]*peerDelays
	// majorityDelay and estimatedDelay were computed at updateTime.
	majorityDelay, estimatedDelay time.Duration
	updateTime                    time.Time
}

type peerDelays struct {
	// slowRoundTrips has one element for those that overlap. The last one ended at slowTime.
	slowRoundTrips        []time.Duration
	slowTime, receiveTime time.Time
}

func (t *delayTable) recordReceiptLocked(address string, now time.Time) *peerDelays {
	if t.peers[address] == nil {
		t.peers[address] = &peerDelays{}
	}
	delays := t.peers[address]
	if now.Sub(delays.slowTime) >= delayLifetime {
		delays.slowRoundTrips = nil
	}
	delays.receiveTime = now
	return delays
}

// recordReceipt follows the arrival of bytes from address. It reports whether that peer has recently been slow.
func (t *delayTable) recordReceipt(address string, now time.Time) (isSlow bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.recordReceiptLocked(address, now).slowRoundTrips) > 0
}

func (t *delayTable) recordRoundTrip(address string, duration time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delays := t.recordReceiptLocked(address, now)
	switch lastIndex := len(delays.slowRoundTrips) - 1; {
	case lastIndex >= 0 && now.Sub(delays.slowTime) < duration:
		delays.slowRoundTrips[lastIndex] = max(delays.slowRoundTrips[lastIndex], min(duration, maxOverloadDelay))
	case duration >= minSlowRoundTrip:
		delays.slowRoundTrips = delays.slowRoundTrips[max(len(delays.slowRoundTrips)+1-maxSlowCount, 0):]
		delays.slowRoundTrips, delays.slowTime = append(delays.slowRoundTrips, min(duration, maxOverloadDelay)), now
	case now.Sub(delays.slowTime) >= overloadEndDelay:
		delays.slowRoundTrips = nil
	}
}

func (t *delayTable) getMajorityDelays(now time.Time) (delay, estimatedDelay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.updateTime) >= tickInterval {
		maps.DeleteFunc(t.peers, func(_ string, delays *peerDelays) bool { return now.Sub(delays.receiveTime) >= delayLifetime })
		t.majorityDelay, t.estimatedDelay, t.updateTime = t.computeDelayLocked(minSlowCount), t.computeDelayLocked(minSlowCount-1), now
	}
	return t.majorityDelay, t.estimatedDelay
}

func (t *delayTable) computeDelayLocked(slowCount int) time.Duration {
	var durations []time.Duration
	for _, delays := range t.peers {
		if duration := selectLongest(delays.slowRoundTrips, slowCount); duration > 0 {
			durations = append(durations, duration)
		}
	}
	return selectLongest(durations, len(t.peers)/2+1)
}

// selectLongest returns the longest duration that count elements of durations reach, or 0 if there are fewer.
func selectLongest(durations []time.Duration, count int) time.Duration {
	if len(durations) < count {
		return 0
	}
	return slices.Sorted(slices.Values(durations))[len(durations)-count]
}

// roundTripState is the part of a peer that measures one round trip at a time.
type roundTripState struct {
	// timedPingID is the call ID of the last timed ping, which its pong repeats.
	timedPingID uint64
	// roundTripStartTime is zero unless that pong or a probe is awaited.
	roundTripStartTime time.Time
	// isSlow makes each timed ping follow the previous one without a pause.
	isSlow bool
}

// canTimePingLocked is false for a bulk connection, whose pings wait behind its transfers.
func (c *clientConnection) canTimePingLocked(now time.Time) bool {
	// A server drops a pong if its queue is full.
	return c.slot < firstDownloadSlot && now.Sub(c.peer.roundTripStartTime) >= delayLifetime
}

// isMeasuringLocked reports whether the connection sends pings even without a call, so that extended timeouts end with their cause.
func (c *clientConnection) isMeasuringLocked(now time.Time) bool {
	p := c.peer
	hasSlowHandshake := p.roundTripTime >= minSlowRoundTrip && now.Sub(p.roundTripSampleTime) < roundTripSampleLifetime
	return c.slot < firstDownloadSlot && (p.isSlow || hasSlowHandshake) && now.Sub(p.lastUseTime) < idleTimeout
}

// beginRoundTripLocked returns the call ID of the ping.
func (p *peer) beginRoundTripLocked(now time.Time) uint64 {
	p.timedPingID++
	p.roundTripStartTime = now
	return p.timedPingID
}

func (p *peer) endRoundTripLocked(endTime time.Time) {
	if !p.roundTripStartTime.IsZero() {
		p.client.delays.recordRoundTrip(p.address, endTime.Sub(p.roundTripStartTime), endTime)
		p.roundTripStartTime = time.Time{}
	}
}

func (p *peer) observePong(callID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if callID != 0 && callID == p.timedPingID {
		if duration := time.Since(p.roundTripStartTime); !p.isSlow && duration < minSlowRoundTrip {
			p.roundTripTime = min(p.roundTripTime, duration)
		}
		p.endRoundTripLocked(time.Now())
	}
}

// observeHandshakeLocked records the last round trip of a handshake, and any outage that it ends.
func (p *peer) observeHandshakeLocked(roundTripTime time.Duration) {
	now := time.Now()
	if p.failure != nil {
		p.endRoundTripLocked(now.Add(-roundTripTime))
	}
	p.client.delays.recordRoundTrip(p.address, roundTripTime, now)
}
