package content

import "github.com/nereidfs/nereid/internal/net/wire"

// readaheadExtentLimit bounds the cost of readahead in a fragmented file.
const readaheadExtentLimit = 256

// buildScan returns the scan whose result startReadahead needs.
func (p *readaheadPlan) buildScan() *wire.ExtentScan {
	first, last := p.spans[0], p.spans[len(p.spans)-1]
	return &wire.ExtentScan{
		Offset: min(first.offset, last.offset), EndOffset: max(first.endOffset, last.endOffset), ExtentLimit: readaheadExtentLimit, OmitsData: true,
	}
}

// startReadahead prefetches the spans of plan, which is from planner, as far as scanned has their extents and the cache has room.
func (s *Store) startReadahead(file fetchedFile, planner *readaheadPlanner, plan *readaheadPlan, scanned *wire.ReadResult) {
	scannedOffset := int64(MaxFileSize)
	if scanned.IsTruncated {
		scannedOffset = scanned.Extents[len(scanned.Extents)-1].GetEndOffset()
	}
	// The scan of a descending plan would be truncated at the same extent again.
	isDescending := plan.isBackward || plan.spans[len(plan.spans)-1].offset < plan.spans[0].offset
	var prefetchedBytes int64
	for _, planned := range plan.spans {
		endOffset := max(planned.offset, min(planned.endOffset, scannedOffset))
		reachedOffset := s.prefetchExtents(file, scanned.Extents, span{planned.offset, endOffset}, plan.isBackward)
		if reachedOffset < endOffset || reachedOffset < planned.endOffset && !isDescending {
			if !plan.isBackward {
				prefetchedBytes += reachedOffset - planned.offset
			}
			planner.shortenPlan(plan, prefetchedBytes)
			return
		}
		prefetchedBytes += planned.getLength()
	}
}

// prefetchExtents starts to fetch the source bytes in prefetched into the cache, for a reader that begins at
// its end if isBackward is set. It returns the offset at which the cache had no more room, or the end of prefetched.
func (s *Store) prefetchExtents(file fetchedFile, extents []*wire.Extent, prefetched span, isBackward bool) int64 {
	for _, extent := range FindOverlapping(extents, prefetched.offset, prefetched.endOffset) {
		if extent.SourceId == 0 {
			continue
		}
		for piece := range SplitSource(extent.Slice(prefetched.offset, prefetched.endOffset), PieceSize) {
			entry, hasRoom := s.cache.reserveEntry(file.inode, piece, isBackward)
			if !hasRoom {
				return piece.Offset
			}
			if entry == nil {
				continue
			}
			isStarted := s.tasks.StartTask(func() {
				// A reader that finds no data fetches the bytes itself, and reports the error.
				data, _ := s.fetchPiece(s.lifetime, file.inode, entry.extent)
				s.cache.completeEntry(entry, data, file.streamClass)
			})
			if !isStarted {
				s.cache.completeEntry(entry, nil, file.streamClass)
			}
		}
	}
	return prefetched.endOffset
}
