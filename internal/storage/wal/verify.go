package wal

import (
	"errors"
	"io"
)

// FindLastGap reads the frames from the segment of start to the present end, and changes none. It returns the end of the last
// records after start that are in no valid frame, or 0. Besides damage, a gap can be the result of Release, Prune or PunchHoles.
// It calls pace before each segment, and stops if that returns an error.
func (l *Log) FindLastGap(start Position, pace func(segmentBytes int64) error) (gapEnd Position, _ error) {
	end := l.GetEnd()
	if err := l.SyncTo(end); err != nil { // Records that are only in memory would pass for a gap.
		return 0, err
	}
	validEnd := start
	for _, listed := range l.segments.listBetween(max(start.GetSegmentNumber(), 1)-1, end.GetSegmentNumber()+1) {
		if err := pace(int64(l.config.SegmentBytes)); err != nil {
			return 0, err
		}
		content, err := l.readSegment(listed)
		if err != nil {
			l.config.Logger.Debug("a log segment is unreadable", "path", l.segments.getPath(listed), "error", err)
		}
		for offset := 0; offset < len(content) && validEnd < end; {
			decoded := decodeFrame(content[offset:], GetSegmentStart(listed.number)+Position(offset), listed.salt)
			if decoded == nil {
				offset += blockBytes
				continue
			}
			if decoded.previousEnd > validEnd {
				gapEnd = decoded.previousEnd
			}
			validEnd, offset = max(validEnd, decoded.getEnd()), offset+alignToBlock(len(decoded.content))
		}
	}
	if validEnd < end {
		gapEnd = end
	}
	return gapEnd, nil
}

// readSegment returns the bytes before any error too. source can be released and reused meanwhile, which makes its frames invalid.
func (l *Log) readSegment(source segment) ([]byte, error) {
	file, err := l.config.FS.Open(l.segments.getPath(source))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
