package content

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxFragmentCount is the most extents that a rewrite leaves in a run. A run is
// a sequence of extents without a hole, within one aligned window of pieceSize file bytes.
const maxFragmentCount = 32

// span is the file interval [offset, endOffset).
type span struct {
	offset, endOffset int64
}

// planRewrite returns the sorted spans to copy into new intents: the selected
// extents, and every run that would otherwise exceed maxFragmentCount. No span
// includes a hole.
func planRewrite(extents []*wire.Extent, isSelected func(*wire.Extent) bool) []span {
	var spans []span
	for len(extents) > 0 {
		windowEndOffset := getNextBoundary(extents[0].Offset, pieceSize)
		count := 1
		for count < len(extents) && extents[count].Offset == extents[count-1].GetEndOffset() && extents[count].Offset < windowEndOffset {
			count++
		}
		run := extents[:count]
		extents = extents[count:]

		var runSpans []span
		keptCount := 0
		for _, extent := range run {
			if isSelected(extent) {
				runSpans = appendSpan(runSpans, span{extent.Offset, extent.GetEndOffset()})
			} else {
				keptCount++
			}
		}
		if keptCount+len(runSpans) > maxFragmentCount {
			runSpans = []span{{run[0].Offset, run[count-1].GetEndOffset()}}
			// The last extent may continue far beyond the window.
			if !isSelected(run[count-1]) {
				runSpans[0].endOffset = min(runSpans[0].endOffset, windowEndOffset)
			}
		}
		for _, runSpan := range runSpans {
			spans = appendSpan(spans, runSpan)
		}
	}
	return spans
}

// appendSpan joins next to the last span if they touch.
func appendSpan(spans []span, next span) []span {
	if lastIndex := len(spans) - 1; lastIndex >= 0 && spans[lastIndex].endOffset == next.offset {
		spans[lastIndex].endOffset = next.endOffset
		return spans
	}
	return append(spans, next)
}

// rewriteSpans copies spans of page into new intents, and replaces the bytes that
// are unchanged since page was read. It commits trailingOperations with them, and
// changes neither the size nor the times.
func (s *Store) rewriteSpans(ctx context.Context, inode uint64, page *wire.ReadResult, spans []span, sources *sourceAllocator, trailingOperations ...*wire.Operation) error {
	if len(spans)+len(trailingOperations) == 0 {
		return nil
	}
	transaction := &wire.Transaction{AnchorGroup: inode, Operations: []*wire.Operation{kvclient.Check(inode, schema.StatKey(), requireAlive())}}
	if len(spans) > 0 {
		stage, err := s.beginStaging(ctx, inode)
		if err != nil {
			return err
		}
		defer stage.end()
		for _, target := range spans {
			extent := sources.allocateAt(target.offset, target.endOffset-target.offset)
			readBytes := readerAtFunc(func(destination []byte, position int64) error {
				return s.readExtents(ctx, inode, page.Extents, destination, target.offset+position)
			})
			if err := stage.stageExtent(ctx, extent, readBytes); err != nil {
				return err
			}
			transaction.Operations = append(transaction.Operations, buildReplace(inode, extent, page))
		}
		if err := stage.waitForPieces(ctx); err != nil {
			return err
		}
		transaction.Id, transaction.Operations = stage.id, appendCommitRecord(transaction.Operations, stage)
	}
	transaction.Operations = append(transaction.Operations, trailingOperations...)
	_, err := s.kv.Commit(ctx, transaction)
	if _, isInodeGone := errors.AsType[*kvclient.ConditionError](err); isInodeGone {
		return nil
	}
	return err
}

func buildReplace(inode uint64, extent *wire.Extent, page *wire.ReadResult) *wire.Operation {
	return buildWriteExtent(inode, &wire.WriteExtent{Mode: wire.WriteExtent_REPLACE, Extent: extent, ReadTimestamp: page.Timestamp})
}

// readerAtFunc adapts a function that fills its whole destination to io.ReaderAt.
type readerAtFunc func(destination []byte, position int64) error

func (f readerAtFunc) ReadAt(destination []byte, position int64) (int, error) {
	if err := f(destination, position); err != nil {
		return 0, err
	}
	return len(destination), nil
}
