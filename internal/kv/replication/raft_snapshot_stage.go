package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// fetchPage reports the arriving bytes as progress of the offer whose handler has ctx.
func (s *raftSnapshotReceiver) fetchPage(ctx context.Context, nodeID uint64, request *wire.RaftSnapshotPageRequest) (*wire.RaftSnapshotPage, error) {
	ctx, responseProgress := rpc.WithProgress(ctx)
	defer clock.BeginQueueWait(ctx, responseProgress.GetLastTime)()
	page := &wire.RaftSnapshotPage{}
	return page, s.host.callPeer(ctx, nodeID, methodFetchSnapshotPage, request, page)
}

// stageSnapshot copies the rows of offer under recordStagedRow, a page at a time. It adds their size to byteCount and to s.stagedBytes.
func (s *raftSnapshotReceiver) stageSnapshot(ctx context.Context, offer *wire.RaftSnapshotOffer, byteCount *int64) error {
	request := &wire.RaftSnapshotPageRequest{SnapshotId: offer.SnapshotId}
	for {
		page, err := s.fetchPage(ctx, offer.Message.FromNodeId, request)
		if err != nil {
			return err
		}
		if err := validatePage(page, offer.Message.Range); err != nil {
			return err
		}
		*byteCount += int64(page.SizeVT())
		stagedBytes := s.stagedBytes.Add(int64(page.SizeVT()))
		// An installation cannot be refused, and writes each staged row again before a compaction frees it.
		if err := s.host.checkSpace(offer.Message.Range, int(stagedBytes)); err != nil && *byteCount > maxReserveWriteBytes {
			s.refusalTime.Store(new(time.Now()))
			if r, _ := s.host.replicas.find(offer.Message.RangeId, offer.Message.ToReplicaId); r != nil {
				r.space.unstorableIndex.Store(offer.Message.Index)
			}
			return err
		}
		if err := s.stagePage(ctx, offer.Message, page); err != nil || len(page.NextKey) == 0 {
			return err
		}
		request = &wire.RaftSnapshotPageRequest{SnapshotId: offer.SnapshotId, StartKey: page.NextKey}
	}
}

func validatePage(page *wire.RaftSnapshotPage, descriptor *wire.RangeDescriptor) error {
	if len(page.Keys) != len(page.Values) {
		return fmt.Errorf("snapshot page has %d keys and %d values", len(page.Keys), len(page.Values))
	}
	for _, key := range page.Keys {
		if len(key) < engine.GroupPrefixLength || !slices.Contains(engine.GroupTables, engine.Table(key[0])) {
			return fmt.Errorf("snapshot key %x is not in a group table", key)
		}
		if group, _ := engine.DecodeKey(key); !descriptor.ContainsGroup(group) {
			return fmt.Errorf("snapshot key %x is outside range %x", key, descriptor.RangeId)
		}
	}
	return nil
}

func (s *raftSnapshotReceiver) stagePage(ctx context.Context, message *wire.RaftMessage, page *wire.RaftSnapshotPage) error {
	if err := s.limiter.WaitN(ctx, page.SizeVT()); err != nil {
		return err
	}
	if err := s.host.config.Engine.Admit(ctx, engine.Background, page.SizeVT()); err != nil {
		return err
	}
	prefix := encodeRecordKey(recordStagedRow, message.RangeId)
	return s.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		for i, key := range page.Keys {
			if err := batch.Set(slices.Concat(prefix, key), page.Values[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

// drainStagedRows deletes the staged rows of rangeID in bounded batches. Unless
// installed is nil, each batch also writes its rows under their own keys, so an
// interrupted call can be repeated.
func (s *raftSnapshotReceiver) drainStagedRows(rangeID uint64, installed *wire.RangeDescriptor) error {
	start := encodeRecordKey(recordStagedRow, rangeID)
	end := append(slices.Clone(start), 0xff) // Every table byte is lower.
	for start != nil {
		var byteCount int
		err := s.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
			pageStart := start
			start = nil
			err := raftlog.ScanRows(s.host.config.Engine, pageStart, end, func(stagedKey, value []byte) (bool, error) {
				if batch.Len() >= snapshotPageBytes {
					start = slices.Clone(stagedKey)
					return false, nil
				}
				return true, s.drainStagedRow(batch, stagedKey, value, installed)
			})
			if byteCount = batch.Len(); start == nil && installed != nil {
				err = errors.Join(err, batch.Delete(encodeRecordKey(recordInstalling, rangeID)))
			}
			return err
		})
		if err != nil {
			return err
		}
		// This fails only when the host stops, and the rows must be drained even then.
		_ = s.host.config.Engine.Admit(s.host.ctx, engine.Burst, byteCount)
	}
	return nil
}

func (s *raftSnapshotReceiver) drainStagedRow(batch *engine.Batch, stagedKey, value []byte, installed *wire.RangeDescriptor) (err error) {
	if key := stagedKey[recordKeyLength:]; installed != nil {
		err = errors.Join(batch.Set(key, value), s.host.config.RowObserver.ObserveInstalledRow(batch, installed, key, value))
	}
	return errors.Join(err, batch.Delete(stagedKey))
}
