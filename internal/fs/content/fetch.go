package content

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxFetchesInFlight limits the parallel requests of one read.
	maxFetchesInFlight = 16
	// The bytes of a read of up to maxCachedReadLength stay in the cache, for skewed random reads.
	maxCachedReadLength = 256 << 10
)

// ReadExtents fills destination with the bytes from offset on, as given by the
// sorted extents of inode. Bytes outside every extent are zeros. It returns
// kv.ErrBytesMissing if no replica has some source bytes.
func (s *Store) ReadExtents(ctx context.Context, inode uint64, extents []*wire.Extent, destination []byte, offset int64) error {
	return s.readExtents(ctx, inode, extents, destination, offset, nil)
}

func (s *Store) readExtents(ctx context.Context, inode uint64, extents []*wire.Extent, destination []byte, offset int64, copies *buffer.DeferredCopies) error {
	var pieces []*wire.Extent
	endOffset, filledOffset := offset+int64(len(destination)), offset
	for _, extent := range FindOverlapping(extents, offset, endOffset) {
		part := extent.Slice(offset, endOffset)
		clear(destination[filledOffset-offset : part.Offset-offset])
		filledOffset = part.GetEndOffset()
		if part.SourceId == 0 {
			copy(destination[part.Offset-offset:], part.Data)
			continue
		}
		for piece := range SplitSource(part, PieceSize) {
			pieces = append(pieces, piece)
		}
	}
	clear(destination[filledOffset-offset:])

	// Only several fetches are worth the handovers to other goroutines.
	needsFetch := func(piece *wire.Extent) bool { return !s.cache.hasPiece(inode, piece) }
	if len(pieces) == 1 || !slices.ContainsFunc(pieces, needsFetch) {
		for _, piece := range pieces {
			if err := s.readPiece(ctx, inode, piece, destination[piece.Offset-offset:], copies); err != nil {
				return err
			}
		}
		return nil
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxFetchesInFlight)
	for _, piece := range pieces {
		fetches.Go(func() error { return s.readPiece(ctx, inode, piece, destination[piece.Offset-offset:], copies) })
	}
	return fetches.Wait()
}

// readPiece copies a source extent that crosses no piece boundary to the start of destination.
func (s *Store) readPiece(ctx context.Context, inode uint64, piece *wire.Extent, destination []byte, copies *buffer.DeferredCopies) error {
	cachedLength := s.cache.copyPrefix(ctx, inode, piece, destination[:piece.Length], copies)
	if cachedLength == piece.Length {
		return nil
	}
	missing := piece.Slice(piece.Offset+cachedLength, piece.GetEndOffset())
	memory, err := s.fetchBudget.reserve(ctx, missing.Length)
	if err != nil {
		return err
	}
	data, err := s.fetchPiece(ctx, inode, missing)
	defer memory.release(err == nil)
	if err != nil {
		return err
	}
	copies.Copy(destination[cachedLength:], data, 0)
	if missing.Length <= maxCachedReadLength {
		s.cache.addConsumedEntry(inode, missing, data)
	}
	data.Release()
	return nil
}

func (s *Store) fetchPiece(ctx context.Context, inode uint64, piece *wire.Extent) (*buffer.Buffer, error) {
	data, err := s.chunks.ReadBytes(ctx, schema.GetExtentGroup(inode, piece),
		schema.IntentPrefix(inode, piece.SourceId, piece.SourceOffset), piece.SourceOffset, int(piece.Length))
	if err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of inode %#x: %w", piece.Length, piece.Offset, inode, err)
	}
	return data, nil
}

// prefetchExtents starts to fetch the source bytes in [offset, endOffset) into
// the cache. It returns the offset at which the cache had no more room, or endOffset.
func (s *Store) prefetchExtents(inode uint64, extents []*wire.Extent, offset, endOffset int64) int64 {
	for _, extent := range FindOverlapping(extents, offset, endOffset) {
		if extent.SourceId == 0 {
			continue
		}
		for piece := range SplitSource(extent.Slice(offset, endOffset), PieceSize) {
			entry, hasRoom := s.cache.reserveEntry(inode, piece)
			if !hasRoom {
				return piece.Offset
			}
			if entry == nil {
				continue
			}
			isStarted := s.tasks.StartTask(func() {
				// A reader that finds no data fetches the bytes itself, and reports the error.
				data, _ := s.fetchPiece(s.lifetime, inode, entry.extent)
				s.cache.completeEntry(entry, data)
			})
			if !isStarted {
				s.cache.completeEntry(entry, nil)
			}
		}
	}
	return endOffset
}
