package replication

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// lostRowState tracks a replica from the loss of rows on its disk until a Raft snapshot replaces them.
type lostRowState struct {
	replica *Replica
	// lacksRows changes under Replica.mutex. While it is true, the replica votes and appends like
	// any other, but skips commands, keeps its whole log, and serves no read.
	lacksRows atomic.Bool
}

// LacksRows reports whether the disk has lost rows of the replica, and no snapshot has replaced them yet.
func (r *Replica) LacksRows() bool {
	return r.lostRows.lacksRows.Load()
}

// markLostRows turns each engine.LostSpan into a recordLacksRows of the replicas that it overlaps.
func markLostRows(config Config, records map[uint64]*storedReplica) error {
	lostSpans, err := config.Engine.ListLostSpans()
	if err != nil || len(lostSpans) == 0 {
		return err
	}
	var replicas []*storedReplica
	for _, stored := range records {
		if stored.descriptor != nil {
			replicas = append(replicas, stored)
		}
	}
	slices.SortFunc(replicas, func(a, b *storedReplica) int { return cmp.Compare(a.descriptor.FirstGroup, b.descriptor.FirstGroup) })
	var descriptors []*wire.RangeDescriptor
	for _, stored := range replicas {
		descriptors = append(descriptors, stored.descriptor)
	}
	for _, lost := range lostSpans {
		if err := config.RowObserver.ObserveLoss(lost.Span, descriptors); err != nil {
			return err
		}
		err := config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
			return errors.Join(markLostSpan(config.Engine, batch, lost.Span, replicas), batch.Delete(lost.RecordKey))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// markLostSpan takes replicas in group order. It deletes the rows between
// them, because the lost table may have held the deletion of a removed replica.
func markLostSpan(db *engine.Engine, batch *engine.Batch, lost engine.Span, replicas []*storedReplica) (err error) {
	var gapStart []byte
	deleteGap := func(gapEnd []byte) {
		if gap, overlaps := lost.Intersect(engine.Span{Start: gapStart, End: gapEnd}); overlaps {
			err = errors.Join(err, batch.DeleteRange(gap.Start, gap.End))
		}
	}
	for _, table := range engine.GroupTables {
		for _, stored := range replicas {
			start, end := engine.GetGroupSpan(table, stored.descriptor.FirstGroup, stored.descriptor.LastGroup)
			if _, overlaps := lost.Intersect(engine.Span{Start: start, End: end}); overlaps {
				stored.lacksRows = true
				err = errors.Join(err, addLostSpan(db, batch, stored, lost))
			}
			deleteGap(start)
			gapStart = end
		}
	}
	deleteGap(lost.End)
	return err
}

// markSkippedEntries makes a replica lack its rows if its log was truncated beyond
// its applied state. Earlier versions could do that after an apply had failed.
func (h *Host) markSkippedEntries(rangeID uint64, stored *storedReplica, truncatedIndex uint64) error {
	if truncatedIndex <= stored.applied.Index {
		return nil
	}
	h.logger.Warn("the log begins after the applied state; the replica waits for a snapshot",
		"range_id", rangeID, "applied_index", stored.applied.Index, "truncated_index", truncatedIndex)
	stored.applied.Index, stored.lacksRows = truncatedIndex, true
	return h.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return errors.Join(writeLacksRows(batch, rangeID, true), writeAppliedState(batch, rangeID, truncatedIndex, stored.applied.State))
	})
}

// readLostRows returns nil if the replica of rangeID lacks no rows.
func readLostRows(db *engine.Engine, rangeID uint64) (*wire.LostRows, error) {
	encoded, closer, err := db.Get(encodeRecordKey(recordLacksRows, rangeID))
	if errors.Is(err, engine.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	lostRows := &wire.LostRows{}
	return lostRows, errors.Join(lostRows.UnmarshalVT(encoded), closer.Close())
}

func addLostSpan(db *engine.Engine, batch *engine.Batch, stored *storedReplica, lost engine.Span) error {
	lostRows, err := readLostRows(db, stored.descriptor.RangeId)
	if err != nil || lostRows != nil && len(lostRows.Spans) == 0 {
		return err
	}
	if lostRows == nil {
		lostRows = &wire.LostRows{AppliedIndex: stored.applied.Index}
	}
	lostRows.Spans = append(lostRows.Spans, &wire.LostRows_Span{Start: lost.Start, End: lost.End})
	return raftlog.WriteMessage(batch, encodeRecordKey(recordLacksRows, stored.descriptor.RangeId), lostRows)
}

// listSkippedCommands returns the commands of the log that the replica does not apply, because it lacks rows.
func (s *lostRowState) listSkippedCommands() (commands [][]byte, err error) {
	r := s.replica
	lostRows, err := readLostRows(r.host.config.Engine, r.rangeID)
	if err != nil || lostRows.GetAppliedIndex() < r.log.GetTruncatedIndex() {
		return nil, err
	}
	for index, endIndex := lostRows.AppliedIndex+1, r.log.GetLastIndex()+1; index < endIndex; {
		entries, err := r.log.Entries(index, endIndex, maxApplyBatchBytes)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			header, command, err := raftlog.DecodeEntry(entry)
			if err != nil {
				return nil, err
			}
			if header.GetRange() == nil && command != nil {
				commands = append(commands, command)
			}
		}
		index += uint64(len(entries))
	}
	return commands, nil
}

// writeLacksRows records that any row of the replica may be lost, or that none is.
func writeLacksRows(batch *engine.Batch, rangeID uint64, lacksRows bool) error {
	if lacksRows {
		return batch.Set(encodeRecordKey(recordLacksRows, rangeID), nil)
	}
	return batch.Delete(encodeRecordKey(recordLacksRows, rangeID))
}

// observeMemberRows records whether the sender of a response to the leader lacks rows, and sends them.
func (l *leaderState) observeMemberRows(response *wire.RaftMessage) {
	if l.getMember(response.FromReplicaId).lacksRows = response.LacksRows; response.LacksRows {
		l.replica.host.raftSnapshotSender.startSnapshot(l.replica, response.FromReplicaId)
	}
}

// restoreRows installs a staged snapshot that Raft has ignored, because the log already reaches it.
// The log stays, since the replica has acknowledged it, and the commands after the snapshot are applied.
// If the snapshot is unsuitable, the next response asks the leader for another.
func (s *lostRowState) restoreRows(offer *wire.RaftSnapshotOffer) error {
	r := s.replica
	message, appliedIndex := offer.Message, r.applier.index
	if !r.LacksRows() || r.isShutDown || message.Range.Generation != r.GetDescriptor().Generation ||
		message.Index < r.log.GetTruncatedIndex() || message.Index > appliedIndex {
		return nil
	}
	if err := r.host.raftSnapshotReceiver.installRows(r, offer, func(*engine.Batch) error { return nil }); err != nil {
		return err
	}
	if err := r.applier.applyStoredCommands(appliedIndex); err != nil {
		return err
	}
	return r.applier.skipToIndex(appliedIndex)
}
