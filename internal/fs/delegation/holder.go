package delegation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// endMode is the way in which a delegation ends. A higher one replaces a lower one.
type endMode int

const (
	notEnding endMode = iota
	// endByLogChange returns the delegation, and asks for the next one in the same commit.
	endByLogChange
	endByReturn
	// endByRevocation keeps the holder from committing the records that it has sent.
	endByRevocation
)

// holder is the client's side of one delegation. It implements kvclient.Holder.
type holder struct {
	manager *Manager
	stream  *Stream
	grant   *wire.Delegation
	// sequence is the key in Manager.holders.
	sequence uint64
	// lockSessionID is the session whose pin the delegation covers, or 0.
	lockSessionID uint64
	log           *logclient.Writer
	// budget holds the same bytes as this holder's part of Manager.budget, and those above bufferLimit.
	budget *semaphore.Weighted
	// blockedCount is the number of writes that wait for budget.
	blockedCount atomic.Int32
	startTime    time.Time
	// progress is the progress of the requests of the background task.
	progress *clock.CallProgress
	// accepting ends when ending is set.
	accepting     context.Context
	stopAccepting context.CancelFunc
	// wakeups has a value while the background task has something new to look at.
	wakeups chan struct{}

	mutex sync.Mutex
	// records holds the records after the last checkpoint. They are immutable.
	records       []*wire.LogRecord
	bufferedBytes int64
	// sharedSequence is the last record that a reader has received. A reader may keep the data, so it is never recycled.
	sharedSequence uint64
	// bufferLimit is the most for which the replicas of the inode withhold space. It also limits the duration of a revocation.
	bufferLimit int64
	// last is the last record that was sent, and durable the last that is known to be durable.
	// Until the first record, they describe the header at the grant.
	last, durable *wire.LogRecord
	// boundarySequence is the last record that completed a chunk, or with a lower bufferLimit, an aligned part of one.
	boundarySequence uint64
	// activeWriteCount is the number of writes in progress. The last one ended at lastWriteTime.
	activeWriteCount int
	lastWriteTime    time.Time
	// Every ending but notEnding refuses further records.
	ending endMode

	// The remaining fields are valid once ended is closed.
	ended        chan struct{}
	lastSequence uint64
	outcomeError error
	// successor is nil, or continues the stream in another log.
	successor *holder
}

// startHolder returns nil if the manager is closed. result is the result of the commit that was granted the delegation of log.
func startHolder(stream *Stream, log *openLog, lockSessionID uint64, result *content.Result) *holder {
	m := stream.manager
	if !m.tasks.BeginTask() {
		log.writer.Close()
		return nil
	}
	initial := summarizeHeader(result.Header)
	ctx, progress := clock.WithCallProgress(m.lifetime)
	h := &holder{
		manager: m, stream: stream, grant: buildGrant(log.descriptor, lockSessionID), lockSessionID: lockSessionID, log: log.writer,
		budget: semaphore.NewWeighted(wire.MaxHolderBytes), wakeups: make(chan struct{}, 1), ended: make(chan struct{}),
		last: initial, durable: initial, startTime: time.Now(), lastWriteTime: time.Now(), progress: progress,
	}
	h.accepting, h.stopAccepting = context.WithCancel(m.lifetime)
	h.budget.TryAcquire(wire.MaxHolderBytes)
	h.raiseBufferLimit(result.Outcome.BufferBytes)
	m.holderCount.Add(1)
	h.sequence = m.lastSequence.Add(1)
	m.holders.Store(h.sequence, h)
	m.kv.AddHolder(h)
	go func() {
		defer m.tasks.EndTask()
		h.run(ctx)
	}()
	return h
}

func summarizeHeader(header *wire.Value) *wire.LogRecord {
	return &wire.LogRecord{Timestamp: header.Timestamp, MapLength: header.GetField(wire.ExtentFieldLength), CoveredBytes: header.GetField(wire.ExtentFieldCoveredBytes)}
}

// write returns the size of the file after request, or errNotApplied.
func (h *holder) write(ctx context.Context, request content.WriteRequest) (int64, error) {
	h.addActiveWrites(1)
	defer h.addActiveWrites(-1)
	if err := h.reserveMemory(ctx, request.Length+wire.LogRecordOverheadBytes); err != nil {
		return 0, err
	}
	record := &wire.LogRecord{Offset: request.Offset, Data: h.manager.recordPool.allocateData(int(request.Length))}
	err := content.ReadWithinBudget(h.manager.budget, request.Data, record.Data, 0, func() {})
	if err == nil {
		record.Checksum = wire.ComputeChecksum(record.Data)
		err = h.sendRecord(record, request)
	}
	if err != nil {
		h.releaseMemory(getRecordBytes(record))
		return 0, err
	}
	if err := h.waitForRecord(ctx, record); err != nil {
		return 0, err
	}
	// A checkpoint in progress must not delay the reaction to a move.
	if h.log.GetHealth() == logclient.Impaired {
		h.requestEnd(endByLogChange)
	}
	return record.MapLength, nil
}

func (h *holder) addActiveWrites(increase int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.activeWriteCount, h.lastWriteTime = h.activeWriteCount+increase, time.Now()
}

