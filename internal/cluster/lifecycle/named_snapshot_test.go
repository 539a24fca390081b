package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/fsck"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// snapshotGroup is in another range than the root directory.
const snapshotGroup = wire.FirstDataGroup - 1

// createSupersededSnapshot returns a snapshot in which the key of snapshotGroup has the data "old".
func (f *fixture) createSupersededSnapshot() *wire.NamedSnapshot {
	client := f.NewClient()
	f.putKey(client, snapshotGroup, "old")
	snapshot, err := namedsnapshot.NewCatalog(client).Create(f.t.Context(), "snapshot")
	require.NoError(f.t, err)
	f.putKey(client, snapshotGroup, "new")
	return snapshot
}

func (f *fixture) readAtSnapshot(snapshot *wire.NamedSnapshot, group uint64) (string, error) {
	results, err := kvclient.NewNamedSnapshotReader(f.NewClient(), snapshot.Timestamp)(f.t.Context(), kvclient.ReadKey(group, []byte("key")))
	if err != nil {
		return "", err
	}
	return string(results[0].Value.GetData()), nil
}

func (f *fixture) requireDamagedSnapshot(snapshot *wire.NamedSnapshot) {
	ctx, client := f.t.Context(), f.NewClient()
	catalog := namedsnapshot.NewCatalog(client)
	_, err := f.readAtSnapshot(snapshot, snapshotGroup)
	require.ErrorIs(f.t, err, kvclient.ErrNamedSnapshotDamaged)
	f.WaitUntil("the catalog lists the snapshot as damaged", func() bool {
		listed, _ := catalog.Get(ctx, snapshot.Name)
		return listed.GetState() == wire.NamedSnapshot_DAMAGED
	})
	_, err = f.readAtSnapshot(snapshot, snapshotGroup)
	require.ErrorIs(f.t, err, kvclient.ErrNamedSnapshotDamaged)
	_, err = f.readAtSnapshot(snapshot, fs.RootInode)
	require.NoError(f.t, err)

	_, err = catalog.Create(ctx, "later")
	require.NoError(f.t, err)
	report, err := fsck.Check(ctx, fsck.Config{KV: client})
	require.NoError(f.t, err)
	require.Len(f.t, report.Problems, 1)
	require.Equal(f.t, fsck.KindDamagedSnapshot, report.Problems[0].Kind)
	require.NoError(f.t, catalog.Delete(ctx, snapshot.Name))
	_, err = f.readAtSnapshot(snapshot, snapshotGroup)
	require.ErrorIs(f.t, err, kvclient.ErrNamedSnapshotDeleted)
}

func TestRecoveryOfARangeThatLacksVersionsDamagesItsSnapshots(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		snapshot := f.createSupersededSnapshot()
		time.Sleep(time.Second)
		start, end := engine.GetGroupSpan(engine.TableHistory, snapshotGroup, snapshotGroup)
		f.loseSpan(start, end, 0, 1, 2)
		f.restartStoppedNodes()
		require.NotEmpty(t, f.recoverInSteps())
		f.requireDamagedSnapshot(snapshot)
	})
}

// recoverFromTotalLoss loses every replica of the range of group, and of no other. It needs six nodes.
func (f *fixture) recoverFromTotalLoss(group uint64) {
	lostIndexes := append(f.CrashMajorityOf(group), 3)
	f.CrashNode(3)
	require.NotEmpty(f.t, f.recoverInSteps(lostIndexes...))
}

func TestRecoveryOfAnEmptyRangeDamagesEverySnapshot(t *testing.T) {
	runWithConfig(t, testcluster.Config{NodeCount: 6, RunsMaintenance: true}, func(_ *testing.T, f *fixture) {
		snapshot := f.createSupersededSnapshot()
		f.recoverFromTotalLoss(snapshotGroup)
		f.requireDamagedSnapshot(snapshot)
	})
}

func TestRecoveryFromACompleteReplicaKeepsItsSnapshots(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		snapshot := f.createSupersededSnapshot()
		time.Sleep(time.Second)
		f.CrashNode(1, 2)
		require.NotEmpty(t, f.recoverInSteps(1, 2))
		_, err := namedsnapshot.NewCatalog(f.NewClient()).Create(t.Context(), "later")
		require.NoError(t, err)
		data, err := f.readAtSnapshot(snapshot, snapshotGroup)
		require.NoError(t, err)
		require.Equal(t, "old", data)
	})
}

