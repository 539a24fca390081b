package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// mergeRetryInterval is the pause after a deferred merge has lacked space again.
	mergeRetryInterval = content.RetentionTime
	// A node copies up to these bytes without SpaceChecker. Such a merge frees at least twice as
	// many, so nearly full disks regain the space of truncated files, and then admit the others.
	uncheckedMergeBytesPerSecond = 128 << 10
	uncheckedMergeBurstBytes     = schema.ChunkSize / 2
)

// mergeIntents rewrites what remains of the intents that are still sparse, which releases them. It leaves
// a deferred merge for those that lack space. snapshotTimestamp is that of the newest named snapshot, or 0.
func (c *Collector) mergeIntents(ctx context.Context, inode uint64, intents []*wire.Extent, snapshotTimestamp int64) error {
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
		merges.Go(func() error {
			_, err := c.mergeWindow(ctx, inode, batch, snapshotTimestamp)
			if errors.Is(err, kvclient.ErrNoSpace) {
				encoded, _ := (&wire.GarbageRecord{SparseExtents: batch}).MarshalVT() // Generated marshaling cannot fail.
				value := &wire.Value{Data: encoded, Fields: []int64{schema.GarbageRecordFieldIsDeferredMerge: 1}}
				_, err = c.kv.CommitIdempotent(ctx, kvclient.Put(inode, schema.GarbageRecordKey(c.kv.NewID()), value).WithMark())
			}
			return err
		})
		intents = intents[count:]
	}
	return merges.Wait()
}

// matchDeferredMerge gives the deferred merges their own tasks, so that they delay no deletion, which frees their space.
func matchDeferredMerge(row *wire.Row) (subject, bool) {
	key, isGarbageRecord := matchGarbageRecord(row)
	return key, isGarbageRecord && row.Value.GetField(schema.GarbageRecordFieldIsDeferredMerge) != 0
}

// repeatMerges deletes the record of each deferred merge that succeeds. The merge of intents that a named
// snapshot retains would free nothing, so without space its record waits in the retained index.
func (c *Collector) repeatMerges(ctx context.Context, inode uint64, rows []*wire.Row) error {
	results, err := c.kv.Read(ctx, kvclient.ScanNamedSnapshots(inode))
	if err != nil {
		return err
	}
	snapshotTimestamp := getNewestSnapshot(results[0].NamedSnapshots)
	for _, row := range rows {
		record := &wire.GarbageRecord{}
		if err := record.UnmarshalVT(row.Value.Data); err != nil {
			return fmt.Errorf("decode garbage record %x: %w", row.Key, err)
		}
		change := kvclient.Delete(row.Group, row.Key)
		switch isRetained, err := c.mergeWindow(ctx, inode, record.SparseExtents, snapshotTimestamp); {
		case err == nil:
		case !errors.Is(err, kvclient.ErrNoSpace):
			return err
		case isRetained:
			value := &wire.Value{Data: row.Value.Data, Fields: row.Value.Fields, Retention: &wire.Retention{SnapshotTimestamp: snapshotTimestamp}}
			change = kvclient.Put(row.Group, row.Key, value).WithoutMark()
		default:
			clock.Sleep(ctx, mergeRetryInterval)
			return nil
		}
		if err := c.kv.CommitByGroup(ctx, []*wire.Operation{change.WithGuards(kvclient.IsUnchanged(row.Value))}); err != nil {
			return err
		}
	}
	return nil
}

// mergeWindow merges intents, which are sorted and begin in one window of content.PieceSize. isRetained reports that a named snapshot may have one.
func (c *Collector) mergeWindow(ctx context.Context, inode uint64, intents []*wire.Extent, snapshotTimestamp int64) (isRetained bool, err error) {
	if snapshotTimestamp != 0 {
		if isRetained, err = c.store.HasIntentUpTo(ctx, inode, intents, snapshotTimestamp); err != nil {
			return false, err
		}
	}
	scan := &wire.ExtentScan{Offset: intents[0].Offset - intents[0].Offset%content.PieceSize, AcceptsCheckpoint: true}
	for _, intent := range intents {
		scan.EndOffset = max(scan.EndOffset, content.GetNextBoundary(intent.GetEndOffset()-1, content.PieceSize))
	}
	var sources content.SourceAllocator
	for page, err := range content.ScanExtents(ctx, c.kv.Read, inode, scan) {
		if err != nil || !content.IsAlive(page.Value) {
			return isRetained, err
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
		store := c.checkedStore
		if isRetained {
			store = c.duplicateStore
		} else if c.uncheckedMerges.AllowN(time.Now(), int(countSpanBytes(spans))) {
			store = c.store
		}
		if err := store.RewriteSpans(ctx, inode, page, spans, &sources); err != nil {
			return isRetained, err
		}
	}
	return isRetained, nil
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
