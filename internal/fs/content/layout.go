package content

import (
	"context"
	"iter"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Piece is an interval of a file whose bytes one group holds: an inline extent, or the part of an extent within one chunk.
type Piece struct {
	Offset, Length int64
	Group          uint64
}

// ScanPieces yields the pieces of inode in order of offset, and omits holes and lost extents. An error ends the sequence.
func ScanPieces(ctx context.Context, read kvclient.ReadFunc, inode uint64) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		for page, err := range ScanExtents(ctx, read, inode, &wire.ExtentScan{EndOffset: MaxFileSize, OmitsData: true}) {
			if err != nil {
				yield(Piece{}, err)
				return
			}
			for _, extent := range page.Extents {
				if extent.IsLost() {
					continue
				}
				if extent.SourceId == 0 {
					if !yield(Piece{extent.Offset, extent.Length, inode}, nil) {
						return
					}
					continue
				}
				for part := range SplitSource(extent, schema.ChunkSize) {
					if !yield(Piece{part.Offset, part.Length, schema.GetExtentGroup(inode, part)}, nil) {
						return
					}
				}
			}
		}
	}
}