// sendRecord completes record, which gives it its position in the order of the file's writes.
func (h *holder) sendRecord(record *wire.LogRecord, request content.WriteRequest) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if request.IsAppend {
		record.Offset = h.last.MapLength
	}
	length := int64(len(record.Data))
	if h.ending != notEnding || content.ValidateSpan(record.Offset, length) != nil {
		return errNotApplied
	}
	record.Sequence, record.Timestamp = h.last.Sequence+1, h.manager.kv.NewTimestamp()
	record.MapLength, record.CoveredBytes = computeLengths(h.last, record)
	h.records, h.last = append(h.records, record), record
	h.bufferedBytes += getRecordBytes(record)
	h.log.Append(record)
	h.manager.counters.records.Add(1)

	if record.Offset+length >= content.GetNextBoundary(record.Offset, h.bufferLimit/checkpointsPerBuffer) && h.bufferedBytes >= minCheckpointBytes {
		h.boundarySequence = record.Sequence
	}
	if h.countDueRecords() > 0 {
		h.wakeUp()
	}
	return nil
}

// computeLengths returns the size and the allocated bytes after previous and record. The holder does
// not know where the holes of a sparse file are, so it assumes that a write within the size fills some.
func computeLengths(previous, record *wire.LogRecord) (mapLength, coveredBytes int64) {
	length := int64(len(record.Data))
	innerLength := min(max(previous.MapLength-record.Offset, 0), length)
	return max(previous.MapLength, record.Offset+length), min(previous.CoveredBytes+innerLength, previous.MapLength) + length - innerLength
}

// waitForRecord returns nil once record is durable, and errNotApplied if it never will be.
func (h *holder) waitForRecord(ctx context.Context, record *wire.LogRecord) error {
	step := slowlog.BeginStep()
	err := h.log.Wait(ctx, record.Sequence)
	step.End(ctx, "wait for the nodes of the log")
	if err != nil {
		if ctx.Err() == nil {
			h.handleLogError(err)
		}
		if err := h.waitForEnd(ctx); err != nil {
			return err
		} else if h.outcomeError != nil {
			return h.outcomeError
		} else if record.Sequence > h.lastSequence {
			return errNotApplied
		}
	}
	h.mutex.Lock()
	if record.Sequence > h.durable.Sequence {
		h.durable = record
	}
	h.mutex.Unlock()
	h.publishRecord(record)
	return nil
}

// publishRecord tells the client's own subscription, which is the only one.
func (h *holder) publishRecord(record *wire.LogRecord) {
	h.manager.kv.ObserveOwnChange(&wire.Change{Group: h.grant.GetGroup(), Key: h.grant.HeaderKey, Timestamp: record.Timestamp, Length: record.MapLength})
}

// handleLogError ends the delegation. A return needs no log, but it must not commit a record that the log has refused.
// If the log has never worked, the next one would probably fail too.
func (h *holder) handleLogError(err error) {
	switch {
	case errors.Is(err, logclient.ErrLogFenced):
		h.requestEnd(endByRevocation)
	case h.hasDurableRecord():
		h.requestEnd(endByLogChange)
	default:
		h.requestEnd(endByReturn)
	}
}

func (h *holder) hasDurableRecord() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.durable.Sequence > 0
}

func (h *holder) requestEnd(mode endMode) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ending = max(h.ending, mode)
	h.stopAccepting()
	h.wakeUp()
}

func (h *holder) getEnding() endMode {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.ending
}

// waitForSuccessor returns nil unless the delegation continues in another log.
func (h *holder) waitForSuccessor(ctx context.Context) (*holder, error) {
	if h.getEnding() != endByLogChange {
		return nil, nil
	}
	if err := h.waitForEnd(ctx); err != nil {
		return nil, err
	}
	return h.successor, nil
}

func (h *holder) wakeUp() {
	select {
	case h.wakeups <- struct{}{}:
	default:
	}
}

func (h *holder) waitForEnd(ctx context.Context) error {
	ctx, cancel := h.withProgressTimeout(ctx)
	defer cancel()
	defer slowlog.BeginStep().End(ctx, "wait for the end of the delegation")
	select {
	case <-h.ended:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("end the delegation of inode %#x: %w: %w", h.grant.GetGroup(), kvclient.ErrUnavailable, ctx.Err())
	}
}

// flush is Return for a caller that does not depend on it.
func (h *holder) flush(ctx context.Context) {
	h.requestEnd(endByReturn)
	h.mutex.Lock()
	hasRecords := len(h.records) > 0
	h.mutex.Unlock()
	if hasRecords {
		ctx, cancel := context.WithTimeout(ctx, closeTimeout)
		defer cancel()
		_ = h.Return(ctx) // The return continues in the background.
	}
}

// GetDelegation implements kvclient.Holder.
func (h *holder) GetDelegation() *wire.Delegation { return h.grant }

// GetVersion implements kvclient.Holder.
func (h *holder) GetVersion() wire.HeaderVersion {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return wire.HeaderVersion{Timestamp: h.durable.Timestamp, Length: h.durable.MapLength}
}

// WaitForRecords implements kvclient.Holder.
func (h *holder) WaitForRecords(ctx context.Context) (records []*wire.LogRecord, isHeld bool, err error) {
	h.mutex.Lock()
	records, last, isDurable, isEnding := h.records, h.last, h.last.Sequence == h.durable.Sequence, h.ending != notEnding
	h.sharedSequence = last.Sequence
	h.mutex.Unlock()
	if isEnding {
		return nil, false, h.waitForEnd(ctx)
	}
	if !isDurable {
		err = h.waitForRecord(ctx, last)
	}
	if errors.Is(err, errNotApplied) {
		return nil, false, nil
	}
	return records, true, err
}

// Return implements kvclient.Holder.
func (h *holder) Return(ctx context.Context) error {
	h.requestEnd(endByReturn)
	if err := h.waitForEnd(ctx); err != nil || h.successor == nil {
		return err
	}
	return h.successor.Return(ctx)
}
