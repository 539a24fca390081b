package content

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// evacuationInterval is the period in which an open transaction with coded intents looks for a sealed range.
const evacuationInterval = 10 * time.Second

// runEvacuation replaces the coded intents of stage by replicated ones once their ranges are sealed.
// Such a range keeps its nodes until it is empty, and maintenance can rewrite only what is committed.
func (t *Transaction) runEvacuation(stage *staging) {
	var replacedChunks []*wire.Extent
	for clock.Sleep(stage.ctx, evacuationInterval) {
		for _, interval := range stage.stored.listCodedChunks() {
			chunk := interval.stored
			// All coded ranges are sealed together.
			if !t.store.kv.IsSealed(stage.ctx, schema.GetExtentGroup(t.inode, chunk)) {
				break
			}
			data := make([]byte, chunk.Length)
			if t.store.ReadExtents(stage.ctx, t.inode, []*wire.Extent{chunk}, data, chunk.Offset) != nil {
				break
			}
			// A failure may leave a key without its bytes, so it is final. The commit then names the coded intents.
			if t.replaceCodedChunk(stage, interval, data) != nil {
				return
			}
			replacedChunks = append(replacedChunks, chunk)
		}
		if t.store.DeleteIntents(stage.ctx, t.inode, replacedChunks) == nil {
			replacedChunks = nil
		}
	}
}

// replaceCodedChunk returns nil only if no commit will name the coded intents of interval.
func (t *Transaction) replaceCodedChunk(stage *staging, interval mappedInterval, data []byte) error {
	chunk := interval.stored
	for piece := range SplitSource(chunk, PieceSize) {
		piece.IsCoded = false
		payload := buffer.Allocate(int(piece.Length))
		copy(payload.Bytes(), data[piece.Offset-chunk.Offset:])
		err := t.store.chunks.CommitPayload(stage.ctx, stage.buildIntent(piece), payload)
		if payload.Release(); err != nil {
			return err
		}
		stage.recordAcknowledgement(piece)
	}
	t.semaphore <- struct{}{}
	defer func() { <-t.semaphore }()
	// Every end of the transaction cancels stage before it releases the semaphore.
	if stage.ctx.Err() == nil {
		replicated := chunk.CloneVT()
		replicated.IsCoded = false
		stage.stored.setInterval(mappedInterval{interval.originalSourceID, replicated})
		return nil
	}
	return context.Cause(stage.ctx)
}
