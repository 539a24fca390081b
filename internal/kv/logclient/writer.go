package logclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// logQuorumTimeout is the time without an acknowledgement after which a waiting record tests whether the log has failed.
const logQuorumTimeout = time.Second

// retryBackoff starts low, because the usual failure is a node that is about to apply the key or to sync a record.
var retryBackoff = backoff.Exponential{Initial: 250 * time.Microsecond, Max: 50 * time.Millisecond}

// pendingRecord is a record in the form in which it is sent.
type pendingRecord struct {
	header *wire.LogRecord
	data   []byte
}

// sequenceSpan is an inclusive interval of records.
type sequenceSpan struct{ firstSequence, lastSequence uint64 }

// getSequenceSpan returns the zero value if request has no record.
func getSequenceSpan(request *wire.LogAppend) sequenceSpan {
	if len(request.Headers) == 0 {
		return sequenceSpan{}
	}
	return sequenceSpan{request.Headers[0].Sequence, request.Headers[len(request.Headers)-1].Sequence}
}

// Writer sends the records of one log to its nodes. It is safe for concurrent use.
type Writer struct {
	transport *logTransport
	log       *wire.LogDescriptor

	// transport.mutex guards the remaining fields.
	members []*logMember
	// records ends at lastSequence, and holds every record that a member may still need.
	records           []pendingRecord
	lastSequence      uint64
	truncatedSequence uint64
	// sentSequence is the last record that has been sent to any member.
	sentSequence uint64
	// borrowedSpans holds the records of each unfinished call.
	borrowedSpans []sequenceSpan
	// quorumSequence is the last record that a quorum has synced with all earlier ones.
	quorumSequence uint64
	// changed, if not nil, is closed when quorumSequence or err changes.
	changed chan struct{}
	// err is permanent. Nothing is sent once it is set.
	err error
	// isMoveWaiting reports that a change of the range's voters waits for the end of the log.
	isMoveWaiting bool
	// reviewedHealth is the result of the comparison with other ranges at reviewTime.
	reviewedHealth Health
	reviewTime     time.Time

	// pendingBytes is the sum of getPendingBytes over the records after quorumSequence.
	pendingBytes int
	// spare, if not nil, gets only keepalives, and overdueTimer then runs while a record is pending. See spare.go.
	spare           *logMember
	overdueTimer    *time.Timer
	needsAllMembers bool
	// progressTime is when a log with a spare last got a quorum, or its only pending record.
	progressTime time.Time
	// quorumTime is when the writer last ceased to have a pending record. mayCoalesce reports that
	// its last record may wait for those of other writers, and they for its next. See coalesce.go.
	quorumTime  time.Time
	mayCoalesce bool
	// keepaliveTimer is nil before StartKeepalives.
	keepaliveTimer *time.Timer
}

// logMember is the progress of one log on one node.
type logMember struct {
	writer *Writer
	node   *logNode
	// The records up to sentSequence are synced, in a call or truncated.
	syncedSequence, sentSequence uint64
	// failureCount is the number of retries since the last acknowledgement.
	failureCount int
	// A member is queued at its node, delayed until its retry, or neither. One that has refused gets no more records.
	isQueued, isDelayed, hasRefused bool
	// needsKeepalive reports that the member is in node.keepalives.
	needsKeepalive bool
	// hasRecentRecord reports an answered record in the current keepaliveInterval.
	hasRecentRecord bool
}

// NewWriter returns the only writer of log, which OpenLog has returned.
func (c *Client) NewWriter(log *wire.LogDescriptor) *Writer {
	w := &Writer{transport: c.transport, log: log, reviewTime: time.Now()}
	c.transport.mutex.Lock()
	defer c.transport.mutex.Unlock()
	for _, nodeID := range log.NodeIds {
		w.members = append(w.members, &logMember{writer: w, node: c.transport.getNodeLocked(nodeID)})
		c.transport.getNodeLocked(nodeID).activeCount++
	}
	c.transport.writersByGroup[log.Group] = append(c.transport.writersByGroup[log.Group], w)
	return w
}

