package statemachine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

var (
	// ErrSnapshotStepRefused reports a step of an attempt that can no longer create its named snapshot.
	ErrSnapshotStepRefused = errors.New("the range has refused the step")
	// ErrNamedSnapshotDeleted reports a read at a timestamp that the range does not list.
	ErrNamedSnapshotDeleted = errors.New("the range lists no such snapshot")
	// ErrNamedSnapshotDamaged reports a read at a snapshot of which a recovery may have lost versions.
	ErrNamedSnapshotDamaged = errors.New("a recovery of the range has lost versions")
)

func (e *evaluation) applyNamedSnapshot(command *wire.NamedSnapshotCommand) *Result {
	if e.state.NamedSnapshots == nil {
		e.state.NamedSnapshots = &wire.RangeSnapshots{}
	}
	result := &Result{LastGroup: e.descriptor.LastGroup}
	switch command.Action {
	case wire.NamedSnapshotCommand_RECONCILE:
		e.reconcileSnapshots(command.Listing)
	case wire.NamedSnapshotCommand_ACQUIRE:
		e.reconcileSnapshots(command.Listing)
		result.Err = e.acquireAttemptHold(command)
	case wire.NamedSnapshotCommand_PERSIST:
		if result.ProposerIDs, result.Err = e.listProposersSinceAcquisition(command.AttemptId); result.Err == nil {
			result.Err = e.persistSnapshot(command)
		}
	case wire.NamedSnapshotCommand_RECOVER:
		e.recordRecovery(command.MayLackRows)
	}
	result.Outcome = e.newOutcome(wire.Outcome_COMMITTED)
	return result
}

func hasAttempt(snapshots []*wire.ListedSnapshot, attemptID int64) bool {
	return slices.ContainsFunc(snapshots, func(snapshot *wire.ListedSnapshot) bool { return snapshot.AttemptId == attemptID })
}

// listingDifference is what separates a range from a wire.SnapshotListing.
type listingDifference struct {
	surplusSnapshots, missingSnapshots []*wire.ListedSnapshot
	surplusHolds                       []*wire.Hold
}

func (m *Machine) compareListing(listing *wire.SnapshotListing) (difference listingDifference) {
	stored := m.state.NamedSnapshots.GetSnapshots()
	for _, snapshot := range stored {
		if !hasAttempt(listing.GetSnapshots(), snapshot.AttemptId) {
			difference.surplusSnapshots = append(difference.surplusSnapshots, snapshot)
		}
	}
	for _, snapshot := range listing.GetSnapshots() {
		if snapshot.Timestamp != 0 && !hasAttempt(stored, snapshot.AttemptId) {
			difference.missingSnapshots = append(difference.missingSnapshots, snapshot)
		}
	}
	for _, hold := range m.state.Holds {
		if hold.AttemptId != 0 && !hasAttempt(listing.GetSnapshots(), hold.AttemptId) {
			difference.surplusHolds = append(difference.surplusHolds, hold)
		}
	}
	return difference
}

func (m *Machine) isListingOutdated(listing *wire.SnapshotListing) bool {
	return listing.GetCatalogVersion() < m.state.NamedSnapshots.GetCatalogVersion()
}

// NeedsReconciliation reports whether the range differs from listing, and has applied no later one.
func (m *Machine) NeedsReconciliation(listing *wire.SnapshotListing) bool {
	difference := m.compareListing(listing)
	differenceCount := len(difference.surplusSnapshots) + len(difference.missingSnapshots) + len(difference.surplusHolds)
	return !m.isListingOutdated(listing) && (differenceCount > 0 || m.state.NamedSnapshots.GetIsRecovered())
}

