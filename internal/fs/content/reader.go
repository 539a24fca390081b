package content

import (
	"context"
	"fmt"
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxReadaheadBytes limits how far one Reader or View prefetches.
	maxReadaheadBytes = 32 << 20
	// readaheadGrowth is the ratio of the readahead to the bytes read sequentially so far.
	readaheadGrowth = 4
	// readaheadExtentLimit bounds the cost of readahead in a fragmented file.
	readaheadExtentLimit = 256
)

// Reader reads through one open handle of a file, and prefetches when its
// reads are sequential. It is safe for concurrent use, and holds no resources.
type Reader struct {
	store *Store
	inode uint64

	mutex sync.Mutex
	// The latest views have covered [sequenceOffset, nextOffset) in order.
	sequenceOffset, nextOffset int64
	// prefetchedOffset is the end of the readahead for that sequence.
	prefetchedOffset int64
}

// NewReader returns a Reader for inode.
func (s *Store) NewReader(inode uint64) *Reader {
	return &Reader{store: s, inode: inode}
}

// OpenView returns a snapshot of [offset, offset+length). The caller must Close it.
func (r *Reader) OpenView(ctx context.Context, offset, length int64) (*View, error) {
	if offset < 0 || length < 0 {
		return nil, fmt.Errorf("read at offset %d, length %d: %w", offset, length, ErrInvalidOffset)
	}
	view := &View{store: r.store, inode: r.inode, offset: offset, endOffset: offset + min(length, max(MaxFileSize-offset, 0))}
	readahead := r.planReadahead(view.offset, view.endOffset)
	snapshot, upcoming, err := view.readSnapshot(ctx, readahead)
	if err != nil {
		return nil, err
	}
	view.snapshot = snapshot
	if upcoming != nil {
		if upcoming.IsTruncated {
			readahead.EndOffset = upcoming.Extents[len(upcoming.Extents)-1].GetEndOffset()
		}
		reachedOffset := r.store.prefetchExtents(r.inode, upcoming.Extents, readahead.Offset, readahead.EndOffset)
		r.mutex.Lock()
		r.prefetchedOffset = reachedOffset
		r.mutex.Unlock()
	}
	return view, nil
}

// planReadahead records a read, and returns the span to prefetch, or nil. The
// span is refilled by quarters, so that most small reads scan no extra extents.
func (r *Reader) planReadahead(offset, endOffset int64) *wire.ExtentScan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if offset != r.nextOffset {
		r.sequenceOffset, r.prefetchedOffset = offset, 0
	}
	r.nextOffset = endOffset
	// A longer view prefetches within its own span.
	if offset == r.sequenceOffset || endOffset-offset > maxReadaheadBytes {
		return nil
	}
	window := min(endOffset-r.sequenceOffset, maxReadaheadBytes/readaheadGrowth) * readaheadGrowth
	if r.prefetchedOffset >= endOffset+window*3/4 || offset >= MaxFileSize {
		return nil
	}
	return &wire.ExtentScan{
		Offset:      max(offset, r.prefetchedOffset),
		EndOffset:   GetNextBoundary(endOffset+window-1, PieceSize),
		ExtentLimit: readaheadExtentLimit,
		OmitsData:   true,
	}
}