// Append queues record, which has the next sequence and must not be modified. Wait sends it, so the caller may hold a mutex.
func (w *Writer) Append(record *wire.LogRecord) {
	header := &wire.LogRecord{
		Sequence: record.Sequence, Timestamp: record.Timestamp, Offset: record.Offset,
		MapLength: record.MapLength, CoveredBytes: record.CoveredBytes, Checksum: record.Checksum,
	}
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	if record.Sequence != w.lastSequence+1 {
		w.failLocked(fmt.Errorf("%w: record %d follows record %d", ErrLogUnavailable, record.Sequence, w.lastSequence))
	}
	if w.err == nil {
		w.observeAppendLocked(len(record.Data))
		w.records, w.lastSequence = append(w.records, pendingRecord{header, record.Data}), record.Sequence
		w.addPendingBytesLocked(getPendingBytes(record.Data))
		for _, member := range w.members {
			member.enqueueLocked()
		}
	}
}

func (w *Writer) sendQueued() {
	for _, member := range w.members {
		w.transport.sendQueued(member.node)
	}
}

// Wait sends the queued records, and returns nil once a quorum has synced those up to sequence. It
// fails with ErrLogFenced, ErrLogUnavailable or the error of ctx.
func (w *Writer) Wait(ctx context.Context, sequence uint64) error {
	w.sendQueued()
	var timer *time.Timer
	var endQueueWait func()
	for stallDuration := time.Duration(0); ; {
		changed, err := w.checkSequence(sequence, stallDuration)
		if changed == nil {
			return err
		}
		if timer == nil {
			timer = time.NewTimer(logQuorumTimeout)
			defer timer.Stop()
		} else {
			timer.Reset(logQuorumTimeout)
		}
		select {
		case <-changed:
			stallDuration = 0
		case <-timer.C:
			if stallDuration += logQuorumTimeout; endQueueWait == nil {
				// checkSequence ends this wait unless the queues of a quorum advance.
				endQueueWait = clock.BeginQueueWait(ctx, time.Now)
				defer endQueueWait()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkSequence returns the result of Wait, or a channel to wait for.
func (w *Writer) checkSequence(sequence uint64, stallDuration time.Duration) (<-chan struct{}, error) {
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	if sequence <= w.quorumSequence {
		return nil, nil
	}
	if stallDuration > 0 && !w.canReachQuorumLocked(stallDuration) {
		w.failLocked(fmt.Errorf("%w: record %d has had no quorum of the nodes %016x for %v", ErrLogUnavailable, w.quorumSequence+1, w.log.NodeIds, stallDuration))
	}
	if w.err == nil && w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.changed, w.err
}

// canReachQuorumLocked tells slow members from failed ones, after stallDuration without an acknowledgement of a quorum.
func (w *Writer) canReachQuorumLocked(stallDuration time.Duration) bool {
	usableCount := 0
	for _, member := range w.members {
		isStalled := stallDuration >= stalledNodeTimeout && member.failureCount > 0 ||
			member.node.callCount > 0 && time.Since(member.node.progressTime) >= stalledNodeTimeout
		if !member.hasRefused && !isStalled && w.transport.client.router.IsReachable(member.node.id) {
			usableCount++
		}
	}
	return usableCount >= wire.LogQuorum
}

// Truncate declares that a committed checkpoint covers the records up to sequence. The nodes learn it with the next record.
// The writer reads their data no more, except for the records up to borrowedSequence, which a call to a late node may yet copy.
func (w *Writer) Truncate(sequence uint64) (borrowedSequence uint64) {
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	w.truncatedSequence = max(w.truncatedSequence, min(sequence, w.lastSequence))
	w.advanceLocked()
	w.reviewSpareLocked()
	for _, borrowed := range w.borrowedSpans {
		if borrowed.firstSequence <= sequence {
			borrowedSequence = max(borrowedSequence, borrowed.lastSequence)
		}
	}
	return borrowedSequence
}

// Close sends nothing further, and fails the waits for unacknowledged records with ErrLogUnavailable.
func (w *Writer) Close() {
	w.transport.mutex.Lock()
	defer w.transport.mutex.Unlock()
	w.failLocked(fmt.Errorf("%w: its writer is closed", ErrLogUnavailable))
}

func (w *Writer) failLocked(err error) {
	if w.err != nil {
		return
	}
	w.err, w.records = err, nil
	w.wakeWaitersLocked()
	w.setSpareLocked(nil)
	w.addPendingBytesLocked(-w.pendingBytes)
	w.transport.removeWriterLocked(w)
	for _, member := range w.members {
		member.node.activeCount--
		member.node.logCount = max(member.node.logCount-1, 0)
	}
}

func (w *Writer) wakeWaitersLocked() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
}

func (w *Writer) countRefusals() (refusalCount int) {
	for _, member := range w.members {
		if member.hasRefused {
			refusalCount++
		}
	}
	return refusalCount
}

// listRecordsAfter returns the records above sequence that the writer still has.
func (w *Writer) listRecordsAfter(sequence uint64) []pendingRecord {
	return w.records[len(w.records)-int(min(w.lastSequence-sequence, uint64(len(w.records)))):]
}

// advanceLocked updates quorumSequence, and drops the records that no member needs.
func (w *Writer) advanceLocked() {
	sequences, unneededSequence := make([]uint64, 0, wire.LogNodeCount), w.lastSequence
	for _, member := range w.members {
		if sequences = append(sequences, member.syncedSequence); !member.hasRefused {
			unneededSequence = min(unneededSequence, member.syncedSequence)
		}
	}
	slices.Sort(sequences)
	// A truncated record is no longer sent, and its checkpoint has made it durable and visible.
	if sequence := max(sequences[len(sequences)-wire.LogQuorum], w.truncatedSequence); sequence > w.quorumSequence {
		byteCount := 0
		for _, record := range w.listRecordsAfter(w.quorumSequence) {
			if record.header.Sequence > sequence {
				break
			}
			byteCount += getPendingBytes(record.data)
		}
		w.addPendingBytesLocked(-byteCount)
		if w.quorumSequence = sequence; sequence == w.lastSequence {
			w.expectAppendLocked()
		}
		w.wakeWaitersLocked()
	}
	needed := w.listRecordsAfter(max(unneededSequence, w.truncatedSequence))
	clear(w.records[:len(w.records)-len(needed)])
	w.records = needed
}

func (m *logMember) listUnsentRecords() []pendingRecord {
	if m.isDelayed || m.hasRefused || m == m.writer.spare {
		return nil
	}
	return m.writer.listRecordsAfter(m.sentSequence)
}

func (m *logMember) enqueueLocked() {
	if !m.isQueued && len(m.listUnsentRecords()) > 0 {
		m.isQueued, m.node.queue = true, append(m.node.queue, m)
	}
}

// observeReplyLocked takes nil for a call that has failed.
func (m *logMember) observeReplyLocked(reply *wire.LogReply) {
	w := m.writer
	if w.err != nil {
		return
	}
	w.isMoveWaiting = w.isMoveWaiting || reply.GetIsReturnRequested()
	switch reply.GetStatus() {
	case wire.LogReply_OPEN:
		m.syncedSequence, m.failureCount = max(m.syncedSequence, min(reply.Tail.GetSequence(), w.lastSequence)), 0
		m.sentSequence = max(m.sentSequence, m.syncedSequence)
		w.advanceLocked()
	case wire.LogReply_FENCED, wire.LogReply_CLOSED:
		w.failLocked(fmt.Errorf("%w on node %016x", ErrLogFenced, m.node.id))
	case wire.LogReply_REFUSED:
		if m.hasRefused, m.node.faultTime = true, time.Now(); w.countRefusals() > wire.LogNodeCount-wire.LogQuorum {
			w.failLocked(fmt.Errorf("%w: %d of the nodes %016x are full or have restarted", ErrLogUnavailable, w.countRefusals(), w.log.NodeIds))
		}
	default:
		if !m.isDelayed {
			m.isDelayed = true
			time.AfterFunc(retryBackoff.GetDelay(m.failureCount), m.resendRecords)
			m.failureCount++
		}
	}
}

func (m *logMember) resendRecords() {
	t := m.writer.transport
	t.mutex.Lock()
	m.isDelayed, m.sentSequence = false, m.syncedSequence
	m.enqueueLocked()
	t.mutex.Unlock()
	t.sendQueued(m.node)
}
