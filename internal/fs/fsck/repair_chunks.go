package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// sourceInterval is an interval of source offsets.
type sourceInterval struct {
	sourceID          uint64
	offset, endOffset int64
}

func compareIntervals(a, b sourceInterval) int {
	return cmp.Or(cmp.Compare(a.sourceID, b.sourceID), cmp.Compare(a.endOffset, b.endOffset))
}

// sourceSet holds the source bytes that one file references.
type sourceSet struct {
	// intervals are disjoint, because a source byte has only one offset in its file.
	intervals []sourceInterval
	// isIncomplete says that the file may need any other byte too.
	isIncomplete bool
}

func (s *sourceSet) addExtent(extent *wire.Extent) {
	s.intervals = append(s.intervals, sourceInterval{extent.SourceId, extent.SourceOffset, extent.GetSourceEndOffset()})
}

// overlapsInterval requires sorted intervals. s may be nil.
func (s *sourceSet) overlapsInterval(other sourceInterval) bool {
	if s == nil {
		return false
	}
	index, _ := slices.BinarySearchFunc(s.intervals, sourceInterval{sourceID: other.sourceID, endOffset: other.offset + 1}, compareIntervals)
	return s.isIncomplete || index < len(s.intervals) && s.intervals[index].sourceID == other.sourceID && s.intervals[index].offset < other.endOffset
}

// containsExtent reports whether one interval has all source bytes of extent. It requires sorted intervals. s may be nil.
func (s *sourceSet) containsExtent(extent *wire.Extent) bool {
	if s == nil {
		return false
	}
	index, _ := slices.BinarySearchFunc(s.intervals, sourceInterval{sourceID: extent.SourceId, endOffset: extent.GetSourceEndOffset()}, compareIntervals)
	return index < len(s.intervals) && s.intervals[index].sourceID == extent.SourceId && s.intervals[index].offset <= extent.SourceOffset
}

func (c *checker) addSources(inode uint64, sources sourceSet) {
	if len(sources.intervals) > 0 || sources.isIncomplete {
		sources.joinIntervals()
		c.inodeMutex.Lock()
		defer c.inodeMutex.Unlock()
		c.sources[inode] = new(sources)
	}
}

// freeUnreferencedChunks deletes the committed chunks that nothing can ever read or free: a recovery has lost their inode,
// their commit or their deletion. It needs a snapshot without an incomplete inode.
func (r *repairer) freeUnreferencedChunks(ctx context.Context) error {
	var candidates []*wire.Row
	var freedCount int
	freeCandidates := func() error {
		deletions, err := buildChunkDeletions(ctx, r.config.KV, candidates)
		if err != nil {
			return err
		}
		freedCount, candidates = freedCount+len(deletions), nil
		return r.config.KV.CommitByGroup(ctx, deletions)
	}
	visitRow := func(row *wire.Row) error {
		inode, _, isIntent := schema.ParseIntentKey(row.Key)
		// Maintenance settles the marked ones.
		if !isIntent || row.Value.Payload == nil || row.Value.IsMarked || r.sources[inode].overlapsInterval(getChunkInterval(row)) {
			return nil
		}
		if candidates = append(candidates, row); len(candidates) < kvclient.MaxBatchLength {
			return nil
		}
		return freeCandidates()
	}
	for _, bounds := range [][2]uint64{{wire.FirstCodedGroup, wire.FirstMetadataGroup - 1}, {wire.FirstDataGroup, math.MaxUint64}} {
		if err := kvclient.VisitGroups(ctx, r.snapshot.Read, bounds[0], bounds[1], scanPageSize, visitRow); err != nil {
			return err
		}
	}
	err := freeCandidates()
	if err == nil && freedCount > 0 {
		r.onRepair(fmt.Sprintf("freed %d chunks of lost files and lost writes", freedCount))
	}
	return err
}

func getChunkInterval(row *wire.Row) sourceInterval {
	_, endOffset, _ := schema.ParseIntentKey(row.Key)
	return sourceInterval{schema.ParseIntentSourceID(row.Key), endOffset - int64(row.Value.Payload.Length), endOffset}
}

