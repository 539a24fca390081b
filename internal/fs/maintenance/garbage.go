package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// collectGarbage acts on the garbage records that are older than content.RetentionTime
// and than the snapshot of every view lease.
func (c *Collector) collectGarbage(ctx context.Context, inode uint64, rows []*wire.Row) error {
	oldestViewTimestamp, snapshots, err := c.findReaders(ctx, inode)
	if err != nil {
		return err
	}
	var (
		recordChanges []*wire.Operation
		// garbage collects the due records, without the dead extents that a named snapshot may name.
		garbage wire.GarbageRecord
	)
	for _, row := range rows {
		record := &wire.GarbageRecord{FirstTimestamp: row.Value.Timestamp}
		if err := record.UnmarshalVT(row.Value.Data); err != nil {
			return fmt.Errorf("decode garbage record %x: %w", row.Key, err)
		}
		snapshotTimestamp, isKnown := findPrecedingSnapshot(snapshots, record.FirstTimestamp)
		if !isKnown || record.FirstTimestamp > oldestViewTimestamp {
			continue
		}
		garbage.SparseExtents = append(garbage.SparseExtents, record.SparseExtents...)
		change := kvclient.Delete(row.Group, row.Key)
		if snapshotTimestamp == 0 {
			garbage.DeadExtents = append(garbage.DeadExtents, record.DeadExtents...)
		} else if change, err = c.retainIntents(ctx, row, record, snapshotTimestamp); err != nil {
			return err
		}
		recordChanges = append(recordChanges, change.WithGuards(kvclient.IsUnchanged(row.Value)))
	}
	if err := c.store.DeleteIntents(ctx, inode, garbage.DeadExtents); err != nil {
		return err
	}
	// A merge only saves space, so a full disk must not keep the records from going.
	if err := c.mergeIntents(ctx, inode, garbage.SparseExtents); err != nil && !errors.Is(err, kvclient.ErrNoSpace) {
		return err
	}
	return c.kv.CommitByGroup(ctx, recordChanges)
}

// findReaders returns the result of findOldestView, and the named snapshots of the inode's range.
// It follows the read of the garbage records, so a snapshot that it omits is newer than they are.
func (c *Collector) findReaders(ctx context.Context, inode uint64) (oldestViewTimestamp int64, snapshots *wire.SnapshotTimestamps, err error) {
	results, err := c.kv.Read(ctx,
		kvclient.ScanKeys(inode, schema.ViewLeasePrefix(), wire.GetPrefixEnd(schema.ViewLeasePrefix()), 1),
		kvclient.ScanNamedSnapshots(inode))
	if err != nil {
		return 0, nil, err
	}
	if oldestViewTimestamp = math.MaxInt64; len(results[0].Rows) > 0 {
		oldestViewTimestamp, err = c.findOldestView(ctx, inode)
	}
	return oldestViewTimestamp, results[1].NamedSnapshots, err
}

// findOldestView returns the lowest snapshot timestamp of the inode's view leases, or math.MaxInt64.
func (c *Collector) findOldestView(ctx context.Context, inode uint64) (int64, error) {
	oldestTimestamp := int64(math.MaxInt64)
	err := c.kv.VisitPrefix(ctx, inode, schema.ViewLeasePrefix(), func(rows []*wire.Row) error {
		for _, row := range rows {
			oldestTimestamp = min(oldestTimestamp, row.Value.GetField(schema.ViewLeaseFieldTimestamp))
		}
		return nil
	})
	return oldestTimestamp, err
}

// expireViewLeases records one more missed renewal in each lease, or deletes it after the last.
// A period begins only when its predecessor is committed, so an outage of any length counts as at most one.
func (c *Collector) expireViewLeases(ctx context.Context, _ uint64, rows []*wire.Row) error {
	operations := make([]*wire.Operation, len(rows))
	for index, row := range rows {
		operation := kvclient.Delete(row.Group, row.Key)
		if missedCount := row.Value.GetField(schema.ViewLeaseFieldMissedRenewalCount) + 1; 0 < missedCount && missedCount < content.LeasePeriodCount {
			operation = kvclient.Update(row.Group, row.Key, kvclient.SetField(schema.ViewLeaseFieldMissedRenewalCount, missedCount))
		}
		operations[index] = operation.WithGuards(kvclient.IsUnchanged(row.Value))
	}
	return c.kv.CommitByGroup(ctx, operations)
}

// mergeIntents rewrites what remains of the intents that are still sparse, which releases them.
func (c *Collector) mergeIntents(ctx context.Context, inode uint64, intents []*wire.Extent) error {
	slices.SortFunc(intents, func(left, right *wire.Extent) int {
		return cmp.Or(cmp.Compare(left.Offset, right.Offset), cmp.Compare(left.SourceId, right.SourceId))
	})
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(kvclient.MaxParallelBatches)
	// The intents of one window are merged together, because a rewrite may cover the whole window.
	for len(intents) > 0 {
		windowEndOffset := content.GetNextBoundary(intents[0].Offset, content.PieceSize)
		count := sort.Search(len(intents), func(index int) bool { return intents[index].Offset >= windowEndOffset })
		batch := slices.CompactFunc(intents[:count], (*wire.Extent).HasSameLocation)
		merges.Go(func() error { return c.mergeWindow(ctx, inode, windowEndOffset-content.PieceSize, batch) })
		intents = intents[count:]
	}
	return merges.Wait()
}

// mergeWindow merges the intents that begin in the window at offset.
func (c *Collector) mergeWindow(ctx context.Context, inode uint64, offset int64, intents []*wire.Extent) error {
	scan := &wire.ExtentScan{Offset: offset, AcceptsCheckpoint: true}
	for _, intent := range intents {
		scan.EndOffset = max(scan.EndOffset, content.GetNextBoundary(intent.GetEndOffset()-1, content.PieceSize))
	}
	var sources content.SourceAllocator
	for page, err := range content.ScanExtents(ctx, c.kv.Read, inode, scan) {
		if err != nil || !content.IsAlive(page.Value) {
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
				return intent.SourceId == extent.SourceId && intent.ContainsSource(extent)
			})
		})
		if err := c.store.RewriteSpans(ctx, inode, page, spans, &sources); err != nil {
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
