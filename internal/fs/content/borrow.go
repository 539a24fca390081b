package content

import (
	"context"

	"github.com/nereidfs/nereid/internal/buffer"
	"github.com/nereidfs/nereid/internal/wire"
)

// maxBorrowedSliceCount bounds the vector of one BorrowedBytes.
const maxBorrowedSliceCount = 16

// BorrowedBytes refers to consecutive file bytes in the cache. They must not be modified.
type BorrowedBytes struct {
	// Slices is valid until Release, even if the cache evicts its entries.
	Slices  [][]byte
	buffers []*buffer.Buffer
}

// Release must be called exactly once.
func (b *BorrowedBytes) Release() {
	for _, data := range b.buffers {
		data.Release()
	}
}

// BorrowAt is ReadAt without a copy. It returns nil unless all length bytes at
// offset are within the span and are cached or being prefetched.
func (v *View) BorrowAt(ctx context.Context, offset, length int64) *BorrowedBytes {
	v.mutex.Lock()
	state := v.snapshot
	v.mutex.Unlock()
	endOffset := min(v.endOffset, state.header.GetField(wire.ExtentFieldLength))
	if offset < v.offset || length > endOffset-offset {
		return nil
	}
	if offset+length < endOffset {
		v.prefetchSpan(state, offset+length)
	}
	borrowed := &BorrowedBytes{}
	if v.store.cache.borrowSpan(ctx, v.inode, state.extents, span{offset, offset + length}, borrowed) && v.markDelivered(state) {
		return borrowed
	}
	borrowed.Release()
	return nil
}

// borrowSpan appends the bytes of target to borrowed, and reports whether the cache had them all.
func (c *cache) borrowSpan(ctx context.Context, inode uint64, extents []*wire.Extent, target span, borrowed *BorrowedBytes) bool {
	offset := target.offset
	for _, extent := range findOverlapping(extents, target.offset, target.endOffset) {
		if isInline(extent) || extent.Offset > offset {
			return false
		}
		for piece := range splitSource(extent.Slice(target.offset, target.endOffset), pieceSize) {
			if len(borrowed.Slices) >= maxBorrowedSliceCount {
				return false
			}
			cachedLength := c.visitPrefix(ctx, inode, piece, func(data *buffer.Buffer, part []byte) {
				borrowed.Slices, borrowed.buffers = append(borrowed.Slices, part), append(borrowed.buffers, data.Retain())
			})
			if offset += cachedLength; cachedLength < piece.Length {
				return false
			}
		}
	}
	return offset == target.endOffset
}