func (e *evaluation) reconcileSnapshots(listing *wire.SnapshotListing) {
	if e.isListingOutdated(listing) {
		return
	}
	state, difference := e.state.NamedSnapshots, e.compareListing(listing)
	state.CatalogVersion, state.IsRecovered = listing.GetCatalogVersion(), false
	e.state.Holds = slices.DeleteFunc(e.state.Holds, func(hold *wire.Hold) bool { return slices.Contains(difference.surplusHolds, hold) })
	if len(difference.surplusSnapshots) > 0 {
		state.Snapshots = slices.DeleteFunc(state.Snapshots, func(snapshot *wire.ListedSnapshot) bool {
			return slices.Contains(difference.surplusSnapshots, snapshot)
		})
		state.ReleaseTimestamp = e.state.Timestamp
		e.noteHistoryGarbage()
	}
	// Every range persisted these before the catalog had their timestamps, so only a recovery can have lost them.
	for _, missing := range difference.missingSnapshots {
		state.Snapshots = append(state.Snapshots, &wire.ListedSnapshot{AttemptId: missing.AttemptId, Timestamp: missing.Timestamp, IsDamaged: true})
	}
	slices.SortFunc(state.Snapshots, func(a, b *wire.ListedSnapshot) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
}

func (m *Machine) findAttemptHold(attemptID int64) (index int) {
	return slices.IndexFunc(m.state.Holds, func(hold *wire.Hold) bool { return hold.AttemptId != 0 && hold.AttemptId == attemptID })
}

// acquireAttemptHold never adds the hold of one attempt twice, because a delegation may have been granted in between.
func (e *evaluation) acquireAttemptHold(command *wire.NamedSnapshotCommand) error {
	state := e.state.NamedSnapshots
	if e.findAttemptHold(command.AttemptId) >= 0 {
		return nil
	}
	if command.AttemptId <= state.LastAttemptId || e.isListingOutdated(command.Listing) {
		return fmt.Errorf("%w: attempt %d has ended", ErrSnapshotStepRefused, command.AttemptId)
	}
	state.LastAttemptId, state.AcquisitionSequence = command.AttemptId, e.GetLastCommand().GetSequence()
	e.state.Holds = append(e.state.Holds, &wire.Hold{
		HoldId: command.HoldId, AttemptId: command.AttemptId, FirstGroup: wire.FirstMetadataGroup, LastGroup: wire.FirstDataGroup - 1,
		SinceTimestamp: e.state.Timestamp, RenewalTimestamp: e.state.Timestamp,
	})
	return nil
}

func (e *evaluation) listProposersSinceAcquisition(attemptID int64) (proposerIDs []uint64, err error) {
	state := e.state.NamedSnapshots
	if attemptID != state.LastAttemptId {
		return nil, fmt.Errorf("%w: the last acquisition is of attempt %d, expected %d", ErrSnapshotStepRefused, state.LastAttemptId, attemptID)
	}
	for _, proposer := range e.state.Proposers {
		if proposer.Sequence >= state.AcquisitionSequence {
			proposerIDs = append(proposerIDs, proposer.Id)
		}
	}
	if len(proposerIDs) == maxProposerCount {
		return nil, fmt.Errorf("%w: it has had %d or more leaders since the acquisition", ErrSnapshotStepRefused, maxProposerCount)
	}
	return proposerIDs, nil
}

func (e *evaluation) persistSnapshot(command *wire.NamedSnapshotCommand) error {
	state, holdIndex := e.state.NamedSnapshots, e.findAttemptHold(command.AttemptId)
	switch count := len(state.Snapshots); {
	case hasAttempt(state.Snapshots, command.AttemptId):
		return nil
	case holdIndex < 0 || e.state.Holds[holdIndex].SinceTimestamp > command.Timestamp:
		return fmt.Errorf("%w: no hold of attempt %d covers timestamp %d", ErrSnapshotStepRefused, command.AttemptId, command.Timestamp)
	case count > 0 && state.Snapshots[count-1].Timestamp >= command.Timestamp:
		return fmt.Errorf("%w: timestamp %d does not exceed that of its newest snapshot", ErrSnapshotStepRefused, command.Timestamp)
	}
	e.state.Timestamp = max(e.state.Timestamp, command.Timestamp)
	e.state.Holds = slices.Delete(e.state.Holds, holdIndex, holdIndex+1)
	state.Snapshots = append(state.Snapshots, &wire.ListedSnapshot{AttemptId: command.AttemptId, Timestamp: command.Timestamp})
	return nil
}

// recordRecovery ends any attempt, and finds the damaged snapshots. A complete replica that is only behind has
// every version of the snapshots that it lists, unless it has missed the resolution of an older lock.
func (e *evaluation) recordRecovery(mayLackRows bool) {
	state := e.state.NamedSnapshots
	state.IsRecovered = true
	e.state.Holds = slices.DeleteFunc(e.state.Holds, func(hold *wire.Hold) bool { return hold.AttemptId != 0 })
	span := mvcc.Span{FirstGroup: e.descriptor.FirstGroup, LastGroup: e.descriptor.LastGroup}
	for _, snapshot := range state.Snapshots {
		snapshot.IsDamaged = snapshot.IsDamaged || mayLackRows || e.FindReadConflict(span, snapshot.Timestamp) != nil
	}
}

// CheckNamedSnapshot returns nil if the range has every version of a named snapshot at timestamp.
func (m *Machine) CheckNamedSnapshot(timestamp int64) error {
	switch snapshot := m.state.NamedSnapshots.FindSnapshot(timestamp); {
	case snapshot.GetIsDamaged(), snapshot == nil && m.state.NamedSnapshots.GetIsRecovered():
		return fmt.Errorf("timestamp %d: %w", timestamp, ErrNamedSnapshotDamaged)
	case snapshot == nil:
		return fmt.Errorf("timestamp %d: %w", timestamp, ErrNamedSnapshotDeleted)
	}
	return nil
}

// ListSnapshotTimestamps answers a wire.NamedSnapshotScan.
func (m *Machine) ListSnapshotTimestamps() *wire.SnapshotTimestamps {
	listed := &wire.SnapshotTimestamps{}
	for _, snapshot := range m.state.NamedSnapshots.GetSnapshots() {
		listed.Timestamps = append(listed.Timestamps, snapshot.Timestamp)
	}
	if index := m.findAttemptHold(m.state.NamedSnapshots.GetLastAttemptId()); index >= 0 {
		listed.PendingTimestamp = m.state.Holds[index].SinceTimestamp
	}
	return listed
}

// ObserveRetention implements mvcc.Observer.
func (e *evaluation) ObserveRetention(retention *wire.Retention) {
	if e.state.NamedSnapshots == nil {
		e.state.NamedSnapshots = &wire.RangeSnapshots{}
	}
	state := e.state.NamedSnapshots
	state.IndexTimestamp = e.state.Timestamp
	if retention != nil && state.FindSnapshot(retention.SnapshotTimestamp) == nil {
		state.ReleaseTimestamp = e.state.Timestamp // The writer read the list before a deletion.
	}
}
