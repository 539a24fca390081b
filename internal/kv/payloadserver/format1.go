package payloadserver

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// format1ReleasedKey exists once no log entry or staged row is a holder.
const format1ReleasedKey = string(engine.TableNode) + "payloadserver/format-1-released"

// releaseFormat1Holders deletes the holders that disk format 1 kept for log entries and staged
// snapshots. They keep their payloads until those entries have become keys.
func (s *Server) releaseFormat1Holders(ctx context.Context) {
	db := s.config.Engine
	if _, closer, err := db.Get([]byte(format1ReleasedKey)); err == nil {
		_ = closer.Close()
		return
	}
	if s.waitForAllReplicas(ctx) != nil {
		return
	}
	err := s.store.ScanAllHolders(func(holder []byte, id wire.PayloadID) error {
		if table := engine.Table(holder[0]); table != engine.TableLog && table != engine.TableReplica {
			return ctx.Err()
		}
		return db.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return s.store.RemoveHolder(batch, id, holder) })
	})
	if err == nil {
		err = db.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return batch.Set([]byte(format1ReleasedKey), nil) })
	}
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Error("cannot release the payloads of old log entries", "error", err)
	}
}

// waitForAllReplicas returns once each range has excluded this node, or has applied its whole log here.
func (s *Server) waitForAllReplicas(ctx context.Context) error {
	for group := wire.FirstDataGroup; group != 0; { // The group after the last is 0.
		descriptor := s.config.Routes.FindRoute(group).GetRange()
		isSettled := descriptor != nil && descriptor.FindReplica(s.config.NodeID) == nil
		if replica := s.host.FindReplica(group); replica != nil {
			position := replica.GetPosition()
			descriptor = position.Range
			isSettled = descriptor.ContainsGroup(group) && !position.LacksRows && replica.GetStatus().AppliedIndex >= position.LastIndex && replica.GetDescriptor() == descriptor
		}
		if isSettled {
			group = descriptor.LastGroup + 1
		} else if !clock.Sleep(ctx, retentionInterval) {
			return ctx.Err()
		}
	}
	return nil
}
