package kvclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// MaxBatchLength limits the operations or reads of one background request.
	MaxBatchLength = 256
	// MaxParallelBatches limits the requests of one background task.
	MaxParallelBatches = 8
	scanPageLength     = 2048
)

// CommitByGroup applies independent idempotent operations, in batches and in no particular order.
func (c *Client) CommitByGroup(ctx context.Context, operations []*wire.Operation) error {
	operationsByGroup := map[uint64][]*wire.Operation{}
	for _, operation := range operations {
		operationsByGroup[operation.Group] = append(operationsByGroup[operation.Group], operation)
	}
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(MaxParallelBatches)
	for _, groupOperations := range operationsByGroup {
		for batch := range slices.Chunk(groupOperations, MaxBatchLength) {
			commits.Go(func() error {
				_, err := c.CommitIdempotent(ctx, batch...)
				return err
			})
		}
	}
	return commits.Wait()
}

// VisitPages visits every page of each scan, with the index of that scan. The pages share no snapshot.
func (c *Client) VisitPages(ctx context.Context, scans []*wire.Read, visit func(scanIndex int, rows []*wire.Row) error) error {
	results, err := c.Read(ctx, scans...)
	if err != nil {
		return err
	}
	for index, page := range results {
		for scan := scans[index].GetScan(); ; {
			if err := visit(index, page.Rows); err != nil {
				return err
			}
			if !page.IsTruncated {
				break
			}
			nextKey := append(slices.Clip(page.Rows[len(page.Rows)-1].Key), 0)
			pages, err := c.Read(ctx, ScanKeys(scans[index].Group, nextKey, scan.EndKey, int(scan.RowLimit)))
			if err != nil {
				return err
			}
			page = pages[0]
		}
	}
	return nil
}

// VisitPrefix visits each page of the latest keys that begin with prefix.
func (c *Client) VisitPrefix(ctx context.Context, group uint64, prefix []byte, visit func([]*wire.Row) error) error {
	scans := []*wire.Read{ScanKeys(group, prefix, wire.GetPrefixEnd(prefix), scanPageLength)}
	return c.VisitPages(ctx, scans, func(_ int, rows []*wire.Row) error { return visit(rows) })
}

// VisitGroups visits the rows of the groups [firstGroup, lastGroup] in order. firstGroup must
// not be 0. The pages share a snapshot only if read is the method of a Snapshot.
func VisitGroups(ctx context.Context, read ReadFunc, firstGroup, lastGroup uint64, pageLength int, visit func(*wire.Row) error) error {
	for group, key := firstGroup, []byte(nil); firstGroup <= group && group <= lastGroup; {
		scan := ScanKeys(group, key, nil, pageLength)
		scan.GetScan().SpansGroups = true
		results, err := read(ctx, scan)
		if err != nil {
			return err
		}
		page := results[0]
		for _, row := range page.Rows {
			if row.Group > lastGroup {
				return nil
			}
			if err := visit(row); err != nil {
				return err
			}
		}
		// After the last range, the group wraps to 0.
		group, key = page.LastGroup+1, nil
		if page.IsTruncated {
			lastRow := page.Rows[len(page.Rows)-1]
			group, key = lastRow.Group, slices.Concat(lastRow.Key, []byte{0})
		}
	}
	return nil
}

// ReadFunc is the Read method of a Client or of a Snapshot.
type ReadFunc func(ctx context.Context, reads ...*wire.Read) ([]*wire.ReadResult, error)
