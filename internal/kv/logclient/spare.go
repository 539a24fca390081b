package logclient

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// A quorum needs two copies of a record. The third shortens the wait on an idle network, and
// takes a third of a busy one. While the client is busy, each log therefore has a spare
// member, which gets records only once a quorum is overdue. See journal/design/write-delegations.md.
const (
	// The client is busy for busyPeriod after a record has found busyPendingBytes of others without a quorum.
	// One sequential writer thus always sends three copies, and a failed node does not delay it at all.
	busyPendingBytes = 192 << 10
	busyPeriod       = 200 * time.Millisecond
	// A quorum is overdue after overdueFactor times the latency of its slower node, and at least minOverdueDelay.
	overdueFactor   = 4
	minOverdueDelay = 20 * time.Millisecond
	// The catch-up of a spare adds a third copy of a whole checkpoint, and does not shorten a delay that all nodes share. So a
	// quorum also gets peakFactor times the recent peak latency of two nodes, or the spare's present one, up to maxOverdueDelay.
	peakFactor      = 2
	peakLifetime    = 2 * time.Second
	maxOverdueDelay = logQuorumTimeout / 4
)

// getPendingBytes returns what a record with data counts toward busyPendingBytes. A short one costs at least its call.
func getPendingBytes(data []byte) int {
	return max(len(data), MaxShortRecordBytes)
}

func (t *logTransport) isBusyLocked(now time.Time) bool {
	return now.Sub(t.busyTime) < busyPeriod
}

// addPendingBytesLocked accounts for records that have been appended or, if byteCount is negative, need no quorum any more.
func (w *Writer) addPendingBytesLocked(byteCount int) {
	t, wasIdle := w.transport, w.pendingBytes == 0
	w.pendingBytes += byteCount
	t.pendingBytes += byteCount
	if byteCount > 0 {
		now := time.Now()
		if t.pendingBytes-byteCount >= busyPendingBytes {
			t.busyTime = now
		}
		if w.spare == nil && !w.needsAllMembers && t.isBusyLocked(now) && w.countRefusals() == 0 {
			w.setSpareLocked(w.chooseSpareLocked(now))
			wasIdle = true
		}
	}
	if w.spare != nil && (wasIdle || byteCount < 0) {
		w.resetOverdueTimerLocked()
	}
}

func (w *Writer) chooseSpareLocked(now time.Time) *logMember {
	costliest := slices.MaxFunc(w.members, func(a, b *logMember) int { return cmp.Compare(a.getCost(now), b.getCost(now)) })
	if costliest.failureCount > 0 || costliest.node.getLatency(now) >= minSlowLogLatency {
		return costliest
	}
	return cmp.Or(w.findSharedSpareLocked(), costliest)
}

// getCost is highest for the member whose node is best spared.
func (m *logMember) getCost(now time.Time) time.Duration {
	if m.failureCount > 0 {
		return math.MaxInt64
	}
	return time.Duration(m.node.activeCount) * (m.node.getLatency(now) + time.Millisecond)
}

// setSpareLocked accepts nil. The former spare catches up from the last checkpoint.
func (w *Writer) setSpareLocked(spare *logMember) {
	former := w.spare
	if w.spare = spare; spare != nil {
		spare.node.activeCount--
	}
	if former != nil {
		former.node.activeCount++
		former.enqueueLocked()
	}
}

func (w *Writer) resetOverdueTimerLocked() {
	if w.pendingBytes == 0 {
		w.overdueTimer.Stop()
		return
	}
	w.progressTime = time.Now()
	clock.ResetTimer(&w.overdueTimer, minOverdueDelay, w.checkOverdueQuorum)
}

// checkOverdueQuorum ends the sparing until the next checkpoint if the quorum is overdue.
func (w *Writer) checkOverdueQuorum() {
	w.transport.mutex.Lock()
	if now := time.Now(); w.spare != nil && w.pendingBytes > 0 {
		if remaining := w.computeOverdueDelay(now) - now.Sub(w.progressTime); remaining > 0 {
			w.overdueTimer.Reset(remaining)
		} else {
			w.needsAllMembers = true
			w.setSpareLocked(nil)
		}
	}
	w.transport.mutex.Unlock()
	w.sendQueued()
}

func (w *Writer) computeOverdueDelay(now time.Time) time.Duration {
	delay := max(minOverdueDelay, peakFactor*w.spare.node.getLatency(now))
	peaks := make([]time.Duration, 0, wire.LogNodeCount)
	for _, member := range w.members {
		if peaks = append(peaks, member.node.getPeakLatency(now)); member != w.spare {
			delay = max(delay, overdueFactor*member.node.latency)
		}
	}
	slices.Sort(peaks)
	return min(max(delay, peakFactor*peaks[len(peaks)-wire.LogQuorum]), maxOverdueDelay)
}

func (n *logNode) getPeakLatency(now time.Time) time.Duration {
	if now.Sub(n.peakTime) >= peakLifetime {
		return 0
	}
	return n.peakLatency
}

// reviewSpareLocked follows a checkpoint, when a spare has the least to catch up.
func (w *Writer) reviewSpareLocked() {
	if w.needsAllMembers = false; !w.transport.isBusyLocked(time.Now()) {
		w.setSpareLocked(nil)
	}
}
