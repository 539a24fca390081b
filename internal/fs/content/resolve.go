package content

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// resolveDelay lets the commits of a file share the log entries that resolve them.
	resolveDelay = time.Second
	// intentDelay is how long an intent stays marked before its request is examined.
	intentDelay = 5 * time.Second
	// maxBatchLength limits the operations or reads of one maintenance request.
	maxBatchLength = 256
	// maxParallelCommits limits the requests of one maintenance task.
	maxParallelCommits = 8
)

// resolveCommits unmarks the intents of commit records, and only then deletes the records.
func (s *Store) resolveCommits(ctx context.Context, inode uint64, rows []*wire.Row) error {
	var operations []*wire.Operation
	for _, row := range rows {
		var record wire.CommitRecord
		if err := record.UnmarshalVT(row.Value.Data); err != nil {
			return fmt.Errorf("decode commit record %x: %w", row.Key, err)
		}
		for _, extent := range record.Extents {
			for part := range splitSource(extent, schema.ChunkSize) {
				group, key, endKey := getIntentBounds(inode, part)
				operations = append(operations, kvclient.ClearMarks(group, key, endKey, row.Value.Timestamp))
			}
		}
	}
	if err := s.commitByGroup(ctx, operations); err != nil {
		return err
	}
	return s.deleteUnchangedRows(ctx, inode, rows)
}

// settleIntents deletes those marked intents of one request that no commit references.
func (s *Store) settleIntents(ctx context.Context, inode uint64, rows []*wire.Row) error {
	var id wire.RequestID
	if err := id.UnmarshalVT(rows[0].Value.Data); err != nil {
		return fmt.Errorf("decode the request ID of intent %x: %w", rows[0].Key, err)
	}
	outcome, err := s.kv.Settle(ctx, inode, &id, true)
	if err != nil || outcome.Status == wire.Outcome_IN_PROGRESS {
		return err
	}
	// The outcome may have expired, but the record exists for as long as a committed intent is marked.
	record, err := s.kv.Get(ctx, inode, schema.CommitRecordKey(&id))
	if err != nil {
		return err
	}
	var deletions []*wire.Operation
	for _, row := range rows {
		if record == nil || row.Value.Timestamp >= record.Timestamp {
			deletions = append(deletions, kvclient.Delete(row.Group, row.Key).WithGuards(kvclient.IsMarked(), kvclient.IsUnchanged(row.Value)))
		}
	}
	return s.commitByGroup(ctx, deletions)
}

func (s *Store) deleteUnchangedRows(ctx context.Context, _ uint64, rows []*wire.Row) error {
	return s.commitByGroup(ctx, buildUnchangedDeletions(rows))
}

func buildUnchangedDeletions(rows []*wire.Row) []*wire.Operation {
	deletions := make([]*wire.Operation, len(rows))
	for index, row := range rows {
		deletions[index] = kvclient.Delete(row.Group, row.Key).WithGuards(kvclient.IsUnchanged(row.Value))
	}
	return deletions
}

// commitByGroup applies independent idempotent operations, in batches and in no particular order.
func (s *Store) commitByGroup(ctx context.Context, operations []*wire.Operation) error {
	operationsByGroup := map[uint64][]*wire.Operation{}
	for _, operation := range operations {
		operationsByGroup[operation.Group] = append(operationsByGroup[operation.Group], operation)
	}
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(maxParallelCommits)
	for _, groupOperations := range operationsByGroup {
		for batch := range slices.Chunk(groupOperations, maxBatchLength) {
			commits.Go(func() error {
				_, err := s.kv.CommitIdempotent(ctx, batch...)
				return err
			})
		}
	}
	return commits.Wait()
}

// getIntentBounds returns the keys [key, endKey) of the intents that end within
// a source extent, which must not cross a chunk boundary.
func getIntentBounds(inode uint64, part *wire.Extent) (group uint64, key, endKey []byte) {
	prefix := schema.IntentPrefix(inode, part.SourceId, part.SourceOffset)
	return schema.GetDataGroup(inode, part.SourceOffset), wire.AppendOffset(prefix, part.SourceOffset+1), wire.AppendOffset(prefix, getSourceEndOffset(part)+1)
}
