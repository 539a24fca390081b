package payloadserver

import (
	"cmp"
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const retentionInterval = time.Second

func (s *Server) retainPart(batch *engine.Batch, holder []byte, id wire.PayloadID, generation uint64) error {
	s.hasRetentions.Store(true)
	group, _ := engine.DecodeKey(holder)
	return s.store.Retain(batch, holder, payload.Retention{Group: group, Generation: generation, ID: id})
}

func (s *Server) runRetention(ctx context.Context) {
	var scanTime time.Time
	for delay := retentionInterval; clock.Sleep(ctx, delay); {
		if !s.hasRetentions.Swap(false) && time.Since(scanTime) < fullScanInterval {
			continue
		}
		scanTime = time.Now()
		err := s.store.ScanRetentions(func(retention payload.Retention) error {
			s.hasRetentions.Store(true)
			return cmp.Or(ctx.Err(), s.reviewRetention(retention))
		})
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Error("cannot release retained payloads", "error", err)
		}
		delay = max(retentionInterval, idleTimeFactor*time.Since(scanTime))
	}
}

// reviewRetention ends retention if the node's keys decide the fate of the part again, or if no range needs it.
func (s *Server) reviewRetention(retention payload.Retention) (err error) {
	end := func() error {
		return s.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return s.store.EndRetention(batch, retention) })
	}
	if replica := s.host.FindReplica(retention.Group); replica != nil {
		// The view waits for an installation in progress, and fails while the replica lacks rows.
		_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
			if descriptor.ContainsGroup(retention.Group) && len(descriptor.FormerReplicas) == 0 {
				err = end()
			}
			return nil
		})
		return err
	}
	descriptor := s.config.Routes.FindRoute(retention.Group).GetRange()
	if descriptor.GetGeneration() > retention.Generation && descriptor.FindReplica(s.config.NodeID) == nil && len(descriptor.FormerReplicas) == 0 {
		return end()
	}
	return nil
}
