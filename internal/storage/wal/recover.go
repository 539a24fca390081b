package wal

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt reports damage that an interrupted write cannot cause.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

func newCorruptionError(position Position, problem string) error {
	return fmt.Errorf("%w: the frame at offset %d of segment %08x %s", ErrCorrupt, position.getOffset(), position.GetSegmentNumber(), problem)
}

// Recover calls visit for each record from start on, in order, and then opens the
// log for Append. start is 0 or an earlier result of GetEnd that was durable. A record
// is durable when it is visited, and valid only during the call. visit may call ReadAt and SyncTo.
func (l *Log) Recover(start Position, visit func(position Position, record []byte) error) error {
	end, err := l.VisitRecords(start, visit)
	if err != nil {
		return err
	}
	nextNumber := uint64(1)
	if live := l.segments.live; len(live) > 0 {
		nextNumber = live[len(live)-1].number + 1
	}
	l.durableEnd.Store(uint64(end))
	l.end.Store(uint64(end))
	l.beginFrame(GetSegmentStart(nextNumber))
	l.segments.startPreparing(nextNumber, false)
	return nil
}

// VisitRecords is Recover without opening the log, so it needs no disk space. It returns the end of the last record.
func (l *Log) VisitRecords(start Position, visit func(position Position, record []byte) error) (end Position, err error) {
	visitFrame := func(decoded *frame) error {
		// A gap before start holds no record that is replayed.
		if decoded.previousEnd != end && max(decoded.previousEnd, end) > start {
			return newCorruptionError(decoded.position, "follows a missing frame")
		}
		end = decoded.getEnd()
		return decoded.visitRecords(func(position Position, record []byte) error {
			if position <= start {
				return nil
			}
			return visit(position, record)
		})
	}
	for _, listed := range l.segments.live {
		if listed.number < start.GetSegmentNumber() {
			continue
		}
		if err := l.scanSegment(listed, visitFrame); err != nil {
			return 0, err
		}
	}
	if end < start {
		return 0, newCorruptionError(start, "is missing")
	}
	return end, nil
}

// Repair corrects the frames of all segments from their parity, as Recover does only from its start on. It precedes Recover.
func (l *Log) Repair() (err error) {
	for _, listed := range l.segments.live {
		err = errors.Join(err, l.scanSegment(listed, func(*frame) error { return nil }))
	}
	return err
}

// readDurably syncs file, because a killed process may have left its last frame in the page cache.
func readDurably(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, errors.Join(err, file.SyncData())
}

// scanSegment visits the valid frames of source, wherever they are. A gap before one of
// them shows in its previousEnd. It rewrites each frame that it can correct.
func (l *Log) scanSegment(source segment, visit func(*frame) error) (err error) {
	file, err := l.config.FS.OpenReadWrite(l.segments.getPath(source), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	content, err := readDurably(file)
	if err != nil {
		return err
	}
	for offset, expectedOffset := 0, 0; offset < len(content); {
		position := GetSegmentStart(source.number) + Position(offset)
		decoded := decodeFrame(content[offset:], position, source.salt)
		if decoded == nil && offset == expectedOffset {
			if blocks := correctFrame(content[offset:], position, source.salt); blocks != nil {
				_, err := file.WriteAt(blocks, int64(offset))
				if err = errors.Join(err, file.SyncData()); err != nil {
					return err
				}
				l.config.Logger.Warn("restored a log frame from its parity", "path", l.segments.getPath(source), "offset", offset)
				decoded = decodeFrame(blocks, position, source.salt)
			}
		}
		if decoded == nil {
			offset += blockBytes
			continue
		}
		if err := visit(decoded); err != nil {
			return err
		}
		// A frame of disk format 1 has no parity, so the next one may start earlier.
		offset, expectedOffset = offset+alignToBlock(len(decoded.content)), offset+getStoredBytes(len(decoded.content))
	}
	return nil
}
