package content

import (
	"context"

	"github.com/nereidfs/nereid/internal/buffer"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv"
	"github.com/nereidfs/nereid/internal/wire"
)

// This prototype stores a mid-size write as a payload in the inode's own group,
// so that one log entry puts the intent and inserts the extent. It measures the
// best case of that design: nothing folds these intents into the data groups,
// and an unknown outcome is not settled.
const (
	// localSourceBit marks a source whose intents are in the inode's group.
	localSourceBit = 1 << 63
	minLocalLength = 16 << 10
)

func getIntentGroup(inode, sourceID uint64, sourceOffset int64) uint64 {
	if sourceID&localSourceBit != 0 {
		return inode
	}
	return schema.GetDataGroup(inode, sourceOffset)
}

func fitsLocalIntent(request WriteRequest) bool {
	return minLocalLength <= request.Length && request.Length <= maxInlineLength && !request.IsAppend && len(request.Operations) == 0 &&
		request.Offset+request.Length <= getNextBoundary(request.Offset, pieceSize)
}

func (w *Writer) writeLocal(ctx context.Context, request WriteRequest) (*Result, error) {
	id, err := w.store.kv.NewRequestID(ctx)
	if err != nil {
		return nil, err
	}
	data := buffer.Allocate(int(request.Length))
	defer data.Release()
	if err := readFull(request.Data, data.Bytes(), 0); err != nil {
		return nil, err
	}
	extent := w.sources.allocateAt(request.Offset, request.Length)
	extent.SourceId |= localSourceBit
	key := wire.AppendOffset(schema.IntentPrefix(w.inode, extent.SourceId, extent.SourceOffset), getSourceEndOffset(extent))
	outcome, err := w.store.kv.CommitWithPayload(ctx, &wire.Transaction{Id: id, AnchorGroup: w.inode, Operations: []*wire.Operation{
		kv.Put(w.inode, key, &wire.Value{}),
		buildWriteExtent(w.inode, &wire.WriteExtent{Extent: extent}),
		buildTouch(w.inode).WithReturnedValue(),
	}}, data)
	if err != nil {
		return nil, err
	}
	return &Result{Header: outcome.Values[0]}, nil
}
