package logclient

import (
	"time"
)

// keepaliveInterval is well below half of the time after which a node ends a log without appends.
const keepaliveInterval = time.Second

// StartKeepalives keeps the nodes from ending the log until the writer fails or is closed, however long its records are delayed.
func (w *Writer) StartKeepalives() {
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	w.keepaliveTimer = time.AfterFunc(keepaliveInterval, w.sendKeepalives)
}

// sendKeepalives sends an empty append to each member that has had no record since the last call.
func (w *Writer) sendKeepalives() {
	t := w.transport
	t.mutex.Lock()
	if w.err == nil && t.client.router.Lifetime.Err() == nil {
		for _, member := range w.members {
			member.needsKeepalive, member.hasRecentRecord = !member.hasRecentRecord && !member.hasRefused, false
			member.enqueueLocked()
		}
		w.keepaliveTimer.Reset(keepaliveInterval)
	}
	t.mutex.Unlock()
	w.sendQueued()
}

func (w *Writer) sendQueued() {
	for _, member := range w.members {
		w.transport.sendQueued(member.node)
	}
}
