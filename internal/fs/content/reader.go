package content

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Reader reads through one open handle of a file, and prefetches when its
// reads form scans. It is safe for concurrent use, and holds no resources.
type Reader struct {
	store   *Store
	inode   uint64
	planner readaheadPlanner
	credit  fetchCredit
	spans   kvclient.SpanReader
}

// NewReader returns a Reader for inode.
func (s *Store) NewReader(inode uint64) *Reader {
	return &Reader{store: s, inode: inode}
}

// OpenView returns a snapshot of [offset, offset+length). The caller must Close it.
func (r *Reader) OpenView(ctx context.Context, offset, length int64) (*View, error) {
	return r.openView(ctx, offset, length, nil)
}

// OpenBytesView is OpenView for a caller that uses only the bytes, because the header may be outdated.
// A scan then needs no round trip for each read while other parts of the file are being written.
func (r *Reader) OpenBytesView(ctx context.Context, offset, length int64) (*View, error) {
	return r.openView(ctx, offset, length, &r.spans)
}

func (r *Reader) openView(ctx context.Context, offset, length int64, spans *kvclient.SpanReader) (*View, error) {
	if offset < 0 || length < 0 {
		return nil, fmt.Errorf("read at offset %d, length %d: %w", offset, length, ErrInvalidOffset)
	}
	view := &View{store: r.store, inode: r.inode, credit: &r.credit, spans: spans, offset: offset, endOffset: offset + min(length, max(MaxFileSize-offset, 0))}
	readahead := r.planner.planReadahead(span{view.offset, view.endOffset})
	snapshot, upcoming, err := view.readSnapshot(ctx, readahead)
	if err != nil {
		return nil, err
	}
	view.snapshot = snapshot
	size := snapshot.header.GetField(wire.ExtentFieldLength)
	r.credit.recordRead(min(view.endOffset, size)-offset, readahead, size)
	if upcoming != nil {
		r.store.startReadahead(view.classifyFile(snapshot.header), &r.planner, readahead, upcoming)
	}
	return view, nil
}
