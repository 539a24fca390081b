package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// CheckMerge refuses a merge that would fail the creation of a named snapshot, or spread the damage of one.
func (m *Machine) CheckMerge() error {
	snapshots := m.state.NamedSnapshots
	if slices.ContainsFunc(m.state.Holds, func(hold *wire.Hold) bool { return hold.AttemptId != 0 }) {
		return fmt.Errorf("range %016x is creating a named snapshot", m.descriptor.RangeId)
	}
	if snapshots.GetIsRecovered() || slices.ContainsFunc(snapshots.GetSnapshots(), (*wire.ListedSnapshot).GetIsDamaged) {
		return fmt.Errorf("a recovery of range %016x may have damaged a named snapshot", m.descriptor.RangeId)
	}
	return nil
}

// MergeWith returns the state of the range that replaces m and its right neighbor, and
// moves the rows that describe a whole range in batch. It is deterministic, and accepts any two states.
func (m *Machine) MergeWith(batch *engine.Batch, right *Machine) ([]byte, error) {
	a, b := m.state, right.state
	merged := &wire.RangeState{
		Timestamp:               max(a.Timestamp, b.Timestamp) + 1,
		TimestampOffset:         max(a.TimestampOffset, b.TimestampOffset),
		Floor:                   max(a.Floor, b.Floor),
		GarbageTimestamp:        max(a.GarbageTimestamp, b.GarbageTimestamp),
		HistoryGarbageTimestamp: max(a.HistoryGarbageTimestamp, b.HistoryGarbageTimestamp),
		SizeBytes:               a.SizeBytes + b.SizeBytes,
		HistoryBytes:            a.HistoryBytes + b.HistoryBytes,
		IsSizeEstimated:         a.IsSizeEstimated || b.IsSizeEstimated,
	}
	if changes := slices.Concat(a.Usage.GetChanges(), b.Usage.GetChanges()); len(changes) > 0 {
		merged.Usage = &wire.RangeUsage{Group: m.descriptor.FirstGroup, Changes: changes}
	}
	mergeHolds(merged, m.listOwnHolds(), right.listOwnHolds())
	mergeNamedSnapshots(merged, a.NamedSnapshots, b.NamedSnapshots)
	err := mergeProposers(batch, merged, m, right)
	return encodeState(merged), err
}

// listOwnHolds returns copies that cover only the groups of the range, because it has kept no versions of others.
// It omits the hold of an attempt, which then fails to persist its named snapshot and is repeated.
func (m *Machine) listOwnHolds() (holds []*wire.Hold) {
	for _, hold := range m.state.Holds {
		hold = hold.CloneVT()
		hold.FirstGroup, hold.LastGroup = max(hold.FirstGroup, m.descriptor.FirstGroup), min(hold.LastGroup, m.descriptor.LastGroup)
		if hold.FirstGroup <= hold.LastGroup && hold.AttemptId == 0 {
			holds = append(holds, hold)
		}
	}
	return holds
}

func mergeHolds(merged *wire.RangeState, leftHolds, rightHolds []*wire.Hold) {
	merged.Holds = leftHolds
	for _, right := range rightHolds {
		index := slices.IndexFunc(leftHolds, func(left *wire.Hold) bool { return left.HoldId == right.HoldId })
		if index < 0 {
			merged.Holds = append(merged.Holds, right)
			continue
		}
		hold := leftHolds[index]
		if hold.SinceTimestamp = max(hold.SinceTimestamp, right.SinceTimestamp); hold.LastGroup+1 < right.FirstGroup {
			hold.SinceTimestamp = merged.Timestamp // The groups in between have no older versions.
		}
		hold.LastGroup = right.LastGroup
		hold.RenewalTimestamp, hold.ReadTimestamp = max(hold.RenewalTimestamp, right.RenewalTimestamp), max(hold.ReadTimestamp, right.ReadTimestamp)
	}
}

// mergeNamedSnapshots keeps the snapshots that both ranges list. Any other is deleted, or its attempt can no longer succeed.
func mergeNamedSnapshots(merged *wire.RangeState, a, b *wire.RangeSnapshots) {
	if a == nil && b == nil {
		return
	}
	snapshots := &wire.RangeSnapshots{
		CatalogVersion:      max(a.GetCatalogVersion(), b.GetCatalogVersion()),
		LastAttemptId:       max(a.GetLastAttemptId(), b.GetLastAttemptId()),
		AcquisitionSequence: min(a.GetAcquisitionSequence(), b.GetAcquisitionSequence()),
		ReleaseTimestamp:    max(a.GetReleaseTimestamp(), b.GetReleaseTimestamp()),
		IndexTimestamp:      max(a.GetIndexTimestamp(), b.GetIndexTimestamp()),
		IsRecovered:         a.GetIsRecovered() || b.GetIsRecovered(),
	}
	for _, snapshot := range a.GetSnapshots() {
		if other := b.FindSnapshot(snapshot.Timestamp); other != nil {
			snapshot = snapshot.CloneVT()
			snapshot.IsDamaged = snapshot.IsDamaged || other.IsDamaged
			snapshots.Snapshots = append(snapshots.Snapshots, snapshot)
		}
	}
	if len(snapshots.Snapshots) < max(len(a.GetSnapshots()), len(b.GetSnapshots())) {
		snapshots.ReleaseTimestamp, merged.HistoryGarbageTimestamp = merged.Timestamp, merged.Timestamp
		merged.GarbageTimestamp = max(merged.GarbageTimestamp, merged.Timestamp)
	}
	merged.NamedSnapshots = snapshots
}

// mergeProposers gives each proposer its highest sequence, so that HasCommand holds for every command of both ranges.
func mergeProposers(batch *engine.Batch, merged *wire.RangeState, left, right *Machine) (err error) {
	sequences := map[uint64]uint64{}
	for _, m := range []*Machine{left, right} {
		proposers, reader := slices.Clone(m.state.Proposers), mvcc.NewReader(m.engine, 0)
		for engineKey, encoded := range reader.ScanEngine(engine.GetGroupSpan(engine.TableProposer, m.descriptor.FirstGroup, m.descriptor.FirstGroup)) {
			proposer := &wire.Proposer{}
			proposers, err = append(proposers, proposer), errors.Join(err, proposer.UnmarshalVT(encoded), batch.Delete(engineKey))
		}
		for _, proposer := range proposers {
			sequences[proposer.Id] = max(sequences[proposer.Id], proposer.Sequence)
		}
		err = errors.Join(err, reader.Err())
	}
	ids := slices.SortedFunc(maps.Keys(sequences), func(a, b uint64) int { return cmp.Or(cmp.Compare(sequences[a], sequences[b]), cmp.Compare(a, b)) })
	for index, id := range ids {
		proposer := &wire.Proposer{Id: id, Sequence: sequences[id]}
		if index >= len(ids)-maxProposerCount {
			merged.Proposers = append(merged.Proposers, proposer)
			continue
		}
		encoded, _ := proposer.MarshalVT() // Generated marshaling cannot fail.
		err = errors.Join(err, batch.Set(encodeProposerKey(left.descriptor.FirstGroup, id), encoded))
	}
	return err
}
