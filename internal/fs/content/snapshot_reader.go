package content

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/nereidfs/nereid/internal/base/bytecache"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// SnapshotReader reads a file of a named snapshot. The snapshot retains the source bytes, so the
// reader needs no View and no lease. It is safe for concurrent use, and holds no resources.
type SnapshotReader struct {
	store   *Store
	read    kvclient.ReadFunc
	inode   uint64
	size    int64
	planner readaheadPlanner
}

// NewSnapshotReader returns a reader of inode, which has size bytes in the snapshot of read.
func (s *Store) NewSnapshotReader(read kvclient.ReadFunc, inode uint64, size int64) *SnapshotReader {
	return &SnapshotReader{store: s, read: read, inode: inode, size: size}
}

// ReadAt returns a count below len(destination) only at the end of the file, which is no error.
func (r *SnapshotReader) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	if plan := r.planner.planReadahead(span{offset, offset + int64(len(destination))}); plan != nil && plan.buildScan().Offset < r.size {
		results, err := r.read(ctx, BuildExtentRead(r.inode, plan.buildScan()))
		if err != nil {
			return 0, err
		}
		r.store.startReadahead(fetchedFile{inode: r.inode, streamClass: bytecache.Streamed}, &r.planner, plan, results[0])
	}
	return r.ReadWithoutReadahead(ctx, destination, offset)
}

// ReadWithoutReadahead is ReadAt for a caller that reads several intervals in parallel.
func (r *SnapshotReader) ReadWithoutReadahead(ctx context.Context, destination []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("read at offset %d: %w", offset, ErrInvalidOffset)
	}
	offset = min(offset, r.size)
	destination = destination[:min(int64(len(destination)), r.size-offset)]
	if len(destination) == 0 {
		return 0, r.checkSnapshot(ctx)
	}
	endOffset := offset + int64(len(destination))
	var extents []*wire.Extent
	for page, err := range ScanExtents(ctx, r.read, r.inode, &wire.ExtentScan{Offset: offset, EndOffset: endOffset}) {
		if err != nil {
			return 0, err
		}
		extents = append(extents, page.Extents...)
	}
	if err := r.readExtents(ctx, extents, destination, offset); err != nil {
		return 0, err
	}
	return len(destination), nil
}

// readExtents reports the deletion of the snapshot, if the deletion explains missing bytes.
func (r *SnapshotReader) readExtents(ctx context.Context, extents []*wire.Extent, destination []byte, offset int64) error {
	err := r.store.ReadExtents(ctx, r.inode, extents, destination, offset)
	if errors.Is(err, kvclient.ErrBytesMissing) {
		return cmp.Or(r.checkSnapshot(ctx), err)
	}
	return err
}

func (r *SnapshotReader) checkSnapshot(ctx context.Context) error {
	_, err := r.read(ctx, kvclient.ReadKey(r.inode, schema.StatKey()))
	return err
}

// HasSameBytes compares two versions of one inode. It reads only the intervals whose extents differ.
func (r *SnapshotReader) HasSameBytes(ctx context.Context, other *SnapshotReader) (bool, error) {
	if r.size != other.size {
		return false, nil
	}
	cursor, otherCursor := r.openCursor(ctx), other.openCursor(ctx)
	defer cursor.stopScan()
	defer otherCursor.stopScan()
	for offset := int64(0); offset < r.size; {
		extents, endOffset, err := cursor.findInterval(offset)
		if err != nil {
			return false, err
		}
		otherExtents, otherEndOffset, err := otherCursor.findInterval(offset)
		if err != nil {
			return false, err
		}
		if endOffset = min(endOffset, otherEndOffset, r.size); !hasSameSource(extents, otherExtents, offset, endOffset) {
			endOffset = min(endOffset, offset+schema.ChunkSize)
			data, otherData := make([]byte, endOffset-offset), make([]byte, endOffset-offset)
			err := errors.Join(r.readExtents(ctx, extents, data, offset), other.readExtents(ctx, otherExtents, otherData, offset))
			if err != nil || !bytes.Equal(data, otherData) {
				return false, err
			}
		}
		offset = endOffset
	}
	return true, nil
}

// hasSameSource reports whether two results of findInterval are both holes, or name the same source bytes in [offset, endOffset).
func hasSameSource(extents, otherExtents []*wire.Extent, offset, endOffset int64) bool {
	if len(extents) == 0 || len(otherExtents) == 0 {
		return len(extents) == len(otherExtents)
	}
	return extents[0].SourceId != 0 && extents[0].Slice(offset, endOffset).HasSameLocation(otherExtents[0].Slice(offset, endOffset))
}

// extentCursor passes over an extent map once, and holds one page of it.
type extentCursor struct {
	readPage func() (*wire.ReadResult, error, bool)
	stopScan func()
	page     []*wire.Extent
}

func (r *SnapshotReader) openCursor(ctx context.Context) *extentCursor {
	readPage, stopScan := iter.Pull2(ScanExtents(ctx, r.read, r.inode, &wire.ExtentScan{EndOffset: MaxFileSize}))
	return &extentCursor{readPage: readPage, stopScan: stopScan}
}

// findInterval returns the one extent that contains offset, or none in a hole, and the end of that extent or hole.
func (c *extentCursor) findInterval(offset int64) (extents []*wire.Extent, endOffset int64, _ error) {
	for c.page = FindOverlapping(c.page, offset, MaxFileSize); len(c.page) == 0; {
		page, err, hasPage := c.readPage()
		if err != nil || !hasPage {
			return nil, MaxFileSize, err
		}
		c.page = page.Extents
	}
	if c.page[0].Offset > offset {
		return nil, c.page[0].Offset, nil
	}
	return c.page[:1], c.page[0].GetEndOffset(), nil
}

// SeekData is Store.SeekData in the snapshot.
func (r *SnapshotReader) SeekData(ctx context.Context, offset int64) (int64, error) {
	return seekData(ctx, r.read, r.inode, offset)
}

// SeekHole is Store.SeekHole in the snapshot.
func (r *SnapshotReader) SeekHole(ctx context.Context, offset int64) (int64, error) {
	return seekHole(ctx, r.read, r.inode, offset)
}
