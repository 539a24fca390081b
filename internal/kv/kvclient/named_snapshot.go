package kvclient

import (
	"context"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// NewNamedSnapshotReader returns the reads of metadata groups at the named snapshot with timestamp.
// They take no lease or hold, and fail with ErrNamedSnapshotDeleted or ErrNamedSnapshotDamaged.
func NewNamedSnapshotReader(client *Client, timestamp int64) ReadFunc {
	return func(ctx context.Context, reads ...*wire.Read) ([]*wire.ReadResult, error) {
		return client.executeReads(ctx, &readBatch{timestamp: timestamp, isNamedSnapshot: true, reads: reads})
	}
}

// ScanNamedSnapshots returns the read of the timestamps of the named snapshots that the range of group lists.
func ScanNamedSnapshots(group uint64) *wire.Read {
	return &wire.Read{Group: group, Selection: &wire.Read_NamedSnapshotScan{NamedSnapshotScan: &wire.NamedSnapshotScan{}}}
}
