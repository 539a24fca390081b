package logclient

import (
	"time"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// keepaliveInterval is well below half of the time after which a node ends a log without appends.
const keepaliveInterval = time.Second

// StartKeepalives keeps the nodes from ending the log until the writer fails or is closed, however long its records are delayed.
func (w *Writer) StartKeepalives() {
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	w.keepaliveTimer = time.AfterFunc(keepaliveInterval, w.queueKeepalives)
}

// GetFailure returns nil, or the error with which every further record fails. Keepalives detect a fence while no record is pending.
func (w *Writer) GetFailure() error {
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	return w.err
}

// queueKeepalives requests an empty append for each member that has answered no record since the last call.
func (w *Writer) queueKeepalives() {
	t := w.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w.err != nil || t.client.router.Lifetime.Err() != nil {
		return
	}
	for _, member := range w.members {
		node := member.node
		if !member.hasRecentRecord && !member.hasRefused && !member.needsKeepalive {
			member.needsKeepalive, node.keepalives = true, append(node.keepalives, member)
		}
		if member.hasRecentRecord = false; len(node.keepalives) > 0 && !node.hasKeepaliveCall {
			node.hasKeepaliveCall = true
			t.client.router.StartBackground(func() { t.sendKeepalives(node) })
		}
	}
	w.keepaliveTimer.Reset(keepaliveInterval)
}

// sendKeepalives empties node.keepalives. Its calls need no credit, and so overtake the records that wait for one.
func (t *logTransport) sendKeepalives(node *logNode) {
	router := t.client.router
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(node.keepalives) > 0 {
		members, request, response := node.keepalives, &wire.AppendLogsRequest{NodeId: node.id}, &wire.AppendLogsResponse{}
		node.keepalives = nil
		for _, member := range members {
			member.needsKeepalive = false
			request.Appends = append(request.Appends, &wire.LogAppend{Log: member.writer.log, TruncatedSequence: member.writer.truncatedSequence})
		}
		t.mutex.Unlock()
		address, isKnown := router.GetAddress(node.id)
		err := rpc.ErrNotSent
		if isKnown {
			_, err = router.RPC.Call(router.Lifetime, address, MethodAppendLogs, request, response, nil)
		}
		t.mutex.Lock()
		if err == nil && len(response.Replies) == len(members) {
			for index, member := range members {
				member.observeReplyLocked(response.Replies[index])
			}
		}
	}
	node.hasKeepaliveCall = false
}
