package content

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/base/diskcache"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxFetchesInFlight limits the parallel requests of one read.
	maxFetchesInFlight = 16
	// A file that has changed within minReferenceAge is probably the output of a stage, which is read once.
	// Caching it would take new memory, whose first use can cost a virtual machine more than the fetch.
	minReferenceAge = time.Minute
)

// fetchedFile names a file, and the class in which the cache keeps the bytes of its long and prefetched reads.
type fetchedFile struct {
	inode       uint64
	streamClass bytecache.Class
	// size and credit are set only for a Reader.
	size   int64
	credit *fetchCredit
}

// classifyFile uses the local clock, whose error can only cost fetches or memory.
func (v *View) classifyFile(header *wire.Value) fetchedFile {
	file := fetchedFile{inode: v.inode, streamClass: bytecache.Streamed, size: header.GetField(wire.ExtentFieldLength), credit: v.credit}
	if time.Since(time.Unix(0, header.GetField(schema.StatFieldChangeTime))) < minReferenceAge {
		file.streamClass = bytecache.SingleUse
	}
	return file
}

// ReadExtents fills destination with the bytes from offset on, as given by the
// sorted extents of inode. Bytes outside every extent are zeros. It returns
// kv.ErrBytesMissing if no replica has some source bytes.
func (s *Store) ReadExtents(ctx context.Context, inode uint64, extents []*wire.Extent, destination []byte, offset int64) error {
	return s.readExtents(ctx, fetchedFile{inode: inode, streamClass: bytecache.Streamed}, extents, destination, offset, nil)
}

func (s *Store) readExtents(ctx context.Context, file fetchedFile, extents []*wire.Extent, destination []byte, offset int64, copies *buffer.DeferredCopies) error {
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
	needsFetch := func(piece *wire.Extent) bool { return !s.cache.hasPiece(file.inode, piece) }
	if len(pieces) == 1 || !slices.ContainsFunc(pieces, needsFetch) {
		for _, piece := range pieces {
			if err := s.readPiece(ctx, file, piece, destination[piece.Offset-offset:], copies); err != nil {
				return err
			}
		}
		return nil
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxFetchesInFlight)
	for _, piece := range pieces {
		fetches.Go(func() error { return s.readPiece(ctx, file, piece, destination[piece.Offset-offset:], copies) })
	}
	return fetches.Wait()
}

// readPiece copies a source extent that crosses no piece boundary to the start of destination.
func (s *Store) readPiece(ctx context.Context, file fetchedFile, piece *wire.Extent, destination []byte, copies *buffer.DeferredCopies) error {
	cachedLength := s.cache.copyPrefix(ctx, file.inode, piece, destination[:piece.Length], copies)
	if cachedLength == piece.Length {
		return nil
	}
	missing := piece.Slice(piece.Offset+cachedLength, piece.GetEndOffset())
	memory, err := s.fetchBudget.reserve(ctx, missing.Length)
	if err != nil {
		return err
	}
	data, err := s.fetchPiece(ctx, file.inode, missing)
	defer memory.release(err == nil)
	if err != nil {
		return err
	}
	copies.Copy(destination[cachedLength:], data, 0)
	s.cache.addConsumedEntry(file, missing, data)
	s.recordMiss(file, missing)
	data.Release()
	return nil
}

func (s *Store) fetchPiece(ctx context.Context, inode uint64, piece *wire.Extent) (*buffer.Buffer, error) {
	source := diskcache.Key{inode, piece.SourceId}
	if data := s.diskCache.Find(source, piece.SourceOffset, int(piece.Length)); data != nil {
		return data, nil
	}
	data, err := s.chunks.ReadBytes(ctx, schema.GetExtentGroup(inode, piece),
		schema.IntentPrefix(inode, piece.SourceId, piece.SourceOffset), piece.SourceOffset, int(piece.Length))
	if err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of inode %#x: %w", piece.Length, piece.Offset, inode, err)
	}
	s.fetchedBytes.Add(piece.Length)
	s.diskCache.Add(source, piece.SourceOffset, data)
	return data, nil
}
