package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// reclaimBatchLength and maxBatchedExtentCount bound the time for which one transaction occupies a range.
	reclaimBatchLength    = 64
	maxBatchedExtentCount = 16
	// maxRunningOrphanCount bounds the work ahead of a client's commit.
	maxRunningOrphanCount = 256
)

// reclaimInBatches takes records in order of inode. After a timeout it leaves the rest of that range to the next scan.
func (r *Reclaimer) reclaimInBatches(ctx context.Context, orphans []*wire.Row) error {
	var batches errgroup.Group
	var failedRangeIDs sync.Map
	running := semaphore.NewWeighted(maxRunningOrphanCount)
	for len(orphans) > 0 {
		route, err := kvclient.NewRouter(r.kv).FindRoute(ctx, orphans[0].Group)
		if err != nil {
			return cmp.Or(batches.Wait(), err)
		}
		count := sort.Search(min(len(orphans), reclaimBatchLength), func(index int) bool { return orphans[index].Group > route.Range.LastGroup })
		batch := orphans[:count]
		if orphans = orphans[count:]; running.Acquire(ctx, int64(count)) != nil {
			break
		}
		batches.Go(func() (err error) {
			defer running.Release(int64(count))
			if _, hasFailed := failedRangeIDs.Load(route.Range.RangeId); hasFailed {
				return nil
			}
			if err = r.reclaimBatch(ctx, batch); errors.Is(err, kvclient.ErrUnavailable) {
				failedRangeIDs.Store(route.Range.RangeId, true)
			}
			return err
		})
	}
	return batches.Wait()
}

func (r *Reclaimer) reclaimBatch(ctx context.Context, orphans []*wire.Row) error {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	if len(orphans) > 1 {
		orphans = r.deleteBareInodes(ctx, orphans)
	}
	var workers errgroup.Group
	for _, row := range orphans {
		workers.Go(func() error { return kvclient.IgnoreConditionError(r.ReclaimOrphan(ctx, row.Group, row.Value)) })
	}
	return workers.Wait()
}

// deleteBareInodes deletes the small unpinned inodes among orphans in one transaction.
// It returns the records that need ReclaimOrphan, which are all after a failure.
func (r *Reclaimer) deleteBareInodes(ctx context.Context, orphans []*wire.Row) (remaining []*wire.Row) {
	var reads []*wire.Read
	for _, orphan := range orphans {
		reads = append(reads, buildExtentPageRead(orphan.Group, maxBatchedExtentCount), buildPinRead(orphan.Group))
	}
	results, err := r.kv.Read(ctx, reads...)
	if err != nil {
		return orphans
	}
	var operations []*wire.Operation
	for index, orphan := range orphans {
		header, isPinned := results[2*index], len(results[2*index+1].Rows) > 0
		if isBare(header) && !isPinned {
			operations = append(operations, buildBareDeletion(orphan.Group, orphan.Value)...)
		} else {
			remaining = append(remaining, orphan)
		}
	}
	if len(operations) == 0 {
		return remaining
	}
	if _, err = r.kv.Commit(ctx, &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations}); err != nil {
		return orphans
	}
	return remaining
}

// isBare reports whether a result of buildExtentPageRead shows all extents of an inode without links and extended attributes.
func isBare(header *wire.ReadResult) bool {
	stat := header.Value
	return stat != nil && !header.IsTruncated && stat.GetField(schema.StatFieldLinkCount) == 0 && stat.GetField(schema.StatFieldXattrCount) == 0
}

// buildBareDeletion fails unless the inode is still bare, and its pins are the pins that were read after orphan.
func buildBareDeletion(inode uint64, orphan *wire.Value) []*wire.Operation {
	return slices.Concat(buildInodeDeletion(inode), []*wire.Operation{
		kvclient.Check(inode, schema.OrphanKey(), kvclient.IsUnchanged(orphan)),
		kvclient.Check(inode, schema.StatKey(), kvclient.FieldEquals(schema.StatFieldLinkCount, 0), kvclient.FieldEquals(schema.StatFieldXattrCount, 0)),
		kvclient.Delete(inode, schema.AccessKey()),
	})
}
