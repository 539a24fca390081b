package maintenance

import (
	"context"
	"fmt"
	"math"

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
		snapshotTimestamps, isKnown := listPrecedingSnapshots(snapshots, record.FirstTimestamp)
		if !isKnown || record.FirstTimestamp > oldestViewTimestamp {
			continue
		}
		garbage.SparseExtents = append(garbage.SparseExtents, record.SparseExtents...)
		change := kvclient.Delete(row.Group, row.Key)
		if len(snapshotTimestamps) == 0 {
			garbage.DeadExtents = append(garbage.DeadExtents, record.DeadExtents...)
		} else if change, err = c.retainIntents(ctx, row, record, snapshotTimestamps); err != nil {
			return err
		}
		recordChanges = append(recordChanges, change.WithGuards(kvclient.IsUnchanged(row.Value)))
	}
	if err := c.store.DeleteIntents(ctx, inode, garbage.DeadExtents); err != nil {
		return err
	}
	if err := c.mergeIntents(ctx, inode, garbage.SparseExtents, getNewestSnapshot(snapshots)); err != nil {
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
