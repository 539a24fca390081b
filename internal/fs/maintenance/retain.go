package maintenance

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// listPrecedingSnapshots returns the timestamps of the named snapshots below recordTimestamp,
// in ascending order. isKnown is false while a creation may change the result.
func listPrecedingSnapshots(snapshots *wire.SnapshotTimestamps, recordTimestamp int64) (timestamps []int64, isKnown bool) {
	if pending := snapshots.GetPendingTimestamp(); pending != 0 && pending < recordTimestamp {
		return nil, false
	}
	index, _ := slices.BinarySearch(snapshots.GetTimestamps(), recordTimestamp)
	return snapshots.GetTimestamps()[:index], true
}

// mayHaveName returns false only if inode has no name in the snapshot, which then cannot open it.
func (c *Collector) mayHaveName(ctx context.Context, inode uint64, snapshotTimestamp int64) bool {
	results, err := kvclient.NewNamedSnapshotReader(c.kv, snapshotTimestamp)(ctx, kvclient.ReadKey(inode, schema.StatKey()))
	return err != nil || results[0].Value.GetField(schema.StatFieldLinkCount) > 0
}

// retainIntents finds the newest of snapshotTimestamps in which the file has a name. That snapshot retains every intent of record that
// an older one names. It deletes the newer intents, and returns the operation that moves row to the retained index, or deletes it if none remains.
func (c *Collector) retainIntents(ctx context.Context, row *wire.Row, record *wire.GarbageRecord, snapshotTimestamps []int64) (*wire.Operation, error) {
	retention := &wire.Retention{}
	err := c.store.DeleteIntentsExcept(ctx, row.Group, record.DeadExtents, func(intent *wire.Extent, timestamp int64) bool {
		// Only a snapshot that is not older than an intent needs a read.
		for retention.SnapshotTimestamp == 0 && len(snapshotTimestamps) > 0 && timestamp <= snapshotTimestamps[len(snapshotTimestamps)-1] {
			newest := snapshotTimestamps[len(snapshotTimestamps)-1]
			if snapshotTimestamps = snapshotTimestamps[:len(snapshotTimestamps)-1]; c.mayHaveName(ctx, row.Group, newest) {
				retention.SnapshotTimestamp = newest
			}
		}
		isRetained := retention.SnapshotTimestamp != 0 && timestamp <= retention.SnapshotTimestamp
		if isRetained {
			retention.ByteCount += intent.Length
		}
		return isRetained
	})
	if err != nil {
		return nil, err
	}
	if retention.ByteCount == 0 {
		return kvclient.Delete(row.Group, row.Key), nil
	}
	encoded, _ := (&wire.GarbageRecord{DeadExtents: record.DeadExtents, FirstTimestamp: record.FirstTimestamp}).MarshalVT() // Generated marshaling cannot fail.
	return kvclient.Put(row.Group, row.Key, &wire.Value{Data: encoded, Retention: retention}).WithoutMark(), nil
}
