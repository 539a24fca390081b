package rpc

// A read is a bulk call whose context derives from WithProgress.

import "time"

// endedRead is the longest recent read of a peer. It counts for as long after its end as it has lasted.
type endedRead struct {
	duration time.Duration
	endTime  time.Time
}

func (r endedRead) getDuration(now time.Time) time.Duration {
	if now.Sub(r.endTime) > r.duration {
		return 0
	}
	return r.duration
}

func (p *peer) recordCallEndLocked(call outstandingCall) {
	if call.progress == nil {
		return
	}
	if now := time.Now(); now.Sub(call.startTime) > p.lastRead.getDuration(now) {
		p.lastRead = endedRead{duration: now.Sub(call.startTime), endTime: now}
	}
}

// GetReadDelay estimates the duration of a new read from address, as that of its longest outstanding or recent one. It is 0 without any.
func (c *Client) GetReadDelay(address string) time.Duration {
	value, exists := c.peers.Load(address)
	if !exists {
		return 0
	}
	peer, now := value.(*peer), time.Now()
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	delay := peer.lastRead.getDuration(now)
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
