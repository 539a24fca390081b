package engine

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/storage/wal"
)

const (
	segmentsPerMemTable = 4
	// maxReleasableSegmentCount segments that wait only for a flush cause one. It bounds the time of a recovery.
	maxReleasableSegmentCount = 3 * segmentsPerMemTable
	// retainedSegmentCount is the age at which attachments become rows.
	retainedSegmentCount = 12 * segmentsPerMemTable

	noAttachment = math.MaxUint64

	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

var checkpointKey = []byte{byte(TableEngine), 'c'}

// checkpoint is a row that is not logged. Once it is flushed, so are all batches
// before replayStart, and no row or later batch uses an attachment before firstAttachment.
type checkpoint struct {
	replayStart, firstAttachment wal.Position
}

func (c checkpoint) getLogStart() wal.Position {
	return min(c.replayStart, c.firstAttachment)
}

func (e *Engine) readFlushedCheckpoint() (checkpoint, error) {
	flushed := checkpoint{firstAttachment: noAttachment}
	err := e.readFlushedPositions(checkpointKey, &flushed.replayStart, &flushed.firstAttachment)
	return flushed, err
}

// checkpointer bounds the write-ahead log.
type checkpointer struct {
	engine *Engine
	// last is the newest checkpoint.
	last checkpoint
	// forcedSegment is the start of the log at the last flush that the checkpointer caused.
	forcedSegment uint64
}

// releaseSegments runs after each segment, each flush and each advance of the first attachment.
func (c *checkpointer) releaseSegments() error {
	e := c.engine
	if e.GetLogEnd().GetSegmentNumber() != c.last.replayStart.GetSegmentNumber() || wal.Position(e.firstAttachment.Load()) != c.last.firstAttachment {
		if err := c.writeCheckpoint(); err != nil {
			return err
		}
	}
	flushed, err := e.readFlushedCheckpoint()
	if err != nil {
		return err
	}
	if start := c.last.getLogStart().GetSegmentNumber(); start >= max(flushed.getLogStart().GetSegmentNumber(), c.forcedSegment)+maxReleasableSegmentCount {
		c.forcedSegment = start
		if _, err := e.db.AsyncFlush(); err != nil {
			return err
		}
	}
	return e.log.Release(flushed.getLogStart())
}

// writeCheckpoint holds every commit slot, so that no batch is between the log and Pebble.
func (c *checkpointer) writeCheckpoint() error {
	e := c.engine
	e.allSlotsMutex.Lock()
	defer e.allSlotsMutex.Unlock()
	for range commitSlotCount {
		held := <-e.commitSlots
		defer func() { e.commitSlots <- held }()
	}
	// An attachment that this misses is after replayStart.
	c.last.replayStart = e.GetLogEnd()
	c.last.firstAttachment = wal.Position(e.firstAttachment.Load())
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(c.last.replayStart)), uint64(c.last.firstAttachment))
	return e.db.Set(checkpointKey, value, pebble.NoSync)
}

// flushOrderFS syncs the write-ahead log before each flush. A table would
// otherwise keep rows whose attachments or whose position a crash loses.
type flushOrderFS struct {
	vfs.FS
	engine *Engine
}

func (f flushOrderFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	switch category {
	case flushCategory:
		// Only a flush releases log segments. Pebble repeats a failed one without a delay.
		if f.engine.flushLacksSpace.Load() && !f.engine.ballast.releaseBallast() {
			time.Sleep(spaceRetryInterval)
		}
		if err := f.engine.Sync(); err != nil {
			return nil, err
		}
	case compactionCategory:
		if err := f.engine.admitCompactionOutput(); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(name, category)
}

func (f flushOrderFS) Unwrap() vfs.FS {
	return f.FS
}
