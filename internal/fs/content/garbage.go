package content

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// collectGarbage acts on the garbage records that are older than retentionTime
// and than the snapshot of every view lease.
func (s *Store) collectGarbage(ctx context.Context, inode uint64, rows []*wire.Row) error {
	oldestViewTimestamp, err := s.findOldestView(ctx, inode)
	if err != nil {
		return err
	}
	var (
		dueRows []*wire.Row
		// Unmarshaling appends to the repeated fields, so garbage collects all due records.
		garbage wire.GarbageRecord
	)
	for _, row := range rows {
		if row.Value.Timestamp <= oldestViewTimestamp {
			if err := garbage.UnmarshalVT(row.Value.Data); err != nil {
				return fmt.Errorf("decode garbage record %x: %w", row.Key, err)
			}
			dueRows = append(dueRows, row)
		}
	}
	if err := s.deleteIntents(ctx, inode, garbage.DeadExtents); err != nil {
		return err
	}
	// A merge only saves space, so a full disk must not keep the records from going.
	if err := s.mergeIntents(ctx, inode, garbage.SparseExtents); err != nil && !errors.Is(err, kvclient.ErrNoSpace) {
		return err
	}
	return s.deleteUnchangedRows(ctx, inode, dueRows)
}

// findOldestView returns the lowest snapshot timestamp of the inode's view leases, or math.MaxInt64.
func (s *Store) findOldestView(ctx context.Context, inode uint64) (int64, error) {
	oldestTimestamp := int64(math.MaxInt64)
	err := s.visitRows(ctx, []*wire.Read{kvclient.ScanKeys(inode, schema.ViewLeasePrefix(), wire.GetPrefixEnd(schema.ViewLeasePrefix()), 0)},
		func(_ int, row *wire.Row) {
			oldestTimestamp = min(oldestTimestamp, row.Value.GetField(schema.ViewLeaseFieldTimestamp))
		})
	return oldestTimestamp, err
}

// deleteIntents deletes the intents that lie wholly within one of the dead extents.
func (s *Store) deleteIntents(ctx context.Context, inode uint64, deadExtents []*wire.Extent) error {
	parts := func(yield func(*wire.Extent) bool) {
		for _, extent := range deadExtents {
			for part := range splitSource(extent, schema.ChunkSize) {
				if !yield(part) {
					return
				}
			}
		}
	}
	for batch := range slices.Chunk(slices.Collect(parts), maxBatchLength) {
		scans := make([]*wire.Read, len(batch))
		for index, part := range batch {
			group, key, endKey := getIntentBounds(inode, part)
			scans[index] = kvclient.ScanKeys(group, key, endKey, 0)
		}
		var deletions []*wire.Operation
		err := s.visitRows(ctx, scans, func(index int, row *wire.Row) {
			if containsSource(batch[index], locateIntent(row, batch[index])) {
				deletions = append(deletions, kvclient.Delete(row.Group, row.Key))
			}
		})
		if err != nil {
			return err
		}
		if err := s.commitByGroup(ctx, deletions); err != nil {
			return err
		}
	}
	return nil
}

// visitRows visits every row of each scan, with the index of that scan.
func (s *Store) visitRows(ctx context.Context, scans []*wire.Read, visit func(scanIndex int, row *wire.Row)) error {
	results, err := s.kv.Read(ctx, scans...)
	if err != nil {
		return err
	}
	for index, page := range results {
		for {
			for _, row := range page.Rows {
				visit(index, row)
			}
			if !page.IsTruncated {
				break
			}
			nextKey := append(slices.Clip(page.Rows[len(page.Rows)-1].Key), 0)
			pages, err := s.kv.Read(ctx, kvclient.ScanKeys(scans[index].Group, nextKey, scans[index].GetScan().EndKey, 0))
			if err != nil {
				return err
			}
			page = pages[0]
		}
	}
	return nil
}

// mergeIntents rewrites what remains of the intents that are still sparse, which releases them.
func (s *Store) mergeIntents(ctx context.Context, inode uint64, intents []*wire.Extent) error {
	slices.SortFunc(intents, func(left, right *wire.Extent) int {
		return cmp.Or(cmp.Compare(left.Offset, right.Offset), cmp.Compare(left.SourceId, right.SourceId))
	})
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(maxParallelCommits)
	// The intents of one window are merged together, because a rewrite may cover the whole window.
	for len(intents) > 0 {
		windowEndOffset := getNextBoundary(intents[0].Offset, pieceSize)
		count := sort.Search(len(intents), func(index int) bool { return intents[index].Offset >= windowEndOffset })
		batch := slices.CompactFunc(intents[:count], hasSameLocation)
		merges.Go(func() error { return s.mergeWindow(ctx, inode, windowEndOffset-pieceSize, batch) })
		intents = intents[count:]
	}
	return merges.Wait()
}

// mergeWindow merges the intents that begin in the window at offset.
func (s *Store) mergeWindow(ctx context.Context, inode uint64, offset int64, intents []*wire.Extent) error {
	scan := &wire.ExtentScan{Offset: offset}
	for _, intent := range intents {
		scan.EndOffset = max(scan.EndOffset, getNextBoundary(intent.GetEndOffset()-1, pieceSize))
	}
	var sources sourceAllocator
	for page, err := range ScanExtents(ctx, s.kv.Read, inode, scan) {
		if err != nil || !isAlive(page.Value) {
			return err
		}
		sparse := slices.DeleteFunc(slices.Clone(intents), func(intent *wire.Extent) bool {
			return countLiveBytes(intent, page.Extents) >= intent.Length/2
		})
		// A source extent may span several intents, and only the sparse ones are worth copying.
		var extents []*wire.Extent
		for _, extent := range page.Extents {
			extents = append(extents, splitAtIntents(extent, sparse)...)
		}
		spans := planRewrite(extents, func(extent *wire.Extent) bool {
			return slices.ContainsFunc(sparse, func(intent *wire.Extent) bool {
				return intent.SourceId == extent.SourceId && containsSource(intent, extent)
			})
		})
		if err := s.rewriteSpans(ctx, inode, page, spans, &sources); err != nil {
			return err
		}
	}
	return nil
}

// splitAtIntents cuts extent at the bounds of those intents, sorted by offset, that share its source.
func splitAtIntents(extent *wire.Extent, intents []*wire.Extent) []*wire.Extent {
	var parts []*wire.Extent
	for _, intent := range intents {
		for _, offset := range []int64{intent.Offset, intent.GetEndOffset()} {
			if intent.SourceId == extent.SourceId && extent.Offset < offset && offset < extent.GetEndOffset() {
				parts = append(parts, extent.Slice(extent.Offset, offset))
				extent = extent.Slice(offset, extent.GetEndOffset())
			}
		}
	}
	return append(parts, extent)
}
