package content

import (
	"slices"
	"sync"
)

const (
	// maxReadaheadBytes limits how far one cursor or View prefetches.
	maxReadaheadBytes = 32 << 20
	// maxReadaheadRecordCount limits that for a strided scan, which needs a request for each record.
	maxReadaheadRecordCount = 64
	// maxCursorCount limits the scans that one descriptor can interleave.
	maxCursorCount = 32
	// wholeFileGrowth is the ratio of the readahead to the bytes read so far, for a scan from offset 0.
	wholeFileGrowth = 4
)

// span is the interval [offset, endOffset) of a file.
type span struct{ offset, endOffset int64 }

func (s span) getLength() int64 { return s.endOffset - s.offset }

type scanPattern int

const (
	patternUnknown scanPattern = iota
	patternForward
	patternBackward
	patternStrided
)

// cursor is one scan of a file. Its pattern predicts a sequence of bytes that begins with first. A position is an index in that sequence.
type cursor struct {
	pattern scanPattern
	first   span
	// stride is the distance from the offset of the read before first to the offset of first.
	stride int64
	// readPosition is the end of the farthest read, and plannedPosition that of the readahead.
	readPosition, plannedPosition int64
	// retryPosition is the readPosition from which a shortened plan is extended again.
	retryPosition int64
	// readBytes is below readPosition if the reads have skipped some bytes.
	readBytes int64
}

// readaheadPlanner finds the scans among the reads of one descriptor. It is safe for concurrent use.
//
// A scan never plans beyond twice the bytes that it has read, so random reads fetch at most twice what
// they return. The exception is a scan without gaps from offset 0, which usually reads the whole file.
type readaheadPlanner struct {
	mutex sync.Mutex
	// cursors ends with the most recently used one.
	cursors    []*cursor
	lastOffset int64
}

// readaheadPlan lists the spans to prefetch, in the order in which cursor will read them from startPosition.
type readaheadPlan struct {
	cursor        *cursor
	startPosition int64
	spans         []span
	isBackward    bool
}

