package wal

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nereidfs/nereid/internal/storage/directio"
)

// Span is a part of one record.
type Span struct {
	Start  Position
	Length int64
}

// PunchHoles frees the blocks of the segments before the segment of start, except those of kept, which it sorts.
// It precedes Recover, which must never begin before start. Only ReadAt of kept is valid there afterwards.
func (l *Log) PunchHoles(start Position, kept []Span) error {
	slices.SortFunc(kept, func(a, b Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, listed := range l.segments.live {
		if listed.number >= start.GetSegmentNumber() {
			break
		}
		var own []Span
		for ; len(kept) > 0 && kept[0].Start.GetSegmentNumber() <= listed.number; kept = kept[1:] {
			if kept[0].Start.GetSegmentNumber() == listed.number {
				own = append(own, kept[0])
			}
		}
		if err := l.punchSegment(listed, own); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) punchSegment(target segment, kept []Span) (err error) {
	file, err := l.config.FS.OpenReadWrite(l.segments.getPath(target), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var offset int64
	for _, span := range append(kept, Span{Start: Position(info.Size())}) {
		if end := span.Start.getOffset() / blockBytes * blockBytes; end > offset {
			if err := directio.PunchHole(file, offset, end-offset); err != nil {
				return err
			}
		}
		offset = max(offset, int64(alignToBlock(int(span.Start.getOffset()+span.Length))))
	}
	return file.Sync() // A journaling filesystem frees the blocks when it commits.
}
