package kvserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// A transaction without any data can still write much: a truncation stores the rest of an inline extent
// again, and a hold keeps what a deletion removes. Only a later compaction frees the originals.
const (
	// copiedBytesPerTransaction bytes of such copies count as one transaction of reservePacer.
	copiedBytesPerTransaction = 1 << 10
	// A leader admits a further copy while the copies in flight are below the reserve divided by inFlightCopyDivisor.
	inFlightCopyDivisor = 64
	// Copies may take the reserve divided by copyReserveDivisor. Each byte counts twice, because it also enlarges
	// the compaction that must fit in the rest.
	copyReserveDivisor = 8
	// Backfill may keep the reserve divided by backfillReserveDivisor for good, which must not stop every split.
	// Splits may therefore take their share beyond that, but only as many bytes per splitTimeout as may be in flight,
	// so that the compactions keep up.
	backfillReserveDivisor = 4
	// splitTimeout is how long the split of an extent waits for other copies, and for a compaction.
	splitTimeout = 7 * time.Second
	// historyTimeout is the same for history. With maxPacingDelay it must stay below the timeout of a node's own calls, which reclaim inodes.
	historyTimeout = 2 * time.Second
)

// rowCopies describes the stored data that a transaction writes again in one range.
type rowCopies struct {
	// totalBytes includes splitBytes, as in mvcc.CopySize, and historyBytes, which no compaction frees while its hold or snapshot exists.
	totalBytes, splitBytes, historyBytes int64
	// holdIDs are the holds that may be ended for the transaction. That of a listing keeps only small rows of one group, and never is.
	holdIDs []uint64
	// reserveBytes is the smallest reserve of a replica with little space.
	reserveBytes int64
}

// estimateCopies returns the zero value, and reads nothing, while every replica has ample space.
func (r *rangeServer) estimateCopies(descriptor *wire.RangeDescriptor, transaction *wire.Transaction) (copies rowCopies, err error) {
	for usage := range r.store.listLowUsages(descriptor) {
		if reserveBytes := int64(usage.GetRowReserveBytes()); copies.reserveBytes == 0 || reserveBytes < copies.reserveBytes {
			copies.reserveBytes = reserveBytes
		}
	}
	if copies.reserveBytes == 0 {
		return copies, nil
	}
	// The ID and the groups of a hold never change.
	var holds []*wire.Hold
	var hasNamedSnapshots bool
	if err := r.replica.View(func(*wire.RangeDescriptor) error {
		holds, hasNamedSnapshots = slices.Clone(r.GetState().Holds), len(r.GetState().NamedSnapshots.GetSnapshots()) > 0
		return nil
	}); err != nil {
		return copies, err
	}
	reader := mvcc.NewReader(r.store.engine, 0)
	for _, operation := range transaction.Operations {
		if !operation.IsMutation() || !descriptor.ContainsGroup(operation.Group) {
			continue
		}
		size, historyBytes := reader.EstimateCopySize(operation), int64(0)
		if hasNamedSnapshots {
			historyBytes = size.SupersededBytes // These copies are paced, but end no snapshot.
		}
		for _, hold := range holds {
			if operation.Group < hold.FirstGroup || operation.Group > hold.LastGroup {
				continue
			}
			historyBytes = size.SupersededBytes
			keepsExtents := mvcc.IsSpanMutation(operation) && historyBytes >= copiedBytesPerTransaction
			if (hold.FirstGroup != hold.LastGroup || keepsExtents) && !slices.Contains(copies.holdIDs, hold.HoldId) {
				copies.holdIDs = append(copies.holdIDs, hold.HoldId)
			}
		}
		copies.splitBytes += size.SplitBytes
		copies.historyBytes += historyBytes
		copies.totalBytes += size.SplitBytes + historyBytes + size.UpdatedBytes
	}
	return copies, reader.Err()
}

// admitCopies is admitTransaction for a transaction that adds no data. If its copies do not fit,
// the holds end so that the deletion can proceed, and the split of an extent fails with payload.ErrNoSpace.
func (r *rangeServer) admitCopies(ctx context.Context, descriptor *wire.RangeDescriptor, copies rowCopies) (release func(), err error) {
	s := r.store
	if copies.totalBytes < copiedBytesPerTransaction {
		if len(copies.holdIDs) > 0 && slices.ContainsFunc(slices.Collect(s.listLowUsages(descriptor)), func(usage payload.Usage) bool { return usage.IsExhausted }) {
			err = r.endHolds(ctx, descriptor, copies.holdIDs)
		}
		return func() {}, err
	}
	splitsExtent, deadline := copies.splitBytes >= copiedBytesPerTransaction, time.Now().Add(historyTimeout)
	if splitsExtent {
		deadline = time.Now().Add(splitTimeout)
	}
	if err := s.paceTransactions(ctx, descriptor, float64(copies.totalBytes)/copiedBytesPerTransaction); err != nil {
		return nil, err
	}
	defer slowlog.BeginStep().End(ctx, "wait for disk space")
	release = func() { s.space.copiedBytes.Add(-copies.totalBytes) }
	for {
		isNext := s.space.copiedBytes.Add(copies.totalBytes)-copies.totalBytes < copies.reserveBytes/inFlightCopyDivisor
		if isNext && (s.hasSpaceForCopies(ctx, descriptor, copies, false) || splitsExtent && s.admitSlowSplit(ctx, descriptor, copies)) {
			return release, nil
		}
		release()
		switch isLate := time.Now().After(deadline); {
		case !splitsExtent && (isLate || len(copies.holdIDs) == 0):
			return func() {}, r.endHolds(ctx, descriptor, copies.holdIDs)
		case isLate:
			return nil, fmt.Errorf("rewrite %d bytes of inline extents in range %016x: %w", copies.splitBytes, descriptor.RangeId, payload.ErrNoSpace)
		case !clock.Sleep(ctx, spacePollInterval):
			return nil, ctx.Err()
		}
	}
}

// admitSlowSplit reports whether a split may now use the space beyond the share of backfill.
func (s *Store) admitSlowSplit(ctx context.Context, descriptor *wire.RangeDescriptor, copies rowCopies) bool {
	interval := time.Duration(float64(splitTimeout) * float64(copies.totalBytes) * inFlightCopyDivisor / float64(copies.reserveBytes))
	return copies.historyBytes == 0 && s.hasSpaceForCopies(ctx, descriptor, copies, true) && s.space.splitPacer.tryReserveInterval(interval)
}

func (s *Store) hasSpaceForCopies(ctx context.Context, descriptor *wire.RangeDescriptor, copies rowCopies, exceedsBackfillShare bool) bool {
	return !slices.ContainsFunc(descriptor.Replicas, func(replica *wire.ReplicaDescriptor) bool {
		usage, isKnown := s.findUsage(ctx, replica.NodeId, uint64(copies.totalBytes))
		limitBytes := usage.GetRowBytes() + usage.GetRowReserveBytes()/copyReserveDivisor
		if exceedsBackfillShare {
			limitBytes += usage.GetRowReserveBytes() / backfillReserveDivisor
		}
		return isKnown && usage.UsedReserveBytes+uint64(copies.totalBytes) > limitBytes
	})
}

func (r *rangeServer) endHolds(ctx context.Context, descriptor *wire.RangeDescriptor, holdIDs []uint64) error {
	for _, holdID := range holdIDs {
		if _, err := r.proposeCommand(ctx, newReleaseCommand(descriptor.FirstGroup, holdID)); err != nil {
			return err
		}
	}
	return nil
}
