package content

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// seekPageSize keeps a seek cheap in a file with many extents and many holes.
const seekPageSize = 256

// SeekData returns the first offset at or after offset that is not in a hole, or ErrPastEnd.
func (s *Store) SeekData(ctx context.Context, inode uint64, offset int64) (int64, error) {
	return seekData(ctx, s.kv.Read, inode, offset)
}

func seekData(ctx context.Context, read kvclient.ReadFunc, inode uint64, offset int64) (int64, error) {
	if offset >= 0 && offset < MaxFileSize {
		results, err := read(ctx, BuildExtentRead(inode, &wire.ExtentScan{Offset: offset, EndOffset: MaxFileSize, ExtentLimit: 1, OmitsData: true}))
		if err != nil {
			return 0, err
		}
		if err := checkAlive(inode, results[0].Value); err != nil {
			return 0, err
		}
		if len(results[0].Extents) > 0 {
			return results[0].Extents[0].Offset, nil
		}
	}
	return 0, fmt.Errorf("seek data from offset %d: %w", offset, ErrPastEnd)
}

// SeekHole returns the first offset at or after offset that is in a hole or is
// the size of the file. It returns ErrPastEnd if offset is not below the size.
// The bytes that it skips each held data at some time during the call.
func (s *Store) SeekHole(ctx context.Context, inode uint64, offset int64) (int64, error) {
	return seekHole(ctx, s.kv.Read, inode, offset)
}

func seekHole(ctx context.Context, read kvclient.ReadFunc, inode uint64, offset int64) (int64, error) {
	errPastEnd := fmt.Errorf("seek hole from offset %d: %w", offset, ErrPastEnd)
	if offset < 0 || offset >= MaxFileSize {
		return 0, errPastEnd
	}
	holeOffset := offset
	for page, err := range ScanExtents(ctx, read, inode, &wire.ExtentScan{Offset: offset, EndOffset: MaxFileSize, ExtentLimit: seekPageSize, OmitsData: true}) {
		if err != nil {
			return 0, err
		}
		if err := checkAlive(inode, page.Value); err != nil {
			return 0, err
		}
		size := page.Value.GetField(wire.ExtentFieldLength)
		if offset >= size {
			return 0, errPastEnd
		}
		if page.Value.GetField(wire.ExtentFieldCoveredBytes) == size || holeOffset >= size {
			return size, nil
		}
		for _, extent := range page.Extents {
			if extent.Offset > holeOffset {
				return holeOffset, nil
			}
			holeOffset = extent.GetEndOffset()
		}
	}
	return holeOffset, nil
}
