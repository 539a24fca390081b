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
	// A holder checkpoints when a record reaches a multiple of its buffer limit divided by checkpointsPerBuffer, if it has
	// minCheckpointBytes, and in any case at half of that limit. With the highest limit, a checkpoint completes a chunk.
	checkpointsPerBuffer = wire.MaxHolderBytes / schema.ChunkSize
	minCheckpointBytes   = 256 << 10
	// minSlowLogAge limits the changes of a log for slowness, each of which stops the writes for one checkpoint.
	minSlowLogAge = 10 * time.Second
	// maxCheckpointRecordCount bounds the work of a checkpoint, and that of each read by the holder.
	maxCheckpointRecordCount = 8192
	// maxCheckpointInterval limits the time for which a record is only in its log.
	maxCheckpointInterval = 5 * time.Second
	// quotaCheckpointInterval replaces it while a project exists. A record counts only from its checkpoint, the
	// collection and the heartbeat take 2.5 s more, and a writer must stop within 5 s of its quota.
	quotaCheckpointInterval = 1500 * time.Millisecond
	// inspectionInterval is the period at which a holder tests its timeouts.
	inspectionInterval = 200 * time.Millisecond
	// minProfitableRecordCount records save more time than the grant and the return cost.
	minProfitableRecordCount = 4
)

// run checkpoints until the delegation has ended, and then frees the holder.
func (h *holder) run(ctx context.Context) {
	m := h.manager
	committer := &committer{store: m.store, delegation: h.grant}
	var nextLog *openLog
	commitContext, cancelCommits := h.cancelAfterRevocation(ctx)
	err := h.runCheckpoints(commitContext, committer)
	if err == nil {
		nextLog, err = h.commitLastRecords(commitContext, committer)
	}
	cancelCommits()
	switch h.lastSequence = committer.sequence; {
	case err != nil:
		h.requestEnd(endByRevocation)
		h.lastSequence, h.outcomeError = h.forceRevocation(ctx)
	case nextLog != nil:
		m.counters.logChanges.Add(1)
	default:
		m.counters.returns.Add(1)
	}
	h.log.Close()
	if h.outcomeError == nil {
		m.closeLog(&openLog{h.grant.Log, h.log})
	}
	h.dropRecords(math.MaxUint64, math.MaxUint64)
	if nextLog != nil {
		h.successor = h.stream.replaceHolder(nextLog, h.lockSessionID, committer.result)
	}
	m.holders.Delete(h.sequence)
	if m.holderCount.Add(-1) == 0 {
		m.recordPool.evictAll()
	}
	m.kv.RemoveHolder(h)
	if nextLog == nil {
		// A revocation may come from a snapshot. After one for a conflict, the leader's refusals make the stream back off.
		h.stream.removeHolder(!committer.lacksSpace && h.lastSequence >= minProfitableRecordCount)
	}
	close(h.ended)
}

// commitLastRecords returns the delegation. nextLog is nil, or has the delegation that the same commit was granted.
func (h *holder) commitLastRecords(ctx context.Context, committer *committer) (nextLog *openLog, err error) {
	m := h.manager
	if h.getEnding() == endByLogChange {
		nextLog = m.openLog(h.grant.GetGroup(), h.stream.lastWriteLength.Load())
	}
	records, ending := h.selectRecords(true)
	if nextLog != nil && (ending != endByLogChange || committer.lacksSpace) {
		m.closeLog(nextLog)
		nextLog = nil
	}
	switch {
	case ending == endByRevocation:
		return nil, logclient.ErrLogFenced
	case nextLog == nil:
		return nil, committer.commitRecords(ctx, records, true)
	}
	committer.successor = buildGrant(nextLog.descriptor, h.lockSessionID)
	if err := committer.commitRecords(ctx, records, true); err != nil {
		m.abandonLog(nextLog)
		return nil, err
	}
	if !m.checkGrant(nextLog, committer.result) {
		return nil, nil
	}
	return nextLog, nil
}

func (m *Manager) getCheckpointInterval() time.Duration {
	if m.hasProjects != nil && m.hasProjects() {
		return quotaCheckpointInterval
	}
	return maxCheckpointInterval
}

// runCheckpoints returns nil once the holder refuses further records.
func (h *holder) runCheckpoints(ctx context.Context, committer *committer) error {
	ticker := time.NewTicker(inspectionInterval)
	defer ticker.Stop()
	for checkpointTime := time.Now(); ; {
		records, ending := h.selectRecords(time.Since(checkpointTime) >= h.manager.getCheckpointInterval())
		isDue := len(records) > 0
		switch health := h.log.GetHealth(); {
		case ending != notEnding:
			return nil
		case health == logclient.Impaired, health == logclient.Slow && isDue && time.Since(h.startTime) >= minSlowLogAge:
			h.requestEnd(endByLogChange)
			return nil
		case isDue:
			if err := h.checkpointRecords(ctx, committer, records); err != nil {
				return err
			}
			checkpointTime = time.Now()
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

// selectRecords returns the records of the next checkpoint, if one is due. Unless ending is notEnding, no record can follow them.
func (h *holder) selectRecords(isOverdue bool) (records []*wire.LogRecord, ending endMode) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.ending == notEnding && h.activeWriteCount == 0 && time.Since(h.lastWriteTime) >= idleTimeout {
		h.ending = endByReturn
		h.stopAccepting()
	}
	if h.ending != notEnding || isOverdue {
		return h.records, h.ending
	}
	return h.records[:h.countDueRecords()], notEnding
}

// countDueRecords returns how many records their bytes make due for a checkpoint. It needs the mutex.
func (h *holder) countDueRecords() int {
	totalBytes := h.manager.bufferedBytes.Load()
	isWriteBlocked := h.blockedCount.Load() > 0 && h.bufferedBytes+maxRecordLength+wire.LogRecordOverheadBytes > h.bufferLimit
	switch {
	case len(h.records) > 0 && h.boundarySequence >= h.records[0].Sequence:
		return int(h.boundarySequence-h.records[0].Sequence) + 1
	case h.bufferedBytes >= h.bufferLimit/2, isWriteBlocked, len(h.records) >= maxCheckpointRecordCount,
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
	h.manager.counters.checkpoints.Add(1)
	h.manager.checkpointTime.Store(new(time.Now()))
	borrowedSequence := h.log.Truncate(committer.sequence)
	// Only the ordinary path refuses a write for lack of space, or delays it for a compaction.
	// This precedes the release of the budget, which the withheld space covers only once.
	if committer.lacksSpace || !committer.result.Outcome.IsDelegated || content.HasBacklog(committer.result.Header) {
		h.requestEnd(endByReturn)
	}
	h.raiseBufferLimit(committer.result.Outcome.BufferBytes)
	h.dropRecords(committer.sequence, borrowedSequence)
	h.correctCoveredBytes(committer.result.Header)
	return nil
}

// dropRecords frees the records up to sequence. The log may still read those up to borrowedSequence.
func (h *holder) dropRecords(sequence, borrowedSequence uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var count int
	var byteCount int64
	for ; count < len(h.records) && h.records[count].Sequence <= sequence; count++ {
		record := h.records[count]
		if byteCount += getRecordBytes(record); record.Sequence > max(borrowedSequence, h.sharedSequence) {
			h.manager.recordPool.recycleData(record.Data)
		}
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
	m.counters.revocations.Add(1)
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
