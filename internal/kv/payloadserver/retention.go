package payloadserver

import (
	"cmp"
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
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
		if err := s.reviewRetentions(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Error("cannot release retained payloads", "error", err)
		}
		delay = max(retentionInterval, idleTimeFactor*time.Since(scanTime))
	}
}

// retentionBatch holds retained parts that the members of one range should have instead of this node.
type retentionBatch struct {
	descriptor *wire.RangeDescriptor
	retentions []payload.Retention
}

func (s *Server) reviewRetentions(ctx context.Context) error {
	var batch retentionBatch
	err := s.store.ScanRetentions(func(retention payload.Retention) error {
		s.hasRetentions.Store(true)
		successor, err := s.reviewRetention(retention)
		if err != nil || successor == nil {
			return cmp.Or(ctx.Err(), err)
		}
		if successor != batch.descriptor || len(batch.retentions) == payloadclient.MaxSurveyCount {
			err = s.releaseRetentions(ctx, batch)
			batch = retentionBatch{descriptor: successor}
		}
		batch.retentions = append(batch.retentions, retention)
		return cmp.Or(ctx.Err(), err)
	})
	if err != nil {
		return err
	}
	return s.releaseRetentions(ctx, batch)
}

// reviewRetention ends retention if the node's keys decide the fate of the part again.
// It returns the descriptor of the range if the part has become that of another member.
func (s *Server) reviewRetention(retention payload.Retention) (successor *wire.RangeDescriptor, err error) {
	if replica := s.host.FindReplica(retention.Group); replica != nil {
		// The view waits for an installation in progress, and fails while the replica lacks rows.
		_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
			if !descriptor.ContainsGroup(retention.Group) || len(descriptor.FormerReplicas) > 0 {
				return nil
			}
			var hasKey bool
			if hasKey, err = s.store.HasKey(retention.ID); hasKey || descriptor.Code == nil {
				err = s.endRetention(retention)
			} else {
				successor = descriptor // The node may have rejoined in another slot.
			}
			return nil
		})
		return successor, err
	}
	descriptor := s.config.Routes.FindRoute(retention.Group).GetRange()
	if descriptor.GetGeneration() > retention.Generation && descriptor.FindReplica(s.config.NodeID) == nil && len(descriptor.FormerReplicas) == 0 {
		return descriptor, nil
	}
	return nil, nil
}

// releaseRetentions ends those of batch whose parts its range does not need.
func (s *Server) releaseRetentions(ctx context.Context, batch retentionBatch) (err error) {
	if len(batch.retentions) == 0 {
		return nil
	}
	var parts []*wire.PayloadReference
	for _, retention := range batch.retentions {
		parts = append(parts, retention.ID.NewReference())
	}
	for index, isNeeded := range s.offerParts(ctx, batch.descriptor, parts) {
		if !isNeeded && err == nil {
			err = s.endRetention(batch.retentions[index])
		}
	}
	return err
}

func (s *Server) endRetention(retention payload.Retention) error {
	return s.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return s.store.EndRetention(batch, retention) })
}
