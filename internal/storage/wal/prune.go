package wal

import "slices"

// maxPrunedSegmentCount bounds the segments that one Prune reads.
const maxPrunedSegmentCount = 4

// Prune deletes the segments that earlier starts have left, and that Release keeps for the sake of an older one. Each start
// begins a new segment and prepares another, so starts that keep failing would otherwise fill the disk.
//
// It directly follows Recover with the same start, and no later Recover may begin before that. It deletes the segments without
// a frame, and those just before start of which isNeeded rejects every record. Only the chain of frames proves either, because
// PunchHoles and damage remove frames whose records may be in use.
func (l *Log) Prune(start Position, isNeeded func(record []byte) bool) error {
	unused := l.segments.listBetween(l.GetEnd().GetSegmentNumber(), l.open.position.GetSegmentNumber())
	current, isFound := l.segments.findLive(start.GetSegmentNumber())
	previousEnd, err := Position(0), error(nil)
	if isFound {
		previousEnd, _, err = l.readChain(current, isNeeded)
	}
	for count := 0; previousEnd != 0 && err == nil && count < maxPrunedSegmentCount; count++ {
		unused = append(unused, l.segments.listBetween(previousEnd.GetSegmentNumber(), current.number)...)
		if current, isFound = l.segments.findLive(previousEnd.GetSegmentNumber()); !isFound {
			break
		}
		var unneededEnd Position
		expectedEnd := previousEnd
		if previousEnd, unneededEnd, err = l.readChain(current, isNeeded); err != nil || unneededEnd != expectedEnd {
			break
		}
		unused = append(unused, current)
	}
	if err != nil {
		return err
	}
	l.segments.mutex.Lock()
	l.segments.live = slices.DeleteFunc(l.segments.live, func(listed segment) bool { return slices.Contains(unused, listed) })
	l.segments.mutex.Unlock()
	return l.segments.removeFiles(unused)
}

// readChain returns the end of the frame before source, or 0 if source lacks its first frame. unneededEnd
// is that of the consecutive frames from the first one on of which isNeeded rejects every record, or 0.
func (l *Log) readChain(source segment, isNeeded func(record []byte) bool) (previousEnd, unneededEnd Position, err error) {
	isUnneeded := false
	err = l.scanSegment(source, func(decoded *frame) error {
		if decoded.position.getOffset() == 0 {
			previousEnd, isUnneeded = decoded.previousEnd, true
		} else if decoded.previousEnd != unneededEnd {
			isUnneeded = false
		}
		err := decoded.visitRecords(func(_ Position, record []byte) error {
			isUnneeded = isUnneeded && !isNeeded(record)
			return nil
		})
		if isUnneeded {
			unneededEnd = decoded.getEnd()
		}
		return err
	})
	return previousEnd, unneededEnd, err
}

// listBetween returns the live segments whose numbers are above lowNumber and below highNumber.
func (s *segmentSet) listBetween(lowNumber, highNumber uint64) []segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.live), func(listed segment) bool { return listed.number <= lowNumber || listed.number >= highNumber })
}
