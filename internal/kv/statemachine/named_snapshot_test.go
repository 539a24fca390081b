package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// metadataRange is a testRange in the groups that named snapshots cover.
type metadataRange struct {
	*testRange
	proposerID uint64
}

const metadataGroup = wire.FirstMetadataGroup

func newMetadataRange(t *testing.T) *metadataRange {
	return &metadataRange{loadRange(t, newTestRange(t).engine, &wire.RangeDescriptor{LastGroup: metadataGroup}, nil), 1}
}

func (r *metadataRange) applyStep(command *wire.NamedSnapshotCommand) *Result {
	return r.apply(&wire.Command{ProposerId: r.proposerID, Body: &wire.Command_NamedSnapshot{NamedSnapshot: command}})
}

// acquire uses attemptID as the version of the catalog too.
func (r *metadataRange) acquire(attemptID int64, kept ...*wire.ListedSnapshot) error {
	listing := &wire.SnapshotListing{CatalogVersion: attemptID, Snapshots: append(kept, &wire.ListedSnapshot{AttemptId: attemptID})}
	return r.applyStep(&wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_ACQUIRE, AttemptId: attemptID, HoldId: 1, Listing: listing}).Err
}

func (r *metadataRange) persist(attemptID, timestamp int64) *Result {
	return r.applyStep(&wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_PERSIST, AttemptId: attemptID, Timestamp: timestamp})
}

func (r *metadataRange) reconcile(catalogVersion int64, kept ...*wire.ListedSnapshot) {
	r.applyStep(&wire.NamedSnapshotCommand{Listing: &wire.SnapshotListing{CatalogVersion: catalogVersion, Snapshots: kept}})
}

func (r *metadataRange) createSnapshot(attemptID int64, kept ...*wire.ListedSnapshot) *wire.ListedSnapshot {
	require.NoError(r.t, r.acquire(attemptID, kept...))
	snapshot := &wire.ListedSnapshot{AttemptId: attemptID, Timestamp: r.state.Timestamp + 100}
	require.NoError(r.t, r.persist(attemptID, snapshot.Timestamp).Err)
	return snapshot
}

func TestNoDelegationIsGrantedBetweenAcquisitionAndPersistence(t *testing.T) {
	r := newMetadataRange(t)
	mayGrant := func() bool {
		batch := r.engine.NewIndexedBatch(0)
		defer batch.Close()
		e := &evaluation{Machine: r.Machine, batch: batch, group: metadataGroup}
		e.writer = mvcc.NewWriter(batch, r.GetCache(), nil, e, r.state.Timestamp)
		return e.mayGrant(&wire.Delegation{Log: &wire.LogDescriptor{DelegationId: newID(1), AnchorGroup: metadataGroup}})
	}
	require.NoError(t, r.acquire(10))
	require.False(t, mayGrant())
	require.NotZero(t, r.ListSnapshotTimestamps().PendingTimestamp)
	require.NoError(t, r.persist(10, 100).Err)
	require.True(t, mayGrant())
	require.Zero(t, r.ListSnapshotTimestamps().PendingTimestamp)
}

func TestLateStepsChangeNoSnapshot(t *testing.T) {
	r := newMetadataRange(t)
	deleted := r.createSnapshot(10)
	require.NoError(t, r.persist(10, deleted.Timestamp).Err)
	require.Len(t, r.state.NamedSnapshots.Snapshots, 1)
	kept := r.createSnapshot(20)

	r.reconcile(15, deleted)
	require.ErrorIs(t, r.acquire(10), ErrSnapshotStepRefused)
	require.ErrorIs(t, r.acquire(20), ErrSnapshotStepRefused)
	require.ErrorIs(t, r.persist(10, deleted.Timestamp).Err, ErrSnapshotStepRefused)
	require.ErrorIs(t, r.CheckNamedSnapshot(deleted.Timestamp), ErrNamedSnapshotDeleted)
	require.NoError(t, r.CheckNamedSnapshot(kept.Timestamp))
	require.Empty(t, r.state.Holds)
}

func TestPersistenceNeedsAnUninterruptedHoldAndANewTimestamp(t *testing.T) {
	r := newMetadataRange(t)
	first := r.createSnapshot(10)
	require.NoError(t, r.acquire(20, first))
	require.ErrorIs(t, r.persist(20, first.Timestamp).Err, ErrSnapshotStepRefused)
	r.changeHold(wire.HoldRequest_RELEASE, 0)
	require.ErrorIs(t, r.acquire(20, first), ErrSnapshotStepRefused)
	require.ErrorIs(t, r.persist(20, first.Timestamp+100).Err, ErrSnapshotStepRefused)
}

func TestPersistenceListsEveryProposerSinceTheAcquisitionOrFails(t *testing.T) {
	r := newMetadataRange(t)
	r.reconcile(1)
	for r.proposerID = 2; r.proposerID < 4; r.proposerID++ {
		require.NoError(t, r.acquire(10))
	}
	require.Equal(t, []uint64{2, 3, 4}, r.persist(10, 100).ProposerIDs)
	for range maxProposerCount + 1 {
		r.proposerID++
		require.NoError(t, r.acquire(20))
	}
	require.ErrorIs(t, r.persist(20, 200).Err, ErrSnapshotStepRefused)
}

func TestIncrementDoesNotOvertakeALockThatASnapshotMayInclude(t *testing.T) {
	r := newMetadataRange(t)
	r.prepare(newID(1), newIncrement())
	snapshot := r.createSnapshot(10)
	require.NotNil(t, r.commitOperations(newID(2), newIncrement()).Conflict)
	r.resolve(newID(1), snapshot.Timestamp)
	r.prepare(newID(3), newIncrement())
	require.Nil(t, r.commitOperations(newID(2), newIncrement()).Conflict)
	require.EqualValues(t, 1, r.readCounter(snapshot.Timestamp))
}

func TestRecoveryDamagesTheSnapshotsThatAnUnresolvedLockMayChange(t *testing.T) {
	r := newMetadataRange(t)
	older := r.createSnapshot(10)
	r.prepare(newID(1), newIncrement())
	newer := r.createSnapshot(20, older)
	r.applyStep(&wire.NamedSnapshotCommand{Action: wire.NamedSnapshotCommand_RECOVER})
	require.NoError(t, r.CheckNamedSnapshot(older.Timestamp))
	require.ErrorIs(t, r.CheckNamedSnapshot(newer.Timestamp), ErrNamedSnapshotDamaged)
}

func TestRetentionForADeletedSnapshotStartsAnotherRelease(t *testing.T) {
	r := newMetadataRange(t)
	put := kvclient.Put(group, counterKey, &wire.Value{Retention: &wire.Retention{SnapshotTimestamp: r.createSnapshot(10).Timestamp}})
	r.reconcile(20)
	deletionTimestamp := r.state.NamedSnapshots.ReleaseTimestamp
	r.commitOperations(nil, put)
	require.Greater(t, r.state.NamedSnapshots.ReleaseTimestamp, deletionTimestamp)
	require.Equal(t, 1, r.countRows(engine.TableRetained))
	r.commitOperations(nil, kvclient.Check(group, counterKey).WithMark())
	require.Zero(t, r.countRows(engine.TableRetained))
}
