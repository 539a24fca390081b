package maintenance

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A compaction reads one window and the start of the next, so that the syncs of
	// writers wait behind few payloads. It reads compactionPageBytes while the file has over compactionBacklogBytes inline.
	smallCompactionPageBytes = content.PieceSize + content.PieceSize/8
	compactionPageBytes      = 4 << 20
	compactionBacklogBytes   = 4 * compactionPageBytes
	// maxCompactionPageCount limits one compaction, so that a busy file yields its slot to others.
	maxCompactionPageCount = 64
	// A tail that stays inline is joined into one extent once it has more than maxTailCount.
	maxTailCount = 64
	// compactionStateTimeout is how long the source and the cursor of an idle file are remembered.
	compactionStateTimeout = time.Minute
)

// compactionState carries one file's progress from a compaction to the next. Losing it costs only time.
type compactionState struct {
	// sources makes consecutive compactions of a growing file join into one extent.
	sources content.SourceAllocator
	// cursor is the offset at which the next compaction looks for inline extents.
	cursor int64
	// lastUsed is guarded by Collector.mutex.
	lastUsed time.Time
}

// getCompactionState also forgets the files that have been idle for compactionStateTimeout.
func (c *Collector) getCompactionState(inode uint64) *compactionState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.purgeTime) > compactionStateTimeout {
		c.purgeTime = time.Now()
		maps.DeleteFunc(c.compactionStates, func(_ uint64, state *compactionState) bool {
			return time.Since(state.lastUsed) > compactionStateTimeout
		})
	}
	if c.compactionStates[inode] == nil {
		c.compactionStates[inode] = &compactionState{}
	}
	c.compactionStates[inode].lastUsed = time.Now()
	return c.compactionStates[inode]
}

// CompactInlineExtents moves the inline extents of inode into intents, from where
// the last call stopped to the end of the file. Calls for one inode must not overlap.
func (c *Collector) CompactInlineExtents(ctx context.Context, inode uint64) error {
	state := c.getCompactionState(inode)
	pageBytes := uint32(smallCompactionPageBytes)
	for range maxCompactionPageCount {
		results, err := c.kv.Read(ctx, content.BuildExtentRead(inode, &wire.ExtentScan{Offset: state.cursor, EndOffset: content.MaxFileSize, ByteLimit: pageBytes, AcceptsCheckpoint: true}))
		if err != nil || !content.IsAlive(results[0].Value) {
			return err
		}
		page := results[0]
		if page.Value.GetField(wire.ExtentFieldInlineBytes) > compactionBacklogBytes {
			pageBytes = compactionPageBytes
		}
		spans, tail := planCompaction(page.Extents)
		operations, err := c.buildCompactionEpilogue(ctx, inode, page, tail)
		if err != nil {
			return err
		}
		if err := c.store.RewriteSpans(ctx, inode, page, spans, &state.sources, operations...); err != nil {
			return err
		}
		if page.IsTruncated {
			state.cursor = tail.Offset
			continue
		}
		state.cursor = tail.Offset - tail.Offset%content.PieceSize
		if countInlineBytes(page.Extents) < page.Value.GetField(wire.ExtentFieldInlineBytes) {
			state.cursor = 0
		}
		break
	}
	return nil
}

// planCompaction returns the spans to stage, and the possibly empty tail of extents
// that stays inline. The tail is the inline end of the last window. It waits
// for the writer to fill that window, unless it is large and the page has nothing else to stage.
func planCompaction(extents []*wire.Extent) (spans []content.Span, tail content.Span) {
	if len(extents) == 0 {
		return nil, content.Span{}
	}
	endOffset := extents[len(extents)-1].GetEndOffset()
	tail = content.Span{Offset: endOffset, EndOffset: endOffset}
	windowOffset := endOffset - endOffset%content.PieceSize
	for _, extent := range slices.Backward(extents) {
		if !extent.IsInline() || extent.GetEndOffset() != tail.Offset {
			break
		}
		tail.Offset = max(extent.Offset, windowOffset)
	}
	body := slices.Clone(content.FindOverlapping(extents, 0, tail.Offset))
	if lastIndex := len(body) - 1; lastIndex >= 0 {
		body[lastIndex] = body[lastIndex].Slice(0, tail.Offset)
	}
	spans = planRewrite(body, (*wire.Extent).IsInline)
	if len(spans) == 0 && tail.EndOffset-tail.Offset > content.CompactionBytes {
		return []content.Span{tail}, content.Span{Offset: endOffset, EndOffset: endOffset}
	}
	return spans, tail
}

// buildCompactionEpilogue returns the operations that join a fragmented tail and,
// after the last page, unmark the header.
func (c *Collector) buildCompactionEpilogue(ctx context.Context, inode uint64, page *wire.ReadResult, tail content.Span) ([]*wire.Operation, error) {
	var operations []*wire.Operation
	if length := tail.EndOffset - tail.Offset; length <= content.CompactionBytes && len(content.FindOverlapping(page.Extents, tail.Offset, tail.EndOffset)) > maxTailCount {
		joined := &wire.Extent{Offset: tail.Offset, Length: length, Data: make([]byte, length)}
		if err := c.store.ReadExtents(ctx, inode, page.Extents, joined.Data, tail.Offset); err != nil {
			return nil, err
		}
		operations = append(operations, content.BuildReplace(inode, joined, page))
	}
	if !page.IsTruncated {
		// The guards are the negation of the conditions with which writers set the mark, and
		// the log orders both, so a header above a threshold is always marked.
		operations = append(operations, kvclient.Check(inode, schema.StatKey()).WithoutMark().
			WithGuards(kvclient.FieldAtMost(wire.ExtentFieldInlineBytes, content.CompactionBytes), kvclient.FieldAtMost(wire.ExtentFieldInlineCount, content.CompactionCount)))
	}
	return operations, nil
}

func countInlineBytes(extents []*wire.Extent) int64 {
	var inlineBytes int64
	for _, extent := range extents {
		if extent.IsInline() {
			inlineBytes += extent.Length
		}
	}
	return inlineBytes
}
