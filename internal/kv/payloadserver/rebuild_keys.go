package payloadserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// RebuildKeys gives the ranges that have replaced descriptor the key of each part that its local replica stores.
// Their backfill then fetches those parts from this node, which retains them after the replica is discarded.
//
// A replica that lacks rows is never the preferred source of a recovery, but may have chunks that the source lacks.
func (s *Server) RebuildKeys(ctx context.Context, client *kvclient.Client, descriptor *wire.RangeDescriptor) error {
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(kvclient.MaxParallelBatches)
	rebuildKey := func(engineKey []byte, reference *wire.PayloadReference) (bool, error) {
		if isStored, err := s.store.IsStored(s.getOwnPart(descriptor, reference)); !isStored {
			return true, err
		}
		group, key := engine.DecodeKey(bytes.Clone(engineKey))
		commits.Go(func() error {
			value, err := client.Get(ctx, group, key)
			if err == nil && value == nil {
				_, err = client.CommitIdempotent(ctx, kvclient.Put(group, key, &wire.Value{Payload: reference}).WithGuards(kvclient.IsAbsent()))
			}
			if errors.Is(err, kvclient.ErrInvalidRequest) {
				return nil // A sealed range takes no key, and must not block the recovery.
			}
			return err
		})
		return true, ctx.Err()
	}
	// The lost table may have held either row of a key.
	holders := getHolderSpan(descriptor)
	holderErr := raftlog.ScanRows(s.config.Engine, holders.Start, holders.End, func(holder, encoded []byte) (bool, error) {
		reference, err := decodeReference(holder, encoded)
		if err != nil {
			return false, err
		}
		return rebuildKey(holder, reference)
	})
	start, end := engine.GetGroupSpan(engine.TableLatest, descriptor.FirstGroup, descriptor.LastGroup)
	valueErr := raftlog.ScanRows(s.config.Engine, start, end, func(engineKey, encoded []byte) (bool, error) {
		value := &wire.Value{}
		if err := value.UnmarshalVT(encoded); err != nil || value.Payload == nil {
			return true, err
		}
		return rebuildKey(engineKey, value.Payload)
	})
	if err := errors.Join(commits.Wait(), holderErr, valueErr); err != nil {
		return fmt.Errorf("rebuild the chunk keys of range %016x: %w", descriptor.RangeId, err)
	}
	return nil
}
