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

func (s *Server) reviewRetentions(ctx context.Context) error {
	return s.offerRetentions(ctx, s.store, s.reviewRetention, func(retention payload.Retention, isNeeded bool) error {
		if isNeeded {
			return nil
		}
		return s.endRetention(retention)
	})
}

// offerRetentions offers each retained part of store to the range that findRange returns for
// it, unless that is nil. It then calls handleAnswer with whether the range may need the part.
func (s *Server) offerRetentions(
	ctx context.Context, store *payload.Store,
	findRange func(payload.Retention) (*wire.RangeDescriptor, error), handleAnswer func(retention payload.Retention, isNeeded bool) error,
) error {
	var descriptor *wire.RangeDescriptor
	var batch []payload.Retention
	offerBatch := func() (err error) {
		var parts []*wire.PayloadReference
		for _, retention := range batch {
			parts = append(parts, retention.ID.NewReference())
		}
		if len(parts) > 0 {
			for index, isNeeded := range s.offerParts(ctx, store, descriptor, parts) {
				err = cmp.Or(err, handleAnswer(batch[index], isNeeded))
			}
		}
		batch = nil
		return err
	}
	err := store.ScanRetentions(func(retention payload.Retention) error {
		successor, err := findRange(retention)
		if err != nil || successor == nil {
			return cmp.Or(ctx.Err(), err)
		}
		if successor != descriptor || len(batch) == payloadclient.MaxInventoryCount {
			err = offerBatch()
		}
		descriptor, batch = successor, append(batch, retention)
		return cmp.Or(ctx.Err(), err)
	})
	if err != nil {
		return err
	}
	return offerBatch()
}

// reviewRetention ends retention if the node's keys decide the fate of the part again.
// It returns the descriptor of the range if the part has become that of another member.
func (s *Server) reviewRetention(retention payload.Retention) (successor *wire.RangeDescriptor, err error) {
	s.hasRetentions.Store(true)
	if replica := s.host.FindReplica(retention.Group); replica != nil {
		// A crash may have undone the application of the key, which only the log then has.
		if hasKey, err := s.store.HasKey(retention.ID); !hasKey && !replica.HasAppliedWholeLog() {
			return nil, err
		}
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

func (s *Server) endRetention(retention payload.Retention) error {
	return s.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error { return s.store.EndRetention(batch, retention) })
}
