package content

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Span is the file interval [Offset, EndOffset).
type Span struct {
	Offset, EndOffset int64
}

// AppendSpan joins next to the last span if they touch.
func AppendSpan(spans []Span, next Span) []Span {
	if lastIndex := len(spans) - 1; lastIndex >= 0 && spans[lastIndex].EndOffset == next.Offset {
		spans[lastIndex].EndOffset = next.EndOffset
		return spans
	}
	return append(spans, next)
}

// RewriteSpans copies spans of page into new intents, and replaces the bytes that
// are unchanged since page was read. It commits trailingOperations with them, and
// changes neither the size nor the times.
func (s *Store) RewriteSpans(ctx context.Context, inode uint64, page *wire.ReadResult, spans []Span, sources *SourceAllocator, trailingOperations ...*wire.Operation) error {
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
		staged, err := stage.stageSpans(ctx, page.Extents, spans, sources)
		if err != nil {
			return err
		}
		for _, extent := range staged {
			transaction.Operations = append(transaction.Operations, BuildReplace(inode, extent, page))
		}
		transaction.Id, transaction.Operations = stage.id, stage.completeMutations(transaction.Operations)
		ctx = stage.withRecoveryCheck(ctx)
	}
	transaction.Operations = append(transaction.Operations, trailingOperations...)
	_, err := s.kv.Commit(ctx, transaction)
	if _, isInodeGone := errors.AsType[*kvclient.ConditionError](err); isInodeGone {
		return nil
	}
	return err
}

// stageSpans stages the bytes that extents have in spans, and returns the new extents once they are durable.
func (s *staging) stageSpans(ctx context.Context, extents []*wire.Extent, spans []Span, sources *SourceAllocator) ([]*wire.Extent, error) {
	var staged []*wire.Extent
	for _, target := range spans {
		extent := sources.allocateAt(target.Offset, target.EndOffset-target.Offset)
		readBytes := readerAtFunc(func(destination []byte, position int64) error {
			return s.store.ReadExtents(ctx, s.inode, extents, destination, target.Offset+position)
		})
		if err := s.stageExtent(ctx, extent, readBytes); err != nil {
			return nil, err
		}
		staged = append(staged, extent)
	}
	return staged, s.waitForPieces(ctx)
}

// BuildReplace returns the operation that puts extent over the bytes that are unchanged since page was read.
// If all are, it also covers the holes between them.
func BuildReplace(inode uint64, extent *wire.Extent, page *wire.ReadResult) *wire.Operation {
	write := &wire.WriteExtent{Mode: wire.WriteExtent_REPLACE, Extent: extent, ReadTimestamp: page.Timestamp}
	var coveredBytes int64
	for _, replaced := range FindOverlapping(page.Extents, extent.Offset, extent.GetEndOffset()) {
		coveredBytes += replaced.Slice(extent.Offset, extent.GetEndOffset()).Length
	}
	if coveredBytes < extent.Length {
		write.CoveredBytes = coveredBytes
	}
	return buildWriteExtent(inode, write)
}

// readerAtFunc adapts a function that fills its whole destination to io.ReaderAt.
type readerAtFunc func(destination []byte, position int64) error

func (f readerAtFunc) ReadAt(destination []byte, position int64) (int, error) {
	if err := f(destination, position); err != nil {
		return 0, err
	}
	return len(destination), nil
}