// buildChunkDeletions returns the deletions of those unmarked chunks that their files do not reference now.
//
// The removal of a mark makes no version, so a snapshot also shows chunks as unmarked that were committed after it.
// Only sources that are read after a row include its commit. A byte that has left its extent map never returns.
func buildChunkDeletions(ctx context.Context, client *kvclient.Client, rows []*wire.Row) (deletions []*wire.Operation, err error) {
	currentSources := map[uint64]*sourceSet{}
	for _, row := range rows {
		inode, _, _ := schema.ParseIntentKey(row.Key)
		if currentSources[inode] == nil {
			if currentSources[inode], err = readCurrentSources(ctx, client, inode); err != nil {
				return nil, err
			}
		}
		if currentSources[inode].overlapsInterval(getChunkInterval(row)) {
			continue
		}
		current, err := client.Get(ctx, row.Group, row.Key)
		if err != nil {
			return nil, err
		}
		// Maintenance may have freed or marked the chunk since the snapshot.
		if current.GetTimestamp() == row.Value.Timestamp && !current.IsMarked {
			deletions = append(deletions, kvclient.Delete(row.Group, row.Key).WithGuards(kvclient.IsUnchanged(row.Value)))
		}
	}
	return deletions, nil
}

// readCurrentSources follows the order in which a byte passes from an extent to a released extent and a garbage record.
// While the file has either of those, a read may still need its former bytes, and maintenance will free them.
func readCurrentSources(ctx context.Context, client *kvclient.Client, inode uint64) (*sourceSet, error) {
	sources := &sourceSet{}
	if err := sources.addFile(ctx, client.Read, inode); err != nil {
		return nil, err
	}
	for _, prefix := range [][]byte{wire.ReleasedExtentPrefix(schema.StatKey()), schema.GarbageRecordPrefix()} {
		results, err := client.Read(ctx, kvclient.ScanKeys(inode, prefix, wire.GetPrefixEnd(prefix), 1))
		if err != nil {
			return nil, err
		}
		sources.isIncomplete = sources.isIncomplete || len(results[0].Rows) > 0
	}
	// A recovery can lose a garbage record, and leave a named snapshot that needs its chunks.
	snapshots, err := client.Read(ctx, kvclient.ScanNamedSnapshots(inode))
	if err != nil {
		return nil, err
	}
	for _, timestamp := range snapshots[0].NamedSnapshots.GetTimestamps() {
		err := sources.addFile(ctx, kvclient.NewNamedSnapshotReader(client, timestamp), inode)
		if err != nil && !errors.Is(err, kvclient.ErrNamedSnapshotDeleted) && !errors.Is(err, kvclient.ErrNamedSnapshotDamaged) {
			return nil, err
		}
	}
	sources.joinIntervals()
	return sources, nil
}

func (s *sourceSet) addFile(ctx context.Context, read kvclient.ReadFunc, inode uint64) error {
	scan := &wire.ExtentScan{EndOffset: content.MaxFileSize, ExtentLimit: scanPageSize, OmitsData: true, AcceptsCheckpoint: true}
	for page, err := range content.ScanExtents(ctx, read, inode, scan) {
		if err != nil {
			return err
		}
		for _, extent := range page.Extents {
			s.addExtent(extent)
		}
	}
	return nil
}

// joinIntervals sorts the intervals, and makes them disjoint if they come from several states of the file.
func (s *sourceSet) joinIntervals() {
	slices.SortFunc(s.intervals, func(a, b sourceInterval) int {
		return cmp.Or(cmp.Compare(a.sourceID, b.sourceID), cmp.Compare(a.offset, b.offset))
	})
	joined := s.intervals[:0]
	for _, interval := range s.intervals {
		if last := len(joined) - 1; last >= 0 && joined[last].sourceID == interval.sourceID && interval.offset <= joined[last].endOffset {
			joined[last].endOffset = max(joined[last].endOffset, interval.endOffset)
		} else {
			joined = append(joined, interval)
		}
	}
	s.intervals = joined
}
