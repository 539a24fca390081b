package content

import (
	"context"
	"maps"
	"slices"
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
		for _, chunk := range stage.coded.listChunks() {
			// All coded ranges are sealed together.
			if !t.store.kv.IsSealed(stage.ctx, schema.GetExtentGroup(t.inode, chunk)) {
				break
			}
			data := make([]byte, chunk.Length)
			if t.store.ReadExtents(stage.ctx, t.inode, []*wire.Extent{chunk}, data, chunk.Offset) != nil {
				break
			}
			// A failure may leave a key without its bytes, so it is final. The commit then names the coded intents.
			if t.replaceCodedChunk(stage, chunk, data) != nil {
				return
			}
			replacedChunks = append(replacedChunks, chunk)
		}
		if t.store.DeleteIntents(stage.ctx, t.inode, replacedChunks) == nil {
			replacedChunks = nil
		}
	}
}

// replaceCodedChunk returns nil only if no commit will name the coded intents of chunk.
func (t *Transaction) replaceCodedChunk(stage *staging, chunk *wire.Extent, data []byte) error {
	for piece := range SplitSource(chunk, PieceSize) {
		piece.IsCoded = false
		payload := buffer.Allocate(int(piece.Length))
		copy(payload.Bytes(), data[piece.Offset-chunk.Offset:])
		err := t.store.kv.CommitPayload(stage.ctx, stage.buildIntent(piece), payload)
		if payload.Release(); err != nil {
			return err
		}
		stage.recordAcknowledgement(piece)
	}
	t.semaphore <- struct{}{}
	defer func() { <-t.semaphore }()
	// Every end of the transaction cancels stage before it releases the semaphore.
	if stage.ctx.Err() == nil {
		stage.coded.removeChunk(chunk)
		return nil
	}
	return context.Cause(stage.ctx)
}

// listChunks returns the coded part of each chunk, which consists of whole intents.
func (c *codedIntervals) listChunks() (chunks []*wire.Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, sourceID := range slices.Sorted(maps.Keys(c.bySource)) {
		for _, interval := range c.bySource[sourceID] {
			for chunk := range SplitSource(interval, schema.ChunkSize) {
				chunk.IsCoded = true
				chunks = append(chunks, chunk)
			}
		}
	}
	return chunks
}

// removeChunk takes a result of listChunks.
func (c *codedIntervals) removeChunk(chunk *wire.Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var remaining intervalSet
	for _, interval := range c.bySource[chunk.SourceId] {
		if interval.Offset < chunk.Offset {
			remaining = append(remaining, interval.Slice(interval.Offset, chunk.Offset))
		}
		if chunk.GetEndOffset() < interval.GetEndOffset() {
			remaining = append(remaining, interval.Slice(chunk.GetEndOffset(), interval.GetEndOffset()))
		}
	}
	c.count.Add(int64(len(remaining) - len(c.bySource[chunk.SourceId])))
	c.bySource[chunk.SourceId] = remaining
}
