package maintenance

import (
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// resolveDelay lets the commits of a file share the log entries that resolve them.
	resolveDelay = time.Second
	// intentDelay is how long an intent stays marked before its request is examined.
	intentDelay = 5 * time.Second
)

// resolveCommits unmarks the intents of commit records, and only then deletes the records.
func (c *Collector) resolveCommits(ctx context.Context, inode uint64, rows []*wire.Row) error {
	var operations []*wire.Operation
	for _, row := range rows {
		var record wire.CommitRecord
		if err := record.UnmarshalVT(row.Value.Data); err != nil {
			return fmt.Errorf("decode commit record %x: %w", row.Key, err)
		}
		for _, extent := range record.Extents {
			operations = append(operations, content.BuildUnmarkOperations(inode, extent, row.Value.Timestamp)...)
		}
	}
	if err := c.kv.CommitByGroup(ctx, operations); err != nil {
		return err
	}
	return c.deleteUnchangedRows(ctx, inode, rows)
}

// settleIntents deletes those marked intents of one request that no commit references.
func (c *Collector) settleIntents(ctx context.Context, inode uint64, rows []*wire.Row) error {
	var id wire.RequestID
	if err := id.UnmarshalVT(rows[0].Value.Data); err != nil {
		return fmt.Errorf("decode the request ID of intent %x: %w", rows[0].Key, err)
	}
	outcome, err := c.kv.Settle(ctx, inode, &id, true)
	if err != nil || outcome.Status == wire.Outcome_IN_PROGRESS {
		return err
	}
	// The outcome may have expired, but the record exists for as long as a committed intent is marked.
	record, err := c.kv.Get(ctx, inode, schema.CommitRecordKey(&id))
	if err != nil {
		return err
	}
	var deletions []*wire.Operation
	for _, row := range rows {
		if record == nil || row.Value.Timestamp >= record.Timestamp {
			deletions = append(deletions, kvclient.Delete(row.Group, row.Key).WithGuards(kvclient.IsMarked(), kvclient.IsUnchanged(row.Value)))
		}
	}
	return c.kv.CommitByGroup(ctx, deletions)
}

func (c *Collector) deleteUnchangedRows(ctx context.Context, _ uint64, rows []*wire.Row) error {
	return c.kv.CommitByGroup(ctx, buildUnchangedDeletions(rows))
}

func buildUnchangedDeletions(rows []*wire.Row) []*wire.Operation {
	deletions := make([]*wire.Operation, len(rows))
	for index, row := range rows {
		deletions[index] = kvclient.Delete(row.Group, row.Key).WithGuards(kvclient.IsUnchanged(row.Value))
	}
	return deletions
}
