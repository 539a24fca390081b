package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// restoreRows prepares the metadata of source, which lacks rows. It still lacks them afterwards, so an interrupted call can be repeated.
func (s *service) restoreRows(ctx context.Context, step *wire.RecoveryStep, source *wire.ReplicaPosition) error {
	if wire.GetSpace(step.Source.FirstGroup).HoldsPayloads() {
		return nil
	}
	for _, bounds := range step.Ranges {
		if !source.Range.ContainsGroup(bounds.FirstGroup) || !source.Range.ContainsGroup(bounds.LastGroup) {
			return fmt.Errorf("%w: groups [%#x, %#x] are outside the replica", replication.ErrDescriptorChanged, bounds.FirstGroup, bounds.LastGroup)
		}
		if err := s.mergeLostRows(ctx, source, step.MergedReplicas, bounds); err != nil {
			return err
		}
		if err := s.repairExtentMaps(ctx, source, bounds); err != nil {
			return err
		}
	}
	return nil
}

// repairExtentMaps makes the bytes of lost extents unreadable, before a read can take them for holes.
func (s *service) repairExtentMaps(ctx context.Context, source *wire.ReplicaPosition, bounds *wire.RangeDescriptor) error {
	for span := getValueSpan(bounds); span.Start != nil && schema.IsInode(bounds.FirstGroup); {
		err := s.rewriteRows(ctx, source, func(batch *engine.Batch) error {
			start := span.Start
			span.Start = nil
			return raftlog.ScanRows(s.Engine, start, span.End, func(engineKey, _ []byte) (bool, error) {
				inode, _ := engine.DecodeKey(engineKey)
				span.Start = engine.EncodeKey(engine.TableLatest, inode+1, nil)
				return false, mvcc.RepairExtentMap(s.Engine, batch, inode, schema.StatKey())
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// rewriteRows commits the batch of write, unless a snapshot has completed the rows of source.
func (s *service) rewriteRows(ctx context.Context, source *wire.ReplicaPosition, write func(*engine.Batch) error) error {
	batch := s.Engine.NewBatch()
	defer batch.Close()
	var byteCount int
	err := s.Host.AccessRows(source.Range, func(_ []byte, lostRows *wire.LostRows) error {
		if lostRows == nil {
			return fmt.Errorf("%w: the replica no longer lacks rows", lifecycle.ErrRefused)
		}
		if err := write(batch); err != nil || batch.IsEmpty() {
			return err
		}
		byteCount = batch.Len()
		return s.Engine.Apply(batch, engine.NoSync)
	})
	return cmp.Or(err, ctx.Err(), s.Engine.Admit(ctx, engine.Burst, byteCount))
}

// countChecker compares the local entries or extents of an inode with the counts in its stat key.
// If they agree, a further one that an older replica has was deleted, and not lost.
type countChecker struct {
	reader *mvcc.Reader
	// timestamp is the result for the keys of inode under prefix, from before the merge changed them.
	inode     uint64
	prefix    []byte
	timestamp int64
}

// findIntactTimestamp returns the timestamp of the stat key if the stat key counts keys like key and none is missing, and otherwise 0.
func (c *countChecker) findIntactTimestamp(inode uint64, key []byte) int64 {
	prefix, isEntry := schema.EntryPrefix(), bytes.HasPrefix(key, schema.EntryPrefix())
	if !isEntry {
		prefix = wire.ExtentPrefix(schema.StatKey())
	}
	if !schema.IsInode(inode) || !bytes.HasPrefix(key, prefix) {
		return 0
	}
	if c.inode != inode || !bytes.Equal(c.prefix, prefix) {
		c.inode, c.prefix, c.timestamp = inode, prefix, 0
		stat := c.reader.Get(inode, schema.StatKey())
		if isEntry && c.countKeys() == stat.GetField(schema.StatFieldEntryCount) || !isEntry && c.reader.IsExtentMapIntact(inode, schema.StatKey()) {
			c.timestamp = stat.GetTimestamp()
		}
	}
	return c.timestamp
}

func (c *countChecker) countKeys() (keyCount int64) {
	for range c.reader.ScanKeys(mvcc.NewSpan(c.inode, c.prefix, wire.GetPrefixEnd(c.prefix))) {
		keyCount++
	}
	return keyCount
}
