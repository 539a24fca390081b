package content

import (
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// MinCodedLength is the shortest part of a chunk that is erasure-coded.
const MinCodedLength = 256 << 10

// StagedBytes counts the bytes that a Store has staged.
type StagedBytes struct {
	Coded, Replicated int64
	// Fallback is the part of Replicated that was first sent to the coded space.
	Fallback int64
	// Relocated is the part of Coded and Replicated that is not in its original group.
	Relocated int64
}

type stagingCounters struct {
	codedBytes, replicatedBytes, fallbackBytes, relocatedBytes atomic.Int64
}

// GetStagedBytes returns the totals since New.
func (s *Store) GetStagedBytes() StagedBytes {
	c := &s.counters
	return StagedBytes{Coded: c.codedBytes.Load(), Replicated: c.replicatedBytes.Load(), Fallback: c.fallbackBytes.Load(), Relocated: c.relocatedBytes.Load()}
}

// planIntents divides extent into coded parts of chunks, and replicated pieces. It ends early if the staging fails.
func (s *staging) planIntents(extent *wire.Extent) iter.Seq[*wire.Extent] {
	return func(yield func(*wire.Extent) bool) {
		for part := range SplitSource(extent, schema.ChunkSize) {
			if err := s.chooseSpace(part); err != nil {
				s.failIntent(part, err)
				return
			}
			alignment := int64(PieceSize)
			if part.IsCoded {
				alignment = schema.ChunkSize
			}
			for intent := range SplitSource(part, alignment) {
				if !yield(intent) {
					return
				}
			}
		}
	}
}

// chooseSpace sets part.IsCoded. It also places the stripe, so that its parallel intents do not each draw a location.
func (s *staging) chooseSpace(part *wire.Extent) error {
	if part.IsCoded = s.store.requiresCode || part.Length >= MinCodedLength && s.stored.intervalCount.Load() < maxMappedIntervalCount; part.IsCoded {
		if target, err := s.store.placer.placeIntent(s.ctx, s.newPlacementRequest(part)); err != nil || target != nil {
			return err
		}
		if s.store.requiresCode {
			return errNoCodedRange
		}
	}
	part.IsCoded = false
	_, err := s.store.placer.placeIntent(s.ctx, s.newPlacementRequest(part))
	return err
}

// commitCodedChunk stages chunk in the coded space, or else as replicated pieces.
func (s *staging) commitCodedChunk(chunk *wire.Extent, payload *buffer.Buffer) {
	err := s.storeIntent(chunk, payload)
	if err == nil {
		s.store.counters.codedBytes.Add(chunk.Length)
		return
	}
	if !errors.Is(err, chunkclient.ErrNotCoded) || s.store.requiresCode {
		s.failIntent(chunk, err)
		return
	}
	s.store.counters.fallbackBytes.Add(chunk.Length)
	var pieces sync.WaitGroup
	for piece := range SplitSource(chunk, PieceSize) {
		piece.IsCoded = false
		piecePayload := buffer.Allocate(int(piece.Length))
		copy(piecePayload.Bytes(), payload.Bytes()[piece.Offset-chunk.Offset:])
		pieces.Go(func() {
			defer piecePayload.Release()
			s.commitPiece(piece, piecePayload)
		})
	}
	pieces.Wait()
}
