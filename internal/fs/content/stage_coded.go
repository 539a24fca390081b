package content

import (
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// MinCodedLength is the shortest part of a chunk that is erasure-coded.
	MinCodedLength = 256 << 10
	// maxCodedIntervalCount limits the changes of space within one staging, so that
	// its commit fits in one log entry. Further bytes are replicated, and recoded later.
	maxCodedIntervalCount = 2048
)

// StagedBytes counts the bytes that a Store has staged.
type StagedBytes struct {
	Coded, Replicated int64
	// Fallback is the part of Replicated that was first sent to the coded space.
	Fallback int64
}

type stagingCounters struct {
	codedBytes, replicatedBytes, fallbackBytes atomic.Int64
}

// GetStagedBytes returns the totals since New.
func (s *Store) GetStagedBytes() StagedBytes {
	return StagedBytes{Coded: s.counters.codedBytes.Load(), Replicated: s.counters.replicatedBytes.Load(), Fallback: s.counters.fallbackBytes.Load()}
}

// planIntents divides extent into coded parts of chunks, and replicated pieces.
func (s *staging) planIntents(extent *wire.Extent) iter.Seq[*wire.Extent] {
	return func(yield func(*wire.Extent) bool) {
		for part := range SplitSource(extent, schema.ChunkSize) {
			alignment := int64(PieceSize)
			if part.IsCoded = s.shouldCode(part); part.IsCoded {
				alignment, s.coded.wasAttempted = schema.ChunkSize, true
			}
			for intent := range SplitSource(part, alignment) {
				if !yield(intent) {
					return
				}
			}
		}
	}
}

func (s *staging) shouldCode(part *wire.Extent) bool {
	return s.store.requiresCode || part.Length >= MinCodedLength && s.coded.count.Load() < maxCodedIntervalCount &&
		s.store.kv.CanCode(s.ctx, schema.GetCodedGroup(s.inode, part.SourceOffset))
}

// commitCodedChunk stages chunk in the coded space, or else as replicated pieces.
func (s *staging) commitCodedChunk(chunk *wire.Extent, payload *buffer.Buffer) {
	err := s.store.kv.CommitCodedPayload(s.pieceContext, s.buildIntent(chunk), payload)
	if err == nil {
		s.coded.addChunk(chunk)
		s.recordAcknowledgement(chunk)
		s.store.counters.codedBytes.Add(chunk.Length)
		return
	}
	if !errors.Is(err, kvclient.ErrNotCoded) || s.store.requiresCode {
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

// codedIntervals holds the source bytes of a staging that the coded space has acknowledged. All others are replicated.
type codedIntervals struct {
	// wasAttempted belongs to the goroutine that uses the staging.
	wasAttempted bool
	count        atomic.Int64

	mutex    sync.Mutex
	bySource map[uint64]intervalSet
}

func (c *codedIntervals) addChunk(chunk *wire.Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bySource == nil {
		c.bySource = map[uint64]intervalSet{}
	}
	intervals := c.bySource[chunk.SourceId]
	c.count.Add(int64(intervals.insertExtent(&wire.Extent{Offset: chunk.SourceOffset, Length: chunk.Length, SourceId: chunk.SourceId})))
	c.bySource[chunk.SourceId] = intervals
}

// splitBySpace returns the consecutive parts of a staged extent, each of which is in one space.
func (c *codedIntervals) splitBySpace(extent *wire.Extent) (parts []*wire.Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	offset, shift := extent.Offset, extent.Offset-extent.SourceOffset
	appendPart := func(endOffset int64, isCoded bool) {
		if offset < min(endOffset, extent.GetEndOffset()) {
			part := extent.Slice(offset, endOffset)
			part.IsCoded = isCoded
			parts, offset = append(parts, part), endOffset
		}
	}
	for _, interval := range FindOverlapping(c.bySource[extent.SourceId], extent.SourceOffset, extent.GetSourceEndOffset()) {
		appendPart(interval.Offset+shift, false)
		appendPart(interval.GetEndOffset()+shift, true)
	}
	appendPart(extent.GetEndOffset(), false)
	return parts
}

// appendAttempts appends the coded counterpart of each of extents, if any may exist.
func (c *codedIntervals) appendAttempts(extents []*wire.Extent) []*wire.Extent {
	if !c.wasAttempted {
		return extents
	}
	for _, extent := range extents {
		coded := extent.CloneVT()
		coded.IsCoded = true
		extents = append(extents, coded)
	}
	return extents
}
