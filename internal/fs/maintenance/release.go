package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// classifyReleases replaces released extents by a garbage record, or by nothing
// if every intent that they overlap is still mostly referenced.
func (c *Collector) classifyReleases(ctx context.Context, inode uint64, rows []*wire.Row) error {
	released, err := decodeReleasedExtents(rows)
	if err != nil {
		return err
	}
	var record wire.GarbageRecord
	// An intent is identified by its source ID and its source offset.
	straddling := map[[2]uint64]*wire.Extent{}
	for batch := range slices.Chunk(released, kvclient.MaxBatchLength/2) {
		boundaryIntents, err := c.store.ReadBoundaryIntents(ctx, inode, batch)
		if err != nil {
			return err
		}
		for index, extent := range batch {
			coveredByStraddling := int64(0)
			for _, intent := range boundaryIntents[index] {
				if !extent.ContainsSource(intent) {
					straddling[[2]uint64{intent.SourceId, uint64(intent.SourceOffset)}] = intent
					coveredByStraddling += extent.Slice(intent.Offset, intent.GetEndOffset()).Length
				}
			}
			if coveredByStraddling < extent.Length {
				record.DeadExtents = append(record.DeadExtents, extent)
			}
		}
	}
	if err := c.classifyIntents(ctx, inode, slices.Collect(maps.Values(straddling)), &record); err != nil {
		return err
	}
	if len(record.DeadExtents)+len(record.SparseExtents) > 0 {
		encoded, _ := record.MarshalVT() // Generated marshaling cannot fail.
		put := kvclient.Put(inode, schema.GarbageRecordKey(c.kv.NewID()), &wire.Value{Data: encoded}).WithMark()
		if _, err := c.kv.CommitIdempotent(ctx, put); err != nil {
			return err
		}
	}
	return c.deleteUnchangedRows(ctx, inode, rows)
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
		if last.IsContinuedBy(extent) {
			last.Length += extent.Length
		} else {
			joined = append(joined, extent)
		}
	}
	return joined, nil
}

// classifyIntents adds the dead and the sparse ones of the committed intents to record.
func (c *Collector) classifyIntents(ctx context.Context, inode uint64, intents []*wire.Extent, record *wire.GarbageRecord) error {
	for batch := range slices.Chunk(intents, kvclient.MaxBatchLength/8) {
		reads := make([]*wire.Read, len(batch))
		for index, intent := range batch {
			reads[index] = content.BuildExtentRead(inode, &wire.ExtentScan{Offset: intent.Offset, EndOffset: intent.GetEndOffset(), OmitsData: true, AcceptsCheckpoint: true})
		}
		results, err := c.kv.Read(ctx, reads...)
		if err != nil {
			return err
		}
		for index, intent := range batch {
			extents := results[index].Extents
			if results[index].IsTruncated {
				// The pages need not share a snapshot, because a released byte stays released.
				if extents, err = collectExtents(content.ScanExtents(ctx, c.kv.Read, inode, reads[index].GetExtentScan())); err != nil {
					return err
				}
			}
			switch liveBytes := countLiveBytes(intent, extents); {
			case liveBytes == 0:
				record.DeadExtents = append(record.DeadExtents, intent)
			case liveBytes < intent.Length/2 || len(extents) > MaxFragmentCount:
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
			liveBytes += max(0, min(extent.GetSourceEndOffset(), intent.GetSourceEndOffset())-max(extent.SourceOffset, intent.SourceOffset))
		}
	}
	return liveBytes
}

func collectExtents(pages iter.Seq2[*wire.ReadResult, error]) ([]*wire.Extent, error) {
	var extents []*wire.Extent
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		extents = append(extents, page.Extents...)
	}
	return extents, nil
}
