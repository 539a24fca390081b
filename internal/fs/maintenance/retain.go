package maintenance

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// findPrecedingSnapshot returns the timestamp of the newest named snapshot below recordTimestamp, or 0. That
// snapshot retains every intent of the record that an older one names. isKnown is false while a creation may change the result.
func findPrecedingSnapshot(snapshots *wire.SnapshotTimestamps, recordTimestamp int64) (timestamp int64, isKnown bool) {
	if pending := snapshots.GetPendingTimestamp(); pending != 0 && pending < recordTimestamp {
		return 0, false
	}
	if index, _ := slices.BinarySearch(snapshots.GetTimestamps(), recordTimestamp); index > 0 {
		timestamp = snapshots.Timestamps[index-1]
	}
	return timestamp, true
}

// retainIntents deletes the dead intents of record that are newer than snapshotTimestamp. It returns the
// operation that moves row to the retained index, or that deletes row if no intent remains.
func (c *Collector) retainIntents(ctx context.Context, row *wire.Row, record *wire.GarbageRecord, snapshotTimestamp int64) (*wire.Operation, error) {
	retention := &wire.Retention{SnapshotTimestamp: snapshotTimestamp}
	err := c.store.DeleteIntentsExcept(ctx, row.Group, record.DeadExtents, func(intent *wire.Extent, timestamp int64) bool {
		isRetained := timestamp <= snapshotTimestamp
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
