package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PendingFrame is a frame that the log is about to write.
type PendingFrame struct {
	End Position
	// Salt is the salt of the segment. No two frames have the same End and Salt.
	Salt uint32
	// Content is the argument of RestoreFrame. It is nil for the first frame of a segment, whose file a rollback may remove.
	Content []byte
}

// RestoreFrame durably writes a PendingFrame.Content to its segment, if it directly follows the
// last record. The records of content take effect at the next Recover, so the caller must close the log.
func (l *Log) RestoreFrame(content []byte) (isRestored bool, err error) {
	if len(content) < frameHeaderBytes {
		return false, nil
	}
	position := Position(binary.LittleEndian.Uint64(content[positionOffset:]))
	target, isFound := l.segments.findLive(position.GetSegmentNumber())
	decoded := decodeFrame(content, position, target.salt)
	if !isFound || decoded == nil || decoded.previousEnd != l.GetEnd() {
		return false, nil
	}
	decoded.content = slices.Grow(slices.Clone(decoded.content), getStoredBytes(len(content)))
	file, err := l.config.FS.OpenReadWrite(l.segments.getPath(target), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(writeDurably(file, decoded.encode(target.salt), position.getOffset()), file.Close())
	}
	if err != nil {
		return false, fmt.Errorf("restore a frame of log segment %s: %w", l.segments.getPath(target), err)
	}
	return true, nil
}

func writeDurably(file vfs.File, blocks []byte, offset int64) error {
	if _, err := file.WriteAt(blocks, offset); err != nil {
		return err
	}
	return file.SyncData()
}
