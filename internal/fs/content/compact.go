package content

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A compaction reads one window and the start of the next, so that the syncs of
	// writers wait behind few payloads. It reads compactionPageBytes while the file has over compactionBacklogBytes inline.
	smallCompactionPageBytes = pieceSize + pieceSize/8
	compactionPageBytes      = 4 << 20
	compactionBacklogBytes   = 4 * compactionPageBytes
	// maxCompactionPageCount limits one compaction, so that a busy file yields its slot to others.
	maxCompactionPageCount = 64
	// A tail that stays inline is joined into one extent once it has more than maxTailCount.
	maxTailCount = 64
)

// compactionState carries one file's progress from a compaction to the next. Losing it costs only time.
type compactionState struct {
	// sources makes consecutive folds of a growing file join into one extent.
	sources sourceAllocator
	// cursor is the offset at which the next compaction looks for inline extents.
	cursor int64
	// lastUsed is guarded by maintainer.mutex.
	lastUsed time.Time
}

// compactInlineExtents moves the inline extents from state.cursor to the end of the file into intents.
func (s *Store) compactInlineExtents(ctx context.Context, inode uint64, state *compactionState) error {
	pageBytes := uint32(smallCompactionPageBytes)
	for range maxCompactionPageCount {
		results, err := s.kv.Read(ctx, buildExtentRead(inode, &wire.ExtentScan{Offset: state.cursor, EndOffset: MaxFileSize, ByteLimit: pageBytes}))
		if err != nil || !isAlive(results[0].Value) {
			return err
		}
		page := results[0]
		if page.Value.GetField(wire.ExtentFieldInlineBytes) > compactionBacklogBytes {
			pageBytes = compactionPageBytes
		}
		spans, tail := planCompaction(page.Extents)
		operations, err := s.buildCompactionEpilogue(ctx, inode, page, tail)
		if err != nil {
			return err
		}
		if err := s.rewriteSpans(ctx, inode, page, spans, &state.sources, operations...); err != nil {
			return err
		}
		if page.IsTruncated {
			state.cursor = tail.offset
			continue
		}
		state.cursor = tail.offset - tail.offset%pieceSize
		if countInlineBytes(page.Extents) < page.Value.GetField(wire.ExtentFieldInlineBytes) {
			state.cursor = 0
		}
		break
	}
	return nil
}

// planCompaction returns the spans to stage, and the possibly empty tail of extents
// that stays inline. The tail is the inline end of the last window. It waits
// for the writer to fill that window, unless it is large and nothing else is to compact.
func planCompaction(extents []*wire.Extent) (spans []span, tail span) {
	if len(extents) == 0 {
		return nil, span{}
	}
	endOffset := extents[len(extents)-1].GetEndOffset()
	tail = span{endOffset, endOffset}
	windowOffset := endOffset - endOffset%pieceSize
	for _, extent := range slices.Backward(extents) {
		if !isInline(extent) || extent.GetEndOffset() != tail.offset {
			break
		}
		tail.offset = max(extent.Offset, windowOffset)
	}
	body := slices.Clone(findOverlapping(extents, 0, tail.offset))
	if lastIndex := len(body) - 1; lastIndex >= 0 {
		body[lastIndex] = body[lastIndex].Slice(0, tail.offset)
	}
	spans = planRewrite(body, isInline)
	if len(spans) == 0 && tail.endOffset-tail.offset > compactionBytes {
		return []span{tail}, span{endOffset, endOffset}
	}
	return spans, tail
}

// buildCompactionEpilogue returns the operations that join a fragmented tail and,
// after the last page, unmark the header.
func (s *Store) buildCompactionEpilogue(ctx context.Context, inode uint64, page *wire.ReadResult, tail span) ([]*wire.Operation, error) {
	var operations []*wire.Operation
	if length := tail.endOffset - tail.offset; length <= compactionBytes && len(findOverlapping(page.Extents, tail.offset, tail.endOffset)) > maxTailCount {
		joined := &wire.Extent{Offset: tail.offset, Length: length, Data: make([]byte, length)}
		if err := s.readExtents(ctx, inode, page.Extents, joined.Data, tail.offset); err != nil {
			return nil, err
		}
		operations = append(operations, buildReplace(inode, joined, page))
	}
	if !page.IsTruncated {
		// The guards are the negation of those with which writers set the mark, and
		// the log orders both, so a header above a threshold is always marked.
		operations = append(operations, kvclient.Check(inode, schema.StatKey()).WithoutMark().
			WithGuards(kvclient.FieldAtMost(wire.ExtentFieldInlineBytes, compactionBytes), kvclient.FieldAtMost(wire.ExtentFieldInlineCount, compactionCount)))
	}
	return operations, nil
}

func isInline(extent *wire.Extent) bool {
	return extent.SourceId == 0
}

func countInlineBytes(extents []*wire.Extent) int64 {
	var inlineBytes int64
	for _, extent := range extents {
		if isInline(extent) {
			inlineBytes += extent.Length
		}
	}
	return inlineBytes
}
