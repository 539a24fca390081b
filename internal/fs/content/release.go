package content

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// classifyReleases replaces released extents by a garbage record, or by nothing
// if every intent that they overlap is still mostly referenced.
func (s *Store) classifyReleases(ctx context.Context, inode uint64, rows []*wire.Row) error {
	released, err := decodeReleasedExtents(rows)
	if err != nil {
		return err
	}
	var record wire.GarbageRecord
	// An intent is identified by its source ID and its source offset.
	straddling := map[[2]uint64]*wire.Extent{}
	for batch := range slices.Chunk(released, maxBatchLength/2) {
		boundaryIntents, err := s.readBoundaryIntents(ctx, inode, batch)
		if err != nil {
			return err
		}
		for index, extent := range batch {
			coveredByStraddling := int64(0)
			for _, intent := range boundaryIntents[index] {
				if !containsSource(extent, intent) {
					straddling[[2]uint64{intent.SourceId, uint64(intent.SourceOffset)}] = intent
					coveredByStraddling += extent.Slice(intent.Offset, intent.GetEndOffset()).Length
				}
			}
			if coveredByStraddling < extent.Length {
				record.DeadExtents = append(record.DeadExtents, extent)
			}
		}
	}
	if err := s.classifyIntents(ctx, inode, slices.Collect(maps.Values(straddling)), &record); err != nil {
		return err
	}
	if len(record.DeadExtents)+len(record.SparseExtents) > 0 {
		put := kvclient.Put(inode, schema.GarbageRecordKey(newRandomID()), &wire.Value{Data: encodeMessage(&record)}).WithMark()
		if _, err := s.kv.CommitIdempotent(ctx, put); err != nil {
			return err
		}
	}
	return s.deleteUnchangedRows(ctx, inode, rows)
}

// decodeReleasedExtents joins the extents that are contiguous in both the file and the source.
func decodeReleasedExtents(rows []*wire.Row) ([]*wire.Extent, error) {
	extents := make([]*wire.Extent, len(rows))
	for index, row := range rows {
		extents[index] = &wire.Extent{}
		if err := extents[index].UnmarshalVT(row.Value.Data); err != nil {
			return nil, fmt.Errorf("decode released extent %x: %w", row.Key, err)
		}
	}
	slices.SortFunc(extents, func(left, right *wire.Extent) int {
		return cmp.Or(cmp.Compare(left.SourceId, right.SourceId), cmp.Compare(left.SourceOffset, right.SourceOffset))
	})
	joined := extents[:1]
	for _, extent := range extents[1:] {
		last := joined[len(joined)-1]
		if last.SourceId == extent.SourceId && getSourceEndOffset(last) == extent.SourceOffset && last.GetEndOffset() == extent.Offset {
			last.Length += extent.Length
		} else {
			joined = append(joined, extent)
		}
	}
	return joined, nil
}

// readBoundaryIntents returns, for each extent, the distinct intents that hold
// its first and its last byte, unless they were already deleted.
func (s *Store) readBoundaryIntents(ctx context.Context, inode uint64, extents []*wire.Extent) ([][]*wire.Extent, error) {
	var reads []*wire.Read
	for _, extent := range extents {
		for _, sourceOffset := range []int64{extent.SourceOffset, getSourceEndOffset(extent) - 1} {
			prefix := schema.IntentPrefix(inode, extent.SourceId, sourceOffset)
			reads = append(reads, kvclient.ScanKeys(schema.GetDataGroup(inode, sourceOffset), wire.AppendOffset(prefix, sourceOffset+1), wire.GetPrefixEnd(prefix), 1))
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
			if !isDuplicate && intent.SourceOffset < getSourceEndOffset(extents[index]) {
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
	return &wire.Extent{Offset: overlapping.Offset + sourceOffset - overlapping.SourceOffset, Length: length, SourceId: overlapping.SourceId, SourceOffset: sourceOffset}
}

// containsSource compares the source intervals of two extents of one source.
func containsSource(outer, inner *wire.Extent) bool {
	return outer.SourceOffset <= inner.SourceOffset && getSourceEndOffset(inner) <= getSourceEndOffset(outer)
}

// classifyIntents adds the dead and the sparse ones of the committed intents to record.
func (s *Store) classifyIntents(ctx context.Context, inode uint64, intents []*wire.Extent, record *wire.GarbageRecord) error {
	for batch := range slices.Chunk(intents, maxBatchLength/8) {
		reads := make([]*wire.Read, len(batch))
		for index, intent := range batch {
			reads[index] = buildExtentRead(inode, &wire.ExtentScan{Offset: intent.Offset, EndOffset: intent.GetEndOffset(), OmitsData: true})
		}
		results, err := s.kv.Read(ctx, reads...)
		if err != nil {
			return err
		}
		for index, intent := range batch {
			extents := results[index].Extents
			if results[index].IsTruncated {
				// The pages need not share a snapshot, because a released byte stays released.
				if extents, err = collectExtents(ScanExtents(ctx, s.kv.Read, inode, reads[index].GetExtentScan())); err != nil {
					return err
				}
			}
			switch liveBytes := countLiveBytes(intent, extents); {
			case liveBytes == 0:
				record.DeadExtents = append(record.DeadExtents, intent)
			case liveBytes < intent.Length/2 || len(extents) > maxFragmentCount:
				record.SparseExtents = append(record.SparseExtents, intent)
			}
		}
	}
	return nil
}

// countLiveBytes returns how many bytes of intent the extents reference.
func countLiveBytes(intent *wire.Extent, extents []*wire.Extent) int64 {
	var liveBytes int64
	for _, extent := range extents {
		if extent.SourceId == intent.SourceId {
			liveBytes += max(0, min(getSourceEndOffset(extent), getSourceEndOffset(intent))-max(extent.SourceOffset, intent.SourceOffset))
		}
	}
	return liveBytes
}