func TestRecoveryThatLosesTheCatalogDeletesTheSnapshots(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		snapshot := f.createSupersededSnapshot()
		time.Sleep(time.Second)
		f.loseRows(wire.SnapshotCatalogGroup, 0, 1, 2)
		f.restartStoppedNodes()
		require.NotEmpty(t, f.recoverInSteps())
		f.WaitUntil("the ranges have dropped the snapshot", func() bool {
			_, err := f.readAtSnapshot(snapshot, snapshotGroup)
			return errors.Is(err, kvclient.ErrNamedSnapshotDeleted)
		})
	})
}

func TestSnapshotsAndShrinkingBelowSixNodesExcludeEachOther(t *testing.T) {
	runWithConfig(t, testcluster.Config{NodeCount: 7, CodedRangeCount: 2, RunsPlacement: true, RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		files, catalog := f.createChunkFiles(1), namedsnapshot.NewCatalog(f.NewClient())
		_, err := catalog.Create(t.Context(), "snapshot")
		require.NoError(t, err)
		require.NoError(t, f.decommission(6))
		err = f.decommission(5)
		require.ErrorIs(t, err, lifecycle.ErrRefused)
		require.ErrorContains(t, err, "the chunks of 1 snapshot cannot be rewritten")
		require.Equal(t, wire.NodeMode_SERVING, f.GetNode(5).GetGossipCache().GetOwnMode())

		require.NoError(t, catalog.Delete(t.Context(), "snapshot"))
		decommission, finished := f.prepareOperation((*lifecycle.Operator).Decommission, 5), make(chan error)
		go func() { finished <- decommission() }()
		for index := range f.CountNodes() {
			f.WaitUntil("the node knows of the decommission", func() bool {
				clusterNode, _ := f.GetNode(index).GetGossipCache().FindNode(f.GetNode(5).GetID())
				return clusterNode.GetMode() == wire.NodeMode_DECOMMISSIONED
			})
		}
		_, err = catalog.Create(t.Context(), "snapshot")
		require.NoError(t, <-finished)
		require.ErrorContains(t, err, "the decommission of node5")
		_, err = catalog.Create(t.Context(), "snapshot")
		require.NoError(t, err)
		f.verifyChunkFiles(files)
	})
}

// The survivor's catalog is from before two snapshots became ready, which the lost replicas have acknowledged.
func TestRecoveryCreatesNoSnapshotAgain(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsMaintenance: true}, func(t *testing.T, f *fixture) {
		f.createSupersededSnapshot()
		time.Sleep(time.Second)
		// The coordinator polls, so it has no time to see this version.
		_, _, err := namedsnapshot.NewCatalog(f.NewClient()).Update(t.Context(), func(catalog *wire.SnapshotCatalog, version int64) error {
			catalog.Schedule = &wire.SnapshotSchedule{HourlyCount: 1}
			_, err := namedsnapshot.AddRequest(catalog, version, "monday", wire.NamedSnapshot_MANUAL)
			return err
		})
		require.NoError(t, err)
		survivorIndex := f.WaitForLeader(wire.SnapshotCatalogGroup)
		lostIndexes := []int{(survivorIndex + 1) % 3, (survivorIndex + 2) % 3}
		f.CrashNode(lostIndexes...)
		require.NotEmpty(t, f.recoverInSteps(lostIndexes...))

		time.Sleep(10 * time.Second)
		catalog := namedsnapshot.NewCatalog(f.NewClient())
		monday, err := catalog.Get(t.Context(), "monday")
		require.NoError(t, err)
		require.Equal(t, wire.NamedSnapshot_FAILED, monday.State)
		_, err = catalog.Get(t.Context(), "hourly-2000-01-01T00")
		require.ErrorIs(t, err, namedsnapshot.ErrNotFound)

		_, err = catalog.Create(t.Context(), "monday")
		require.NoError(t, err)
		f.GetClock(survivorIndex).StepWall(time.Hour)
		f.WaitUntil("the schedule continues with the next period", func() bool {
			snapshot, _ := catalog.Get(t.Context(), "hourly-2000-01-01T01")
			return snapshot.IsReadable()
		})
	})
}
