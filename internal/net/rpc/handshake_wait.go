package rpc

// A connection that waits in the handshakeQueue of its server is advancing, so neither it nor its calls time out.
// Such a wait also shows that many clients are connecting, so the client avoids the handshakes that it can do without.

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// queueNoticeLifetime allows for one missing notice, because a server with a queue is short of processor time.
const queueNoticeLifetime = 2 * queueNoticeInterval

// queueState is the part of a clientConnection that follows the notices. peer.mutex guards it.
type queueState struct {
	isQueued                        bool
	firstNoticeTime, lastNoticeTime time.Time
}

// isBetweenNotices reports whether the connection waits in the queue, and expects no byte yet.
func (s *queueState) isBetweenNotices(now time.Time) bool {
	return s.isQueued && now.Sub(s.lastNoticeTime) < queueNoticeLifetime
}

// handshakeWaits records the notices of all connections of a Client. Its mutex is a leaf.
type handshakeWaits struct {
	mutex   sync.Mutex
	longest recentWait
	// progressTime is that of the last notice that was not the first of its connection.
	progressTime time.Time
}

// recordNotice takes the time since the first notice of the connection.
func (w *handshakeWaits) recordNotice(waitDuration time.Duration, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.longest.recordWait(waitDuration+queueNoticeInterval, now)
	if waitDuration > 0 {
		w.progressTime = now
	}
}

// getDelay estimates the wait of a new connection. It is 0 without a recent notice.
func (w *handshakeWaits) getDelay() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.longest.getDuration(time.Now())
}

// GetHandshakeProgressTime returns when a long wait of any connection for its handshake last advanced, or the zero time.
func (c *Client) GetHandshakeProgressTime() time.Time {
	c.handshakeWaits.mutex.Lock()
	defer c.handshakeWaits.mutex.Unlock()
	return c.handshakeWaits.progressTime
}

// skipQueueNotices receives the server's first bytes that are no notices into destination, and reports each change of the wait.
func (s *socket) skipQueueNotices(destination []byte) (int, error) {
	for {
		receivedBytes, err := s.receive(destination)
		if err != nil {
			return 0, err
		}
		noticeCount := 0
		for noticeCount < receivedBytes && destination[noticeCount] == queueNoticeByte {
			noticeCount++
		}
		if s.expectsQueueNotices = noticeCount == receivedBytes; s.onQueueState != nil {
			s.onQueueState(s.expectsQueueNotices)
		}
		if !s.expectsQueueNotices {
			return copy(destination, destination[noticeCount:receivedBytes]), nil
		}
	}
}

// recordQueueState follows a notice, or the server's answer.
func (c *clientConnection) recordQueueState(isQueued bool) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	if c.ctx.Err() != nil || !isQueued && !c.isQueued {
		return
	}
	now := time.Now()
	if !c.isQueued {
		c.firstNoticeTime = now
	}
	if c.isQueued, c.lastNoticeTime = isQueued, now; isQueued {
		c.peer.client.handshakeWaits.recordNotice(now.Sub(c.firstNoticeTime), now)
	}
	for callID, call := range c.calls {
		clock.RecordProgress(call.ctx)
		// Like one in any other queue, a read outlasts a suspicion. Its caller decides when to redirect it.
		call.isTransfer = call.isTransfer || call.progress != nil
		c.calls[callID] = call
	}
	c.peer.startMonitorLocked()
}
