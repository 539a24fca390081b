package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxSealedFrameCount bounds the memory of a log whose disk is stalled to about that many segments.
	maxSealedFrameCount = 8
	// MaxRecordBytes keeps every offset within 32 bits.
	MaxRecordBytes = 1 << 30
)

// Config configures a Log.
type Config struct {
	FS vfs.FS
	// Directory must exist. Files that are not segments are ignored.
	Directory string
	// SegmentBytes is the size of a new segment, a multiple of 4 KiB. A large record extends it.
	SegmentBytes int
	// MaxSpareCount is the number of released segments that are kept for reuse indefinitely.
	MaxSpareCount int
	// OnSpareExpiry is called when Release would delete a further one. It must not block, and may follow Close.
	OnSpareExpiry func()
	Logger        *slog.Logger
	// OnSegmentFull is called when the records continue in the next segment. It must not block.
	OnSegmentFull func()
	// OnWrite, if not nil, precedes the write of each frame, whose Content is valid only during
	// the call. onSync is called once the frame is durable, before any SyncTo reports that.
	OnWrite func(frame PendingFrame) (onSync func())
}

// Log is safe for concurrent use once Recover has returned.
type Log struct {
	config   Config
	segments *segmentSet
	// end is the position after the last record, and changes under mutex.
	// Every record before durableEnd is durable.
	end        atomic.Uint64
	durableEnd atomic.Uint64

	// mutex is never held during I/O.
	mutex sync.Mutex
	// sealed holds the frames that await their write, in order. open follows them and receives records.
	sealed []frame
	open   frame
	// currentGroup is writing, or is about to. nextGroup waits for it. Each may be nil.
	currentGroup, nextGroup *syncGroup
	// err is the first failure. The kernel may have discarded the dirty pages, so a retry could succeed without the data.
	err error

	// active belongs to the writer of currentGroup.
	active openSegment
}

// Open lists the segments in config.Directory. Recover must precede Append.
func Open(config Config) (*Log, error) {
	segments, err := listSegments(config)
	if err != nil {
		return nil, err
	}
	return &Log{config: config, segments: segments}, nil
}

// GetEnd returns the position after the last record.
func (l *Log) GetEnd() Position {
	return Position(l.end.Load())
}

// Append adds the concatenation of parts as one record, and returns the position of its first byte.
// It waits for the disk only if maxSealedFrameCount frames do.
func (l *Log) Append(parts ...[]byte) (Position, error) {
	var length int
	for _, part := range parts {
		length += len(part)
	}
	if length > MaxRecordBytes {
		return 0, fmt.Errorf("log record of %d bytes exceeds the limit of %d", length, MaxRecordBytes)
	}
	l.mutex.Lock()
	for len(l.sealed) >= maxSealedFrameCount {
		oldestEnd := l.sealed[0].getEnd()
		l.mutex.Unlock()
		if err := l.SyncTo(oldestEnd); err != nil {
			return 0, err
		}
		l.mutex.Lock()
	}
	defer l.mutex.Unlock()
	l.open.reserve(recordHeaderBytes + length)
	l.open.content = binary.LittleEndian.AppendUint32(l.open.content, uint32(length))
	position := l.open.getEnd()
	for _, part := range parts {
		l.open.content = append(l.open.content, part...)
	}
	l.end.Store(uint64(l.open.getEnd()))
	if l.isSegmentFull(l.open.getEnd()) {
		l.sealFrame()
	}
	return position, nil
}

// isSegmentFull leaves room for the last record, which then rarely extends the file.
func (l *Log) isSegmentFull(end Position) bool {
	return end.getOffset() >= int64(l.config.SegmentBytes-l.config.SegmentBytes/16)
}

// sealFrame requires mutex.
func (l *Log) sealFrame() {
	l.sealed = append(l.sealed, l.open)
	next := l.open.position + Position(getStoredBytes(len(l.open.content)))
	if l.isSegmentFull(next) {
		next = GetSegmentStart(next.GetSegmentNumber() + 1)
		l.config.OnSegmentFull()
	}
	l.beginFrame(next)
}

func (l *Log) beginFrame(position Position) {
	l.open = frame{position: position, previousEnd: l.GetEnd(), content: make([]byte, frameHeaderBytes)}
}

func (l *Log) writeFrame(next frame) (err error) {
	if next.position.getOffset() == 0 {
		if err := l.active.close(); err != nil {
			return err
		}
		if l.active, err = l.segments.takePrepared(l.active); err != nil {
			return err
		}
	}
	l.active.frameCount++
	blocks := next.encode(l.active.salt)
	onSync := func() {}
	if l.config.OnWrite != nil {
		pending := PendingFrame{End: next.getEnd(), Salt: l.active.salt}
		if next.position.getOffset() != 0 {
			pending.Content = next.content
		}
		onSync = l.config.OnWrite(pending)
	}
	if err := writeDurably(l.active.file, blocks, next.position.getOffset()); err != nil {
		return fmt.Errorf("write log segment %s: %w", l.segments.getPath(l.active.segment), err)
	}
	onSync()
	return nil
}

// ReadAt fills content from position, which is within one record that has not
// been released. The caller verifies content.
func (l *Log) ReadAt(content []byte, position Position) error {
	if err := l.SyncTo(min(position+Position(len(content)), l.GetEnd())); err != nil {
		return err
	}
	return l.segments.readAt(content, position)
}

// Release lets the log reuse or delete the segments that end before position.
func (l *Log) Release(position Position) error {
	return l.segments.release(min(position, Position(l.durableEnd.Load())).GetSegmentNumber())
}

// RemoveSpares deletes the released segments that were kept for reuse.
func (l *Log) RemoveSpares() error {
	return l.segments.removeSpares()
}

// GetDiskBytes returns the approximate size of the files.
func (l *Log) GetDiskBytes() uint64 {
	return uint64(l.segments.countFiles() * l.config.SegmentBytes)
}

// Close syncs the records and closes the files. No other call may be concurrent or follow.
func (l *Log) Close() error {
	return errors.Join(l.SyncTo(l.GetEnd()), l.active.close(), l.segments.stopPreparing())
}
