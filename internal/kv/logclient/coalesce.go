package logclient

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// A call costs both sides about as much as MaxShortRecordBytes of data. A busy client therefore coalesces the
// short records of its sequential writers: when replies have woken several of them, the first to append again waits
// for the others, and all share one call. Its reply wakes them together again. Waiting for the previous call
// instead would add a sync to each record. See journal/design/coalesced-records.md.
const (
	// MaxShortRecordBytes is the longest record that waits for others.
	MaxShortRecordBytes = 32 << 10
	// A record waits for at most the latency of its node divided by coalescingDivisor, and at most maxCoalescingDelay.
	coalescingDivisor  = 4
	maxCoalescingDelay = 4 * time.Millisecond
)

// callCoalescer delays the next call to one node. logTransport.mutex guards it.
type callCoalescer struct {
	// expectedWriters have got their quorum, and are about to append.
	expectedWriters []*Writer
	// deadline is zero unless the call is delayed. timer then runs.
	deadline time.Time
	timer    *time.Timer
}

func (n *logNode) getCoalescingDelay() time.Duration {
	return min(n.latency/coalescingDivisor, maxCoalescingDelay)
}

// observeAppendLocked precedes the append of a record of byteCount bytes, and sets w.mayCoalesce.
func (w *Writer) observeAppendLocked(byteCount int) {
	now := time.Now()
	var coalescingDelay time.Duration
	for _, member := range w.members {
		coalescer := &member.node.coalescer
		coalescer.expectedWriters = slices.DeleteFunc(coalescer.expectedWriters, func(expected *Writer) bool { return expected == w })
		coalescingDelay = max(coalescingDelay, member.node.getCoalescingDelay())
	}
	followsQuorum := w.pendingBytes == 0 && now.Sub(w.quorumTime) < coalescingDelay
	w.mayCoalesce = followsQuorum && byteCount <= MaxShortRecordBytes && w.transport.isBusyLocked(now)
}

// expectAppendLocked follows the quorum of the writer's last record.
func (w *Writer) expectAppendLocked() {
	w.quorumTime = time.Now()
	for _, member := range w.members {
		if w.mayCoalesce && member != w.spare {
			member.node.coalescer.expectedWriters = append(member.node.coalescer.expectedWriters, w)
		}
	}
}

// delayCallLocked reports whether the queue of node waits for further records. A timer then sends it at the latest.
func (t *logTransport) delayCallLocked(node *logNode, now time.Time) bool {
	coalescer, delay := &node.coalescer, node.getCoalescingDelay()
	coalescer.expectedWriters = slices.DeleteFunc(coalescer.expectedWriters, func(expected *Writer) bool { return now.Sub(expected.quorumTime) >= delay })
	isExpired := !coalescer.deadline.IsZero() && !now.Before(coalescer.deadline)
	if isExpired || len(coalescer.expectedWriters) == 0 || slices.ContainsFunc(node.queue, func(member *logMember) bool { return !member.writer.mayCoalesce }) {
		if !coalescer.deadline.IsZero() {
			coalescer.deadline = time.Time{}
			coalescer.timer.Stop()
		}
		return false
	}
	if coalescer.deadline.IsZero() {
		coalescer.deadline = now.Add(delay)
		clock.ResetTimer(&coalescer.timer, delay, func() { t.sendQueued(node) })
	}
	return true
}
