package content

import (
	"cmp"
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// Growth is what an Effect would add to a file.
type Growth struct {
	// ByteCount is the change of the bytes outside holes. It can be negative.
	ByteCount  int64
	RaisesSize bool
}

// CountWrittenBytes counts a byte once for each of the intervals that contain it.
func (e Effect) CountWrittenBytes() (byteCount int64) {
	for _, interval := range e.Intervals {
		byteCount += interval.Length
	}
	return byteCount
}

// MeasureGrowth compares effect with the latest state of inode. It scans the extents only of a file with holes.
func (s *Store) MeasureGrowth(ctx context.Context, inode uint64, effect Effect) (growth Growth, _ error) {
	// replaced becomes the offsets whose former bytes end.
	var replaced intervalSet
	for _, interval := range slices.SortedFunc(slices.Values(effect.Intervals), func(a, b *wire.Extent) int { return cmp.Compare(a.Offset, b.Offset) }) {
		replaced.insertExtent(interval.CloneVT())
	}
	minSize := effect.MinSize
	for _, interval := range replaced {
		growth.ByteCount, minSize = growth.ByteCount+interval.Length, max(minSize, interval.GetEndOffset())
	}
	if len(effect.Sizes) > 0 {
		minSize = max(minSize, effect.Sizes[len(effect.Sizes)-1])
		replaced.insertExtent(&wire.Extent{Offset: effect.Sizes[0], Length: MaxFileSize - effect.Sizes[0]})
	}
	scan := &wire.ExtentScan{ExtentLimit: seekPageSize, OmitsData: true}
	if len(replaced) > 0 {
		scan.Offset, scan.EndOffset = replaced[0].Offset, replaced[len(replaced)-1].GetEndOffset()
	}
	for page, err := range ScanExtents(ctx, s.kv.Read, inode, scan) {
		if err != nil {
			return Growth{}, err
		}
		size := page.Value.GetField(wire.ExtentFieldLength)
		growth.RaisesSize = minSize > size
		if page.Value.GetField(wire.ExtentFieldCoveredBytes) == size {
			growth.ByteCount -= replaced.countOverlap(scan.Offset, size)
			break
		}
		for _, extent := range page.Extents {
			growth.ByteCount -= replaced.countOverlap(extent.Offset, extent.GetEndOffset())
		}
	}
	return growth, nil
}

// countOverlap returns the number of offsets in [offset, endOffset) that s contains.
func (s *intervalSet) countOverlap(offset, endOffset int64) (byteCount int64) {
	for _, interval := range FindOverlapping(*s, offset, endOffset) {
		byteCount += min(endOffset, interval.GetEndOffset()) - max(offset, interval.Offset)
	}
	return byteCount
}
