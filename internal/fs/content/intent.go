package content

import (
	"context"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// BuildUnmarkOperations returns the idempotent operations that unmark the intents of extent that are older than timestamp.
func BuildUnmarkOperations(inode uint64, extent *wire.Extent, timestamp int64) []*wire.Operation {
	var operations []*wire.Operation
	for part := range SplitSource(extent, schema.ChunkSize) {
		group, key, endKey := getIntentBounds(inode, part)
		operations = append(operations, kvclient.ClearMarks(group, key, endKey, timestamp))
	}
	return operations
}

// DeleteIntents deletes the intents that lie wholly within one of the dead extents.
func (s *Store) DeleteIntents(ctx context.Context, inode uint64, deadExtents []*wire.Extent) error {
	return s.DeleteIntentsExcept(ctx, inode, deadExtents, func(*wire.Extent, int64) bool { return false })
}

// DeleteIntentsExcept is DeleteIntents for the intents that isRetained rejects.
// The timestamp that isRetained receives is at most that of the intent's commit (invariant 2).
func (s *Store) DeleteIntentsExcept(ctx context.Context, inode uint64, deadExtents []*wire.Extent, isRetained func(intent *wire.Extent, timestamp int64) bool) error {
	for batch := range slices.Chunk(splitAtChunks(deadExtents), kvclient.MaxBatchLength) {
		var deletions []*wire.Operation
		err := s.visitIntents(ctx, inode, batch, func(intent *wire.Extent, row *wire.Row) {
			if !isRetained(intent, GetStagingTimestamp(row.Value)) {
				deletions = append(deletions, kvclient.Delete(row.Group, row.Key))
			}
		})
		if err != nil {
			return err
		}
		if err := s.kv.CommitByGroup(ctx, deletions); err != nil {
			return err
		}
	}
	return nil
}

// HasIntentUpTo reports whether one of the intents exists and has a GetStagingTimestamp of at most timestamp.
func (s *Store) HasIntentUpTo(ctx context.Context, inode uint64, intents []*wire.Extent, timestamp int64) (hasIntent bool, err error) {
	for batch := range slices.Chunk(splitAtChunks(intents), kvclient.MaxBatchLength) {
		err = s.visitIntents(ctx, inode, batch, func(_ *wire.Extent, row *wire.Row) {
			hasIntent = hasIntent || GetStagingTimestamp(row.Value) <= timestamp
		})
		if hasIntent || err != nil {
			break
		}
	}
	return hasIntent, err
}

func splitAtChunks(extents []*wire.Extent) (parts []*wire.Extent) {
	for _, extent := range extents {
		parts = slices.AppendSeq(parts, SplitSource(extent, schema.ChunkSize))
	}
	return parts
}

// visitIntents visits the intents that lie wholly within one of parts, a batch of the result of splitAtChunks.
func (s *Store) visitIntents(ctx context.Context, inode uint64, parts []*wire.Extent, visit func(intent *wire.Extent, row *wire.Row)) error {
	scans := make([]*wire.Read, len(parts))
	for index, part := range parts {
		group, key, endKey := getIntentBounds(inode, part)
		scans[index] = kvclient.ScanKeys(group, key, endKey, 0)
	}
	return s.kv.VisitPages(ctx, scans, func(index int, rows []*wire.Row) error {
		for _, row := range rows {
			if intent := locateIntent(row, parts[index]); parts[index].ContainsSource(intent) {
				visit(intent, row)
			}
		}
		return nil
	})
}

// GetStagingTimestamp returns 0 for an intent without a request ID, whose key a recovery has written again after its commit.
func GetStagingTimestamp(intent *wire.Value) int64 {
	if len(intent.Data) == 0 {
		return 0
	}
	return intent.Timestamp
}

// ReadBoundaryIntents returns, for each extent, the distinct intents that hold
// its first and its last byte, unless they were already deleted.
func (s *Store) ReadBoundaryIntents(ctx context.Context, inode uint64, extents []*wire.Extent) ([][]*wire.Extent, error) {
	var reads []*wire.Read
	for _, extent := range extents {
		for _, offset := range []int64{extent.Offset, extent.GetEndOffset() - 1} {
			boundary := extent.Slice(offset, offset+1)
			group, key, _ := getIntentBounds(inode, boundary)
			reads = append(reads, kvclient.ScanKeys(group, key, wire.GetPrefixEnd(schema.IntentPrefix(inode, extent.SourceId, boundary.SourceOffset)), 1))
		}
	}
	results, err := s.kv.Read(ctx, reads...)
	if err != nil {
		return nil, err
	}
	intents := make([][]*wire.Extent, len(extents))
	for readIndex, result := range results {
		index := readIndex / 2
		for _, row := range result.Rows {
			intent := locateIntent(row, extents[index])
			isDuplicate := len(intents[index]) > 0 && intents[index][0].SourceOffset == intent.SourceOffset
			if !isDuplicate && intent.SourceOffset < extents[index].GetSourceEndOffset() {
				intents[index] = append(intents[index], intent)
			}
		}
	}
	return intents, nil
}

// locateIntent returns the extent that a commit inserted for the intent in row,
// given an extent that overlaps the intent. Bytes never move within a file.
func locateIntent(row *wire.Row, overlapping *wire.Extent) *wire.Extent {
	_, sourceEndOffset, _ := schema.ParseIntentKey(row.Key)
	length := int64(row.Value.GetPayload().GetLength())
	sourceOffset := sourceEndOffset - length
	return &wire.Extent{
		Offset: overlapping.Offset + sourceOffset - overlapping.SourceOffset, Length: length,
		SourceId: overlapping.SourceId, SourceOffset: sourceOffset, IsCoded: overlapping.IsCoded,
	}
}

// getIntentBounds returns the keys [key, endKey) of the intents that end within
// a source extent, which must not cross a chunk boundary.
func getIntentBounds(inode uint64, part *wire.Extent) (group uint64, key, endKey []byte) {
	prefix := schema.IntentPrefix(inode, part.SourceId, part.SourceOffset)
	return schema.GetExtentGroup(inode, part), wire.AppendOffset(prefix, part.SourceOffset+1), wire.AppendOffset(prefix, part.GetSourceEndOffset()+1)
}
