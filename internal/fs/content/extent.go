package content

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func BuildExtentRead(inode uint64, scan *wire.ExtentScan) *wire.Read {
	return kvclient.ScanExtents(inode, schema.StatKey(), scan)
}

// ScanExtents yields the pages of the extents that scan selects. They are from
// one snapshot only if read belongs to a kv.Snapshot. An error ends the sequence.
func ScanExtents(ctx context.Context, read kvclient.ReadFunc, inode uint64, scan *wire.ExtentScan) iter.Seq2[*wire.ReadResult, error] {
	return func(yield func(*wire.ReadResult, error) bool) {
		for remaining := scan; ; {
			results, err := read(ctx, BuildExtentRead(inode, remaining))
			if err != nil {
				yield(nil, err)
				return
			}
			page := results[0]
			if !yield(page, nil) || !page.IsTruncated {
				return
			}
			remaining = remaining.CloneVT()
			remaining.Offset = page.Extents[len(page.Extents)-1].GetEndOffset()
		}
	}
}

func checkAlive(inode uint64, header *wire.Value) error {
	if !IsAlive(header) {
		return fmt.Errorf("read inode %#x: %w", inode, ErrInodeGone)
	}
	return nil
}

// FindOverlapping returns the part of the sorted, disjoint extents that overlaps [offset, endOffset).
func FindOverlapping(extents []*wire.Extent, offset, endOffset int64) []*wire.Extent {
	if offset >= endOffset {
		return nil
	}
	extents = extents[sort.Search(len(extents), func(index int) bool { return extents[index].GetEndOffset() > offset }):]
	return extents[:sort.Search(len(extents), func(index int) bool { return extents[index].Offset >= endOffset })]
}

// intervalSet holds extents of one source whose offsets equal their source
// offsets. They are sorted, and neither overlap nor touch.
type intervalSet []*wire.Extent

// insertExtent joins extent to the extents that it touches or overlaps, and returns the change in the number of extents.
func (s *intervalSet) insertExtent(extent *wire.Extent) int {
	extents := *s
	firstIndex := sort.Search(len(extents), func(index int) bool { return extents[index].GetEndOffset() >= extent.Offset })
	endIndex := firstIndex
	for ; endIndex < len(extents) && extents[endIndex].Offset <= extent.GetEndOffset(); endIndex++ {
		endOffset := max(extent.GetEndOffset(), extents[endIndex].GetEndOffset())
		extent.Offset = min(extent.Offset, extents[endIndex].Offset)
		extent.Length = endOffset - extent.Offset
	}
	extent.SourceOffset = extent.Offset
	*s = slices.Replace(extents, firstIndex, endIndex, extent)
	return 1 - (endIndex - firstIndex)
}

// SplitSource yields the parts of a source extent between the source offsets that are multiples of alignment.
func SplitSource(extent *wire.Extent, alignment int64) iter.Seq[*wire.Extent] {
	return func(yield func(*wire.Extent) bool) {
		for position := int64(0); position < extent.Length; {
			endPosition := GetNextBoundary(extent.SourceOffset+position, alignment) - extent.SourceOffset
			if !yield(extent.Slice(extent.Offset+position, extent.Offset+endPosition)) {
				return
			}
			position = endPosition
		}
	}
}
