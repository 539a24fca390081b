package delegation

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A holder checkpoints when a record completes a chunk, if it has minCheckpointBytes, and in any case at maxCheckpointBytes.
	minCheckpointBytes = 256 << 10
	maxCheckpointBytes = schema.ChunkSize * 3 / 2
	// maxCheckpointRecordCount bounds the work of a checkpoint, and that of each read by the holder.
	maxCheckpointRecordCount = 8192
	// maxCheckpointInterval is well below the time after which a leader revokes a delegation without checkpoints.
	maxCheckpointInterval = 5 * time.Second
	// inspectionInterval is the period at which a holder tests its timeouts.
	inspectionInterval = 200 * time.Millisecond
	// minProfitableRecordCount records save more time than the grant and the return cost.
	minProfitableRecordCount = 4
)

// run checkpoints until the delegation has ended, and then frees the holder.
func (h *holder) run(ctx context.Context) {
	m := h.manager
	committer := &committer{store: m.store, delegation: h.grant}
	isReturned := h.runCheckpoints(ctx, committer) == nil
	if h.lastSequence = committer.sequence; isReturned {
		m.returnCount.Add(1)
	} else {
		h.requestEnd(true)
		h.lastSequence, h.outcomeError = h.forceRevocation(ctx)
	}
	h.log.Close()
	if h.outcomeError == nil {
		m.closeLog(h.grant.Log)
	}
	h.dropRecords(math.MaxUint64)
	m.holders.Delete(h)
	m.holderCount.Add(-1)
	m.kv.RemoveHolder(h)
	h.stream.removeHolder(isReturned && !committer.lacksSpace && h.lastSequence >= minProfitableRecordCount)
	close(h.ended)
}

// runCheckpoints returns nil once it has returned the delegation.
func (h *holder) runCheckpoints(ctx context.Context, committer *committer) error {
	ticker := time.NewTicker(inspectionInterval)
	defer ticker.Stop()
	for checkpointTime := time.Now(); ; {
		if h.log.IsReturnRequested() {
			h.requestEnd(false)
		}
		records, isLast, mustRevoke := h.selectRecords(time.Since(checkpointTime) >= maxCheckpointInterval)
		switch {
		case mustRevoke:
			return logclient.ErrLogFenced
		case isLast:
			return committer.commitRecords(ctx, records, true)
		case len(records) > 0:
			checkpointTime = time.Now()
			if err := h.checkpointRecords(ctx, committer, records); err != nil {
				return err
			}
			continue
		}
		select {
		case <-h.wakeups:
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// selectRecords returns the records of the next checkpoint, if one is due. With isLast, no record can follow them.
func (h *holder) selectRecords(isOverdue bool) (records []*wire.LogRecord, isLast, mustRevoke bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isEnding = h.isEnding || time.Since(h.lastWriteTime) >= idleTimeout; h.isEnding || isOverdue {
		return h.records, h.isEnding, h.mustRevoke
	}
	return h.records[:h.countDueRecords()], false, false
}

// countDueRecords returns how many records their bytes make due for a checkpoint. It needs the mutex.
func (h *holder) countDueRecords() int {
	totalBytes := h.manager.bufferedBytes.Load()
	switch {
	case len(h.records) > 0 && h.boundarySequence >= h.records[0].Sequence:
		return int(h.boundarySequence-h.records[0].Sequence) + 1
	case h.bufferedBytes >= maxCheckpointBytes, len(h.records) >= maxCheckpointRecordCount,
		totalBytes >= pressureBytes && h.bufferedBytes*h.manager.holderCount.Load() >= pressureBytes:
		return len(h.records)
	default:
		return 0
	}
}

func (h *holder) checkpointRecords(ctx context.Context, committer *committer, records []*wire.LogRecord) error {
	if err := h.log.Wait(ctx, records[len(records)-1].Sequence); err != nil {
		h.handleLogError(err)
		return ctx.Err()
	}
	if err := committer.commitRecords(ctx, records, false); err != nil {
		return err
	}
	h.manager.checkpointCount.Add(1)
	h.log.Truncate(committer.sequence)
	// Only the ordinary path refuses a write for lack of space, or delays it for a compaction.
	// This precedes the release of the budget, which the withheld space covers only once.
	if committer.lacksSpace || !committer.mayContinue || content.HasBacklog(committer.header) {
		h.requestEnd(false)
	}
	h.dropRecords(committer.sequence)
	h.correctCoveredBytes(committer.header)
	return nil
}

// dropRecords frees the records up to sequence.
func (h *holder) dropRecords(sequence uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var count int
	var byteCount int64
	for ; count < len(h.records) && h.records[count].Sequence <= sequence; count++ {
		byteCount += getRecordBytes(h.records[count])
	}
	h.records = slices.Clone(h.records[count:]) // Readers may still use the old slice.
	h.bufferedBytes -= byteCount
	h.releaseMemory(byteCount)
}

// correctCoveredBytes bases the estimate of computeLengths on the header of the last checkpoint.
func (h *holder) correctCoveredBytes(header *wire.Value) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	summary := summarizeHeader(header)
	for _, record := range h.records {
		summary.MapLength, summary.CoveredBytes = computeLengths(summary, record)
	}
	summary.Sequence, summary.Timestamp = h.last.Sequence, h.last.Timestamp
	h.last = summary
}

// forceRevocation returns the last record that took effect, once the delegation has ended.
func (h *holder) forceRevocation(ctx context.Context) (uint64, error) {
	m, inode := h.manager, h.grant.GetGroup()
	outcome, err := m.kv.WaitUntilSettled(ctx, inode, h.grant.GetID())
	if err != nil {
		return 0, err
	}
	m.revocationCount.Add(1)
	if outcome.Status != wire.Outcome_COMMITTED {
		return 0, fmt.Errorf("%w: the outcome of the delegation of inode %#x is %v", kvclient.ErrUnavailable, inode, outcome.Status)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if outcome.LastSequence < h.durable.Sequence {
		m.logger.Error("acknowledged writes were lost with a majority of their log's nodes",
			"inode", inode, "last_sequence", outcome.LastSequence, "acknowledged_sequence", h.durable.Sequence)
	}
	return outcome.LastSequence, nil
}
