package content

import (
	"context"
	"fmt"
)

// Reader reads through one open handle of a file, and prefetches when its
// reads form scans. It is safe for concurrent use, and holds no resources.
type Reader struct {
	store   *Store
	inode   uint64
	planner readaheadPlanner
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
	readahead := r.planner.planReadahead(span{view.offset, view.endOffset})
	snapshot, upcoming, err := view.readSnapshot(ctx, readahead)
	if err != nil {
		return nil, err
	}
	view.snapshot = snapshot
	if upcoming != nil {
		r.store.startReadahead(classifyFile(r.inode, snapshot.header), &r.planner, readahead, upcoming)
	}
	return view, nil
}
