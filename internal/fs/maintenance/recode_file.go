package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// recodeFile rewrites the bytes of inode that are in the stripes of candidate, and reports whether it had none to rewrite.
// The key of an appended or relocated chunk does not give its file offset, so it reads the whole extent map.
func (r *recoder) recodeFile(ctx context.Context, inode uint64, candidate *recodeCandidate) (isFinished bool, err error) {
	stripes := candidate.stripes
	var windowOffsets []int64
	scan := &wire.ExtentScan{EndOffset: content.MaxFileSize, OmitsData: true, AcceptsCheckpoint: true}
	for page, err := range content.ScanExtents(ctx, r.config.KV.Read, inode, scan) {
		if err != nil {
			return false, err
		}
		for _, span := range slices.Concat(planEncoding(inode, page.Extents, stripes), planEvacuation(inode, page.Extents, stripes)) {
			windowOffsets = append(windowOffsets, span.Offset-span.Offset%schema.StripeSize)
		}
	}
	slices.Sort(windowOffsets)
	var sources content.SourceAllocator
	for _, offset := range slices.Compact(windowOffsets) {
		// A lost chunk must not keep the rest of the file where it is.
		windowError := r.recodeWindow(ctx, inode, offset, candidate, &sources)
		if err = cmp.Or(err, windowError); windowError != nil && !errors.Is(windowError, kvclient.ErrBytesMissing) {
			break
		}
	}
	return len(windowOffsets) == 0, err
}

// recodeWindow plans again from the current extents of the schema.StripeSize bytes at offset.
func (r *recoder) recodeWindow(ctx context.Context, inode uint64, offset int64, candidate *recodeCandidate, sources *content.SourceAllocator) error {
	stripes, codedStore := candidate.stripes, r.codedStore
	isRetained := candidate.oldestTimestamp < r.getLimits(ctx).retainedEndTimestamp
	if isRetained {
		codedStore = r.duplicateStore
	}
	scan := &wire.ExtentScan{Offset: offset, EndOffset: offset + schema.StripeSize, AcceptsCheckpoint: true}
	for page, err := range content.ScanExtents(ctx, r.config.KV.Read, inode, scan) {
		if err != nil {
			return err
		}
		spans := planEvacuation(inode, page.Extents, stripes)
		if len(spans) > 0 && !r.config.Space.CanCopyChunks(ctx, schema.GetDataGroup(inode, offset), isRetained) {
			spans = nil // A later pass finds them again.
		}
		if err := r.store.RewriteSpans(ctx, inode, page, spans, sources); err != nil {
			return err
		}
		r.config.Metrics.evacuatedBytes.Add(countSpanBytes(spans))

		if spans = planEncoding(inode, page.Extents, stripes); len(spans) == 0 {
			continue
		}
		startTime := time.Now()
		if err := codedStore.RewriteSpans(ctx, inode, page, spans, sources); err != nil {
			return err
		}
		r.config.Metrics.encodedBytes.Add(countSpanBytes(spans))
		// Encoding only saves space, so it runs half of the time, and slows down with the cluster.
		clock.Sleep(ctx, time.Since(startTime))
	}
	return nil
}

// planEvacuation returns the spans of the coded bytes in stripes. None crosses a multiple of schema.ChunkSize.
func planEvacuation(inode uint64, extents []*wire.Extent, stripes stripeSet) (spans []content.Span) {
	for _, extent := range splitAtChunkWindows(extents) {
		if !extent.IsCoded {
			continue
		}
		for part := range content.SplitSource(extent, schema.StripeSize) {
			if stripes[schema.GetExtentGroup(inode, part)] != nil {
				spans = append(spans, content.Span{Offset: part.Offset, EndOffset: part.GetEndOffset()})
			}
		}
	}
	return spans
}

// planEncoding returns the runs of uncoded bytes that each make one coded intent, and for which stripes is responsible.
func planEncoding(inode uint64, extents []*wire.Extent, stripes stripeSet) (spans []content.Span) {
	extents = splitAtChunkWindows(slices.DeleteFunc(slices.Clone(extents), (*wire.Extent).GetIsCoded))
	for len(extents) > 0 {
		run := getFirstRun(extents, schema.ChunkSize, 0)
		extents = extents[len(run):]
		span := content.Span{Offset: run[0].Offset, EndOffset: run[len(run)-1].GetEndOffset()}
		if span.EndOffset-span.Offset >= content.MinCodedLength && stripes.isResponsibleForRun(inode, run) {
			spans = append(spans, span)
		}
	}
	return spans
}

// isResponsibleForRun reports whether s has a stripe of run, other than one that follows a relocated stripe.
// The first stripe alone is not enough, because findCandidates may omit it as too short. It omits no relocated stripe.
func (s stripeSet) isResponsibleForRun(inode uint64, run []*wire.Extent) bool {
	for _, extent := range run {
		if extent.IsInline() {
			continue
		}
		for part := range content.SplitSource(extent, schema.StripeSize) {
			if isCandidate := s[schema.GetExtentGroup(inode, part)] != nil; isCandidate || part.SourceOffset >= schema.FirstRelocatedOffset {
				return isCandidate
			}
		}
	}
	return false
}

// splitAtChunkWindows cuts extents at the file offsets that are multiples of schema.ChunkSize.
// It omits lost extents, and inline data, which extents may lack.
func splitAtChunkWindows(extents []*wire.Extent) (parts []*wire.Extent) {
	for _, extent := range extents {
		for offset := extent.Offset; offset < extent.GetEndOffset() && !extent.IsLost(); {
			endOffset := min(content.GetNextBoundary(offset, schema.ChunkSize), extent.GetEndOffset())
			part := &wire.Extent{Offset: offset, Length: endOffset - offset}
			if !extent.IsInline() {
				part = extent.Slice(offset, endOffset)
			}
			parts, offset = append(parts, part), endOffset
		}
	}
	return parts
}

func countSpanBytes(spans []content.Span) (byteCount int64) {
	for _, span := range spans {
		byteCount += span.EndOffset - span.Offset
	}
	return byteCount
}