// planReadahead records read, and returns what to prefetch, or nil.
func (p *readaheadPlanner) planReadahead(read span) *readaheadPlan {
	// A longer view prefetches within its own span.
	if read.offset < 0 || read.getLength() <= 0 || read.getLength() > maxReadaheadBytes || read.offset >= MaxFileSize {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &cursor{first: read, stride: read.offset - p.lastOffset, readPosition: read.getLength(), readBytes: read.getLength()}
	p.lastOffset = read.offset
	for _, candidate := range slices.Backward(p.cursors) {
		if candidate.acceptAdjacentRead(read) {
			p.markUsed(candidate)
			return candidate.planReadahead(read.getLength())
		}
	}
	// The first reads of interleaved scans can look like one strided scan, so each of its records also begins a cursor.
	defer p.markUsed(added)
	for _, candidate := range slices.Backward(p.cursors) {
		if !candidate.predictsRecord(read) {
			continue
		}
		if candidate.pattern == patternUnknown {
			candidate = new(*candidate)
		}
		added.stride = 0
		candidate.recordRead(patternStrided, candidate.readPosition, read.getLength())
		p.markUsed(candidate)
		return candidate.planReadahead(read.getLength())
	}
	return nil
}

// markUsed makes used the last of the cursors.
func (p *readaheadPlanner) markUsed(used *cursor) {
	if index := slices.Index(p.cursors, used); index >= 0 {
		p.cursors = slices.Delete(p.cursors, index, index+1)
	} else if len(p.cursors) == maxCursorCount {
		p.cursors = slices.Delete(p.cursors, 0, 1)
	}
	p.cursors = append(p.cursors, used)
}

// shortenPlan records that only the first prefetchedBytes of plan have been started, so that a later read plans the others again.
// Each plan can cost a round trip, so that read is halfway to the end of the started bytes.
func (p *readaheadPlanner) shortenPlan(plan *readaheadPlan, prefetchedBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	plan.cursor.plannedPosition = min(plan.cursor.plannedPosition, plan.startPosition+prefetchedBytes)
	plan.cursor.retryPosition = plan.cursor.readPosition + min((plan.cursor.plannedPosition-plan.cursor.readPosition)/2, PieceSize)
}

func (c *cursor) allowsPattern(pattern scanPattern) bool {
	return c.pattern == patternUnknown || c.pattern == pattern
}

// acceptAdjacentRead advances the cursor if read continues it forward or backward.
func (c *cursor) acceptAdjacentRead(read span) (isAccepted bool) {
	// The threads that share a scan read out of order, and some programs skip a few bytes.
	tolerance := max(c.plannedPosition-c.readPosition, 0)
	acceptAt := func(pattern scanPattern, position int64) bool {
		isNear := position > 0 && c.readPosition-tolerance <= position && position <= c.readPosition+tolerance
		if !isNear || !c.allowsPattern(pattern) {
			return false
		}
		c.recordRead(pattern, position, read.getLength())
		return true
	}
	return acceptAt(patternForward, read.offset-c.first.offset) || acceptAt(patternBackward, c.first.endOffset-read.endOffset)
}

// predictsRecord reports whether read is the next record of a strided scan.
func (c *cursor) predictsRecord(read span) bool {
	return c.allowsPattern(patternStrided) && c.stride != 0 && read == c.predictSpan(c.readPosition, c.readPosition+c.first.getLength(), patternStrided)
}

func (c *cursor) recordRead(pattern scanPattern, position, length int64) {
	c.pattern, c.readPosition = pattern, max(c.readPosition, position+length)
	c.readBytes = min(c.readBytes+length, c.readPosition)
}

// predictSpan returns the bytes at position in the sequence of pattern, up to endPosition at most. The result is empty outside the largest file.
func (c *cursor) predictSpan(position, endPosition int64, pattern scanPattern) (predicted span) {
	switch recordLength := c.first.getLength(); pattern {
	case patternBackward:
		predicted.endOffset = c.first.endOffset - position
		predicted.offset = max(c.first.endOffset-endPosition, (predicted.endOffset-1)/PieceSize*PieceSize)
	case patternStrided:
		recordOffset := c.first.offset + position/recordLength*c.stride
		predicted = span{recordOffset + position%recordLength, recordOffset + recordLength}
	default:
		predicted = span{c.first.offset + position, c.first.offset + endPosition}
	}
	if predicted.offset < 0 || predicted.offset >= MaxFileSize {
		return span{}
	}
	return predicted
}

// getTargetPosition returns where the readahead should end now.
func (c *cursor) getTargetPosition() int64 {
	if c.pattern == patternForward && c.first.offset == 0 && c.readBytes == c.readPosition {
		return GetNextBoundary(c.readPosition+min(c.readBytes, maxReadaheadBytes/wholeFileGrowth)*wholeFileGrowth-1, PieceSize)
	}
	position := min(2*c.readBytes, c.readPosition+maxReadaheadBytes)
	switch recordLength := c.first.getLength(); {
	case c.pattern == patternStrided:
		return min(position-position%recordLength, c.readPosition+maxReadaheadRecordCount*recordLength)
	case position-c.readPosition < 2*PieceSize:
		return position
	case c.pattern == patternBackward:
		return c.first.endOffset - GetNextBoundary(max(c.first.endOffset-position, 0)+PieceSize-1, PieceSize) + PieceSize
	default:
		return position - (c.first.offset+position)%PieceSize
	}
}

// planReadahead follows a read of readLength bytes, which the plan includes unless an earlier one has. It extends
// the readahead by a quarter or more at once, so that most small reads scan no extra extents, and the fetches are long.
func (c *cursor) planReadahead(readLength int64) *readaheadPlan {
	targetPosition := c.getTargetPosition()
	window := targetPosition - c.readPosition
	if window <= 0 || c.readPosition < c.retryPosition || targetPosition-c.plannedPosition < max(window/4, min(window/2, PieceSize), 1) {
		return nil
	}
	plan := &readaheadPlan{cursor: c, startPosition: max(c.plannedPosition, c.readPosition-readLength), isBackward: c.pattern == patternBackward}
	c.plannedPosition = targetPosition
	for position := plan.startPosition; position < targetPosition; {
		predicted := c.predictSpan(position, targetPosition, c.pattern)
		if predicted.getLength() <= 0 {
			break
		}
		plan.spans, position = append(plan.spans, predicted), position+predicted.getLength()
	}
	if len(plan.spans) == 0 {
		return nil
	}
	return plan
}
