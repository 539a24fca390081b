package delegation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// holderBytes limits the records of one holder, and so the size of a log and the duration of a revocation.
	holderBytes = wire.MaxHolderBytes
	// budgetTimeout is the time without any checkpoint after which a write stops waiting for memory, and takes the ordinary path.
	budgetTimeout = time.Second
)

// holder is the client's side of one delegation. It implements kvclient.Holder.
type holder struct {
	manager *Manager
	stream  *Stream
	grant   *wire.Delegation
	// lockSessionID is the session whose pin the delegation covers, or 0.
	lockSessionID uint64
	log           *logclient.Writer
	// budget holds the same bytes as this holder's part of Manager.budget.
	budget *semaphore.Weighted
	// wakeups has a value while the background task has something new to look at.
	wakeups chan struct{}

	mutex sync.Mutex
	// records holds the records after the last checkpoint. They are immutable.
	records       []*wire.LogRecord
	bufferedBytes int64
	// last is the last record that was sent, and durable the last that is known to be durable.
	// Until the first record, they describe the header at the grant.
	last, durable *wire.LogRecord
	// boundarySequence is the last record that completed a chunk.
	boundarySequence uint64
	lastWriteTime    time.Time
	// isEnding refuses further records. mustRevoke also keeps the holder from committing those that it has sent.
	isEnding, mustRevoke bool

	// The remaining fields are valid once ended is closed.
	ended        chan struct{}
	lastSequence uint64
	outcomeError error
}

// startHolder returns nil if the manager is closed. header is the result of the write that carried grant.
func startHolder(stream *Stream, grant *wire.Delegation, lockSessionID uint64, header *wire.Value) *holder {
	m := stream.manager
	if !m.tasks.BeginTask() {
		return nil
	}
	initial := summarizeHeader(header)
	h := &holder{
		manager: m, stream: stream, grant: grant, lockSessionID: lockSessionID, log: m.logClient.NewWriter(grant.Log),
		budget: semaphore.NewWeighted(holderBytes), wakeups: make(chan struct{}, 1), ended: make(chan struct{}),
		last: initial, durable: initial, lastWriteTime: time.Now(),
	}
	m.grantCount.Add(1)
	m.holderCount.Add(1)
	m.holders.Store(h, nil)
	m.kv.AddHolder(h)
	go func() {
		defer m.tasks.EndTask()
		h.run(m.lifetime)
	}()
	return h
}

func summarizeHeader(header *wire.Value) *wire.LogRecord {
	return &wire.LogRecord{Timestamp: header.Timestamp, MapLength: header.GetField(wire.ExtentFieldLength), CoveredBytes: header.GetField(wire.ExtentFieldCoveredBytes)}
}

// write returns the size of the file after request, or errNotApplied.
func (h *holder) write(ctx context.Context, request content.WriteRequest) (int64, error) {
	if !h.reserveMemory(ctx, request.Length+wire.LogRecordOverheadBytes) {
		return 0, errNotApplied
	}
	record := &wire.LogRecord{Offset: request.Offset, Data: make([]byte, request.Length)}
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
	return record.MapLength, nil
}

func getRecordBytes(record *wire.LogRecord) int64 {
	return int64(len(record.Data)) + wire.LogRecordOverheadBytes
}

func (h *holder) reserveMemory(ctx context.Context, byteCount int64) bool {
	if !h.acquireBudget(ctx, h.budget, byteCount) {
		return false
	}
	if !h.acquireBudget(ctx, h.manager.budget, byteCount) {
		h.budget.Release(byteCount)
		return false
	}
	h.manager.bufferedBytes.Add(byteCount)
	return true
}

// acquireBudget waits while checkpoints make progress. The ordinary path would only add to an overload.
func (h *holder) acquireBudget(ctx context.Context, budget *semaphore.Weighted, byteCount int64) bool {
	if budget.TryAcquire(byteCount) {
		return true
	}
	h.wakeUp()
	defer slowlog.BeginStep().End(ctx, "wait for a checkpoint")
	ctx, cancel := context.WithTimeout(ctx, h.manager.kv.GetTimeout())
	defer cancel()
	go func() {
		defer cancel()
		for {
			count := h.manager.checkpointCount.Load()
			if !clock.Sleep(ctx, budgetTimeout) || h.manager.checkpointCount.Load() == count {
				return
			}
		}
	}()
	return budget.Acquire(ctx, byteCount) == nil
}

func (h *holder) releaseMemory(byteCount int64) {
	h.manager.bufferedBytes.Add(-byteCount)
	h.manager.budget.Release(byteCount)
	h.budget.Release(byteCount)
}

// sendRecord completes record, which gives it its position in the order of the file's writes.
func (h *holder) sendRecord(record *wire.LogRecord, request content.WriteRequest) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if request.IsAppend {
		record.Offset = h.last.MapLength
	}
	length := int64(len(record.Data))
	if h.isEnding || content.ValidateSpan(record.Offset, length) != nil {
		return errNotApplied
	}
	record.Sequence, record.Timestamp = h.last.Sequence+1, h.manager.kv.NewTimestamp()
	record.MapLength, record.CoveredBytes = computeLengths(h.last, record)
	h.records, h.last, h.lastWriteTime = append(h.records, record), record, time.Now()
	h.bufferedBytes += getRecordBytes(record)
	h.log.Append(record)
	h.manager.recordCount.Add(1)

	if record.Offset+length >= content.GetNextBoundary(record.Offset, schema.ChunkSize) && h.bufferedBytes >= minCheckpointBytes {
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
func (h *holder) handleLogError(err error) {
	h.requestEnd(errors.Is(err, logclient.ErrLogFenced))
}

func (h *holder) requestEnd(mustRevoke bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isEnding, h.mustRevoke = true, h.mustRevoke || mustRevoke
	h.wakeUp()
}

func (h *holder) wakeUp() {
	select {
	case h.wakeups <- struct{}{}:
	default:
	}
}

func (h *holder) waitForEnd(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, h.manager.kv.GetTimeout())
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
	h.requestEnd(false)
	h.mutex.Lock()
	hasRecords := len(h.records) > 0
	h.mutex.Unlock()
	if hasRecords {
		ctx, cancel := context.WithTimeout(ctx, closeTimeout)
		defer cancel()
		_ = h.waitForEnd(ctx) // The return continues in the background.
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
	records, last, isDurable, isEnding := h.records, h.last, h.last.Sequence == h.durable.Sequence, h.isEnding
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
	h.requestEnd(false)
	return h.waitForEnd(ctx)
}
