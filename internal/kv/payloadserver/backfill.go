package payloadserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	backfillInterval = 200 * time.Millisecond
	// A range whose pass left parts missing waits for minRetryDelay, and for idleTimeFactor times the duration of
	// that pass, up to fullScanInterval. That is also the period of looking for work that nothing has announced.
	minRetryDelay    = time.Second
	idleTimeFactor   = 4
	fullScanInterval = 30 * time.Second
	// maxPassCount limits the ranges that the background loop examines at once.
	maxPassCount = 16
	// batchLength is the number of parts in one inventory query.
	batchLength = 128
	// restoreTimeout frees the slot of a restoration whose sources are stalled.
	restoreTimeout = 20 * time.Second
)

// errIncomplete reports a pass after which a part is missing that may be restorable.
var errIncomplete = errors.New("backfill is incomplete")

// runBackfill starts a task for each replica that lacks bytes.
func (s *Server) runBackfill(ctx context.Context) {
	var scanTime time.Time
	var corruptCount uint64
	// An announcement precedes the commit of its records, so each causes two scans.
	for wasAnnounced := false; clock.Sleep(ctx, backfillInterval); {
		s.backfillRate.recordTotal(s.pulledBytes.Load(), time.Now())
		previousCorruptCount := corruptCount
		corruptCount, _ = s.store.GetCorruptionCounts()
		isAnnounced := s.arrivals.dropOverdueParts() || s.needsBackfill.Swap(false) || corruptCount != previousCorruptCount
		if isAnnounced || wasAnnounced || time.Since(scanTime) >= fullScanInterval {
			scanTime = time.Now()
			// Only a pass corrects the summary that a catch-up has left.
			for replica, entry := range s.backlogs.listEntries(s.host) {
				if entry.summary.Load().missingCount > 0 {
					s.schedulePasses(replica)
				}
			}
			for _, replica := range s.listIncompleteReplicas() {
				s.schedulePasses(replica)
			}
		}
		wasAnnounced = isAnnounced
	}
}

// schedulePasses starts runPasses once the disk is confirmed, unless it is running.
func (s *Server) schedulePasses(replica *replication.Replica) {
	if entry := s.backlogs.getEntry(replica); !entry.isScheduled.Swap(true) {
		s.startWhenConfirmed(func(ctx context.Context) { s.runPasses(ctx, replica, entry) })
	}
}

// reportInitialBacklog keeps a node that lacks bytes at its start from counting as complete until its first pass.
func (s *Server) reportInitialBacklog() {
	for _, replica := range s.listIncompleteReplicas() {
		s.backlogs.getEntry(replica).summary.Store(&passSummary{missingCount: 1, minSpareCount: max(s.estimateSpareCount(replica.GetDescriptor()), 0)})
		s.schedulePasses(replica)
	}
}

// listIncompleteReplicas reads about one missing record of each range that has any.
func (s *Server) listIncompleteReplicas() (replicas []*replication.Replica) {
	for remaining := (&wire.RangeDescriptor{LastGroup: math.MaxUint64}); ; {
		group, isFound := uint64(0), false
		err := s.store.ScanMissing(getHolderSpan(remaining), func(holder []byte, id wire.PayloadID) bool {
			group, _ = engine.DecodeKey(holder)
			isFound = !s.arrivals.isExpected(id)
			return !isFound
		})
		if err != nil {
			s.config.Logger.Error("cannot list the missing payloads", "error", err)
		}
		if !isFound {
			return replicas
		}
		if replica := s.host.FindReplica(group); replica != nil {
			replicas, group = append(replicas, replica), max(group, replica.GetDescriptor().LastGroup)
		} else {
			s.needsBackfill.Store(true) // The first snapshot of the replica is being installed.
		}
		if remaining.FirstGroup = group + 1; group == math.MaxUint64 {
			return replicas
		}
	}
}

// runPasses repeats passes over replica until it lacks nothing.
func (s *Server) runPasses(ctx context.Context, replica *replication.Replica, entry *backlog) {
	defer s.needsBackfill.Store(true)
	defer entry.isScheduled.Store(false)
	for {
		// A range that the next failure could destroy does not queue behind the others.
		weight := int64(min(max(s.estimateSpareCount(replica.GetDescriptor()), 0), 1))
		if weight > 0 && s.passSlots.Acquire(ctx, weight) != nil {
			return
		}
		startTime := time.Now()
		err := s.backfillRange(ctx, replica, false)
		s.passSlots.Release(weight)
		if summary := entry.summary.Load(); errors.Is(err, replication.ErrReplicaRemoved) || err == nil && summary.lostCount+summary.abandonedCount == 0 {
			return
		}
		s.config.Logger.Debug("backfill will be retried", "range_id", replica.GetDescriptor().RangeId, "error", err)
		if !clock.Sleep(ctx, min(max(minRetryDelay, idleTimeFactor*time.Since(startTime)), fullScanInterval)) {
			return
		}
	}
}

