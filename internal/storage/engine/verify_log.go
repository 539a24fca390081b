package engine

import (
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	// maxLogFlushDuration lets a scrub continue on a disk that is too full for a flush.
	maxLogFlushDuration  = time.Minute
	logFlushPollInterval = 100 * time.Millisecond
)

// VerifyLog reads every frame of the log that a start or an attachment may need. The memtables still have the
// batches of a damaged frame, so it flushes them. For its attachments, see GetDamageEnd.
// It calls pace before each segment and while it waits, and stops if pace returns an error.
func (e *Engine) VerifyLog(pace func(segmentBytes int64) error) error {
	flushed, err := e.readFlushedCheckpoint()
	if err != nil {
		return err
	}
	gapEnd, err := e.log.FindLastGap(flushed.getLogStart(), pace)
	if err != nil {
		return err
	}
	// A later checkpoint covers the segments that were released during the scan.
	if flushed, err = e.readFlushedCheckpoint(); err != nil || gapEnd <= flushed.getLogStart() {
		return err
	}
	if gapEnd > flushed.replayStart { // An earlier gap can be a part of the log that a start has freed.
		e.config.Logger.Warn("the log is damaged: flushing its batches to tables", "directory", e.config.Directory, "end_position", fmt.Sprintf("%#x", gapEnd))
	}
	// The flush comes first, because the read of a damaged attachment restarts the engine.
	if err := e.flushLoggedBatches(pace); err != nil {
		return err
	}
	e.damageEnd.Store(uint64(gapEnd))
	return nil
}

// flushLoggedBatches returns once a start needs no earlier frame for its replay.
func (e *Engine) flushLoggedBatches(pace func(int64) error) error {
	// A start does need the frame that ends at the checkpoint, so an empty attachment makes that a new one.
	if _, err := e.appendRecord([]byte{attachmentTag}); err != nil {
		return err
	}
	if err := (&checkpointer{engine: e}).writeCheckpoint(); err != nil {
		return err
	}
	flushed, err := e.db.AsyncFlush()
	for deadline := time.Now().Add(maxLogFlushDuration); err == nil; err = pace(0) {
		select {
		case <-flushed:
			return nil
		case <-time.After(logFlushPollInterval):
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the flush of a damaged log has not ended within %v", maxLogFlushDuration)
		}
	}
	return err
}

// GetDamageEnd returns the position before which VerifyLog has found a gap. The owners of the
// attachments before it should read and replace them, because only they know which are in use.
func (e *Engine) GetDamageEnd() wal.Position { return wal.Position(e.damageEnd.Load()) }
