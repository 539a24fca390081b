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
	var end Position
	visitFrame := func(decoded *frame) error {
		isFirst := end == 0 && start != 0 && decoded.position == GetSegmentStart(start.GetSegmentNumber())
		if decoded.previousEnd != end && !isFirst {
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
	nextNumber := uint64(1)
	for _, listed := range l.segments.live {
		nextNumber = listed.number + 1
		if listed.number < start.GetSegmentNumber() {
			continue
		}
		content, err := readDurably(l.config.FS, l.segments.getPath(listed))
		if err == nil {
			err = scanSegment(listed, content, visitFrame)
		}
		if err != nil {
			return err
		}
	}
	if end < start {
		return newCorruptionError(start, "is missing")
	}
	l.durableEnd.Store(uint64(end))
	l.end.Store(uint64(end))
	l.beginFrame(GetSegmentStart(nextNumber))
	l.segments.startPreparing(nextNumber)
	return nil
}

// readDurably syncs the file, because a killed process may have left its last frame in the page cache.
func readDurably(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, errors.Join(err, file.SyncData(), file.Close())
}

// scanSegment visits the valid frames in content, wherever they are. A gap
// before one of them shows in its previousEnd.
func scanSegment(source segment, content []byte, visit func(*frame) error) error {
	for offset := 0; offset < len(content); {
		decoded := decodeFrame(content[offset:], GetSegmentStart(source.number)+Position(offset), source.salt)
		if decoded == nil {
			offset += blockBytes
			continue
		}
		if err := visit(decoded); err != nil {
			return err
		}
		offset += alignToBlock(len(decoded.content))
	}
	return nil
}
