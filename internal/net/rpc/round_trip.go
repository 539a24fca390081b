package rpc

import (
	"time"

	"github.com/nereidfs/nereid/internal/net/detector"
)

// GetDelay returns a round-trip time that the peer at address reaches repeatedly, or 0 if that peer is
// fast or unknown. It is the argument of detector.Timeout.Scale.
func (c *Client) GetDelay(address string) time.Duration {
	value, exists := c.peers.Load(address)
	if !exists {
		return 0
	}
	return value.(*peer).getDelay()
}

// GetPeakDelay is GetDelay for the whole of a recent overload (see detector.Detector.GetPeakDelay).
// hasFailed is false for a peer that is only suspected.
func (c *Client) GetPeakDelay(address string) (delay time.Duration, hasFailed bool) {
	value, exists := c.peers.Load(address)
	if !exists {
		return 0, false
	}
	peer := value.(*peer)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.wasUsed = true
	return peer.detector.GetPeakDelay(time.Now()), peer.hasFailedLocked()
}

// GetWaitDuration returns the time for which bytes from the peer at address have been expected, and none has arrived.
func (c *Client) GetWaitDuration(address string) time.Duration {
	value, exists := c.peers.Load(address)
	if !exists {
		return 0
	}
	peer := value.(*peer)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.detector.GetWaitDuration()
}

func (p *peer) getDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.detector.GetDelay()
}

// roundTripState is the part of a peer that times one ping at a time.
type roundTripState struct {
	// timedPingID is the call ID of the last timed ping, which its pong repeats.
	timedPingID uint64
	// timedPingTime is zero unless that pong is awaited.
	timedPingTime time.Time
	// timedPingSlot is the slot of the connection that has sent the ping.
	timedPingSlot int
}

func (c *clientConnection) sendPingLocked(now time.Time) {
	p, ping := c.peer, frameHeader{kind: kindPing}
	// A server drops a pong if its queue is full.
	awaitsPong := now.Sub(p.timedPingTime) < detector.FailureTimeout.Scale(p.detector.GetDelay())
	if waitsBehindTransfers := c.slot >= firstDownloadSlot; !waitsBehindTransfers && !awaitsPong {
		p.timedPingID++
		ping.callID, p.timedPingTime, p.timedPingSlot = p.timedPingID, now, c.slot
	}
	c.durationSincePing, c.hasUnansweredPing = 0, true
	c.writer.enqueue(allocateFrame(ping))
	c.writer.flushInBackground()
}

func (p *peer) observePong(callID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if callID == p.timedPingID && !p.timedPingTime.IsZero() {
		now := time.Now()
		p.detector.RecordRoundTrip(now.Sub(p.timedPingTime), now)
		p.timedPingTime = time.Time{}
	}
	p.endSuspicionLocked()
}
