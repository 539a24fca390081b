package replication

import (
	"fmt"
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/truncation"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	retentionInterval = 100 * time.Millisecond
	// idleRetentionInterval applies while the write-ahead log stays in one segment.
	idleRetentionInterval = 5 * time.Second
	// rowSpaceFactor counts an entry in the write-ahead log, a table, its parity, and their compaction.
	rowSpaceFactor = 5
)

// runRetention tells the engine which part of its write-ahead log still holds entries.
func (h *Host) runRetention() {
	var lastEnd, released wal.Position
	var lastTime time.Duration
	for clock.Sleep(h.ctx, retentionInterval) {
		end, now := h.config.Engine.GetLogEnd(), h.readClock()
		if segment := end.GetSegmentNumber(); segment == released.GetSegmentNumber() && released >= h.config.Engine.GetDamageEnd() ||
			segment == lastEnd.GetSegmentNumber() && now < lastTime+idleRetentionInterval {
			continue
		}
		// An entry that is appended from now on is attached after end.
		lastEnd, lastTime, released = end, now, end
		for _, r := range h.replicas.listAll() {
			oldest, err := r.detachOldEntries()
			if err != nil {
				h.stop(fmt.Errorf("range %x: %w", r.rangeID, err))
				return
			}
			released = min(released, oldest)
		}
		if h.config.MoveOldRecords != nil {
			oldest, err := h.config.MoveOldRecords(h.ctx, released)
			if err != nil {
				h.stop(fmt.Errorf("move old records in the write-ahead log: %w", err))
				return
			}
			released = min(released, oldest)
		}
		if h.ctx.Err() == nil { // A replica that has shut down with the host keeps its log.
			h.config.Engine.ReleaseAttachments(released)
		}
	}
}

// detachOldEntries returns the position of the oldest attachment that the log keeps.
func (r *Replica) detachOldEntries() (oldest wal.Position, err error) {
	db := r.host.config.Engine
	for retentionStart := db.GetRetentionStart(); ; {
		var byteCount int
		r.mutex.Lock()
		// Without the space for rows, the entries stay attached. A long log is soon truncated, and only a short one may stay indefinitely.
		if logBytes := r.log.MeasureSuffix(r.log.GetTruncatedIndex()); logBytes > truncation.SmallSuffixBytes && db.GetSurplusBytes() < rowSpaceFactor*int64(logBytes) {
			retentionStart = 0
		}
		// An applied entry serves only a member that is behind, which a snapshot serves too. Its damage must not stop the node.
		maxTruncatedIndex := r.applier.index
		if r.LacksRows() {
			maxTruncatedIndex = 0
		}
		if oldest = math.MaxUint64; !r.isShutDown {
			err = db.WriteBatch(engine.NoSync, func(batch *engine.Batch) (err error) {
				oldest, err = r.log.DetachEntries(batch, retentionStart, maxTruncatedIndex)
				byteCount = batch.Len()
				return err
			})
		}
		r.mutex.Unlock()
		// The log grows at the rate of the foreground, so this must keep up with it.
		if err != nil || db.Admit(r.host.ctx, engine.Foreground, byteCount) != nil || oldest >= retentionStart {
			return oldest, err
		}
	}
}
