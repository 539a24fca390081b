package mvcc

import "github.com/nereidfs/nereid/internal/net/wire"

// CopySize is the stored data that mutations write again, and that their log entry does not contain.
type CopySize struct {
	// SplitBytes is what remains of the inline extents that they remove in part.
	SplitBytes int64
	// SupersededBytes is at least the data that they remove or replace. A hold copies it to the history.
	SupersededBytes int64
	// UpdatedBytes is the data of the values of which they change only fields or marks.
	UpdatedBytes int64
}

// EstimateCopySize returns the CopySize that operation would have now, if its guards hold.
func (r *Reader) EstimateCopySize(operation *wire.Operation) (size CopySize) {
	value := r.Get(operation.Group, operation.Key)
	size.SupersededBytes = int64(len(value.GetData()))
	var offset, endOffset int64
	switch mutation := operation.Mutation.(type) {
	case *wire.Operation_Put, *wire.Operation_Delete:
		return size
	case *wire.Operation_ClipExtents:
		offset, endOffset = mutation.ClipExtents.Offset, mutation.ClipExtents.EndOffset
	case *wire.Operation_WriteExtent:
		if write := mutation.WriteExtent; write.Mode == wire.WriteExtent_AT_OFFSET || write.Mode == wire.WriteExtent_REPLACE {
			offset, endOffset = write.Extent.Offset, write.Extent.GetEndOffset()
		}
	}
	size.UpdatedBytes = size.SupersededBytes
	inlineBytes := value.GetField(wire.ExtentFieldInlineBytes)
	if endOffset = min(endOffset, value.GetField(wire.ExtentFieldLength)); inlineBytes <= 0 || offset >= endOffset {
		return size
	}
	prefix := wire.ExtentPrefix(operation.Key)
	for extent := range r.scanExtents(operation.Group, prefix, offset, offset+1) {
		if extent.IsInline() {
			size.SplitBytes += offset - extent.Offset
		}
	}
	for extent := range r.scanExtents(operation.Group, prefix, endOffset-1, endOffset) {
		if extent.IsInline() {
			size.SplitBytes += extent.GetEndOffset() - endOffset
		}
	}
	// A client can set the fields of a header, so the limit keeps the sums from overflowing.
	const maxEstimateBytes = 1 << 40
	size.SupersededBytes += min(inlineBytes, min(endOffset-offset, maxEstimateBytes)+size.SplitBytes)
	return size
}