// estimateSpareCount assumes that every other reachable voter has its part.
func (s *Server) estimateSpareCount(descriptor *wire.RangeDescriptor) int {
	spareCount := -max(int(descriptor.Code.GetDataFragmentCount()), 1)
	for _, member := range descriptor.Replicas {
		address, isKnown := s.config.ResolveAddress(member.NodeId)
		if member.NodeId != s.config.NodeID && member.Role != wire.ReplicaDescriptor_LEARNER && isKnown && s.config.Client.IsReachable(address) {
			spareCount++
		}
	}
	return spareCount
}

// backfillRange makes one pass over the missing parts of replica. It returns nil if each is then
// stored, or cannot be restored from a majority, or, unless includesExpected, is expected from its writer.
func (s *Server) backfillRange(ctx context.Context, replica *replication.Replica, includesExpected bool) (err error) {
	entry := s.backlogs.getEntry(replica)
	select {
	case entry.passLock <- struct{}{}:
		defer func() { <-entry.passLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	remainingCount, err := s.countMissingParts(replica, true)
	if err != nil {
		return err
	}
	previous, summary := entry.summary.Load(), passSummary{minSpareCount: math.MaxInt32}
	if replica.GetDescriptor().Code == nil {
		remainingCount = max(remainingCount-previous.abandonedCount, 0)
	}
	var failure error
	for cursor := getHolderSpan(replica.GetDescriptor()).Start; cursor != nil; remainingCount = max(remainingCount-batchLength, 0) {
		// Until the pass ends, what the last one found lost still counts.
		progress := passSummary{summary.missingCount + remainingCount, max(summary.lostCount, previous.lostCount), previous.abandonedCount, -1}
		if progress.lostCount == 0 {
			progress.minSpareCount = max(min(summary.minSpareCount, s.estimateSpareCount(replica.GetDescriptor())), 0)
		}
		entry.summary.Store(&progress)

		var descriptor *wire.RangeDescriptor
		var parts []*missingPart
		err := replica.View(func(current *wire.RangeDescriptor) (err error) {
			descriptor = current
			parts, cursor, err = s.listMissingParts(current, cursor, includesExpected)
			return err
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if len(parts) > 0 {
			failure = cmp.Or(s.restoreParts(ctx, descriptor, parts, &summary), failure)
		}
	}
	entry.summary.Store(&summary)
	if summary.lostCount > previous.lostCount {
		s.config.Logger.Error("the reachable members cannot restore some payloads", "range_id", replica.GetDescriptor().RangeId, "count", summary.lostCount)
	}
	if failure != nil {
		return fmt.Errorf("%w: %w", errIncomplete, failure)
	}
	return nil
}

// listMissingParts examines a batch of missing records from the holder cursor on, within a view of
// the replica. It deletes those whose parts are stored. nextCursor is nil after the last batch.
func (s *Server) listMissingParts(descriptor *wire.RangeDescriptor, cursor []byte, includesExpected bool) (parts []*missingPart, nextCursor []byte, err error) {
	span := engine.Span{Start: cursor, End: getHolderSpan(descriptor).End}
	if bytes.Compare(span.Start, span.End) >= 0 {
		return nil, nil, nil // The range has split.
	}
	var holders [][]byte
	err = s.store.ScanMissing(span, func(holder []byte, id wire.PayloadID) bool {
		if len(holders) == batchLength {
			nextCursor = bytes.Clone(holder)
		} else if includesExpected || !s.arrivals.isExpected(id) {
			holders = append(holders, bytes.Clone(holder))
		}
		return nextCursor == nil
	})
	if err != nil {
		return nil, nil, err
	}
	for _, holder := range holders {
		reference, err := s.readReference(holder)
		if err != nil || reference == nil {
			return nil, nil, cmp.Or(err, fmt.Errorf("%w: the missing payload of key %x has no row", errIncomplete, holder))
		}
		if isStored, err := s.store.ConfirmStored(s.getOwnPart(descriptor, reference), holder); err != nil {
			return nil, nil, err
		} else if !isStored {
			parts = append(parts, &missingPart{holder: holder, reference: reference, index: reference.GetFragmentIndex(s.getOwnSlot(descriptor))})
		}
	}
	return parts, nextCursor, nil
}
