package rpc

// A read is a bulk call whose context derives from WithProgress.

import "time"

// recentWait is the longest of several recent waits. It counts for as long after its end as it has lasted.
type recentWait struct {
	duration time.Duration
	endTime  time.Time
}

func (r *recentWait) getDuration(now time.Time) time.Duration {
	if now.Sub(r.endTime) > r.duration {
		return 0
	}
	return r.duration
}

func (r *recentWait) recordWait(duration time.Duration, now time.Time) {
	if duration > r.getDuration(now) {
		*r = recentWait{duration: duration, endTime: now}
	}
}

func (p *peer) recordCallEndLocked(call outstandingCall) {
	if call.progress != nil {
		now := time.Now()
		p.lastRead.recordWait(now.Sub(call.startTime), now)
	}
}

// GetReadDelay estimates the duration of a new read from address, as that of its longest outstanding or recent one. It is 0 without any.
// If the read needs a new connection, it is at least the recent wait for handshakes.
func (c *Client) GetReadDelay(address string) time.Duration {
	value, exists := c.peers.Load(address)
	if !exists {
		return c.handshakeWaits.getDelay()
	}
	peer, now := value.(*peer), time.Now()
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	delay := peer.lastRead.getDuration(now)
	if !peer.isEstablishedLocked(firstDownloadSlot) {
		delay = max(delay, c.handshakeWaits.getDelay())
	}
	for _, connection := range peer.slots {
		if connection == nil {
			continue
		}
		for _, call := range connection.calls {
			if call.progress != nil {
				delay = max(delay, now.Sub(call.startTime))
			}
		}
	}
	return delay
}
