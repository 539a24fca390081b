package identity_test

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const testClusterID = 7

var errProof = errors.New("a peer has a later counter")

func TestOnlyARestoreEndsAFence(t *testing.T) {
	events := []identity.Event{identity.EventSuspicion, identity.EventConfirmation, identity.EventProof, identity.EventRestore}
	for state, expected := range map[wire.StoreState][]wire.StoreState{
		identity.Active:     {identity.Unverified, identity.Active, identity.Fenced, identity.Unverified},
		identity.Unverified: {identity.Unverified, identity.Active, identity.Fenced, identity.Unverified},
		identity.Fenced:     {identity.Fenced, identity.Fenced, identity.Fenced, identity.Unverified},
	} {
		for index, event := range events {
			assert.Equal(t, expected[index], identity.ComputeNextState(state, event), "event %d in %v", event, state)
		}
	}
}

// openStore returns the store of a member. fenceFS must show the files of memory.
func openStore(t *testing.T, memory *vfs.MemFS, fenceFS vfs.FS) *identity.Store {
	db, err := engine.Open(engine.Config{FS: memory, Directory: "/store/engine", CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, db.Close()) })
	store, isNew, err := identity.OpenStore(db, fenceFS, "/store")
	require.NoError(t, err)
	if isNew {
		require.NoError(t, store.UpdateRecord(func(record *wire.NodeIdentity) { record.Manifest = &wire.ClusterManifest{ClusterId: testClusterID} }))
	}
	return store
}

func reopenAfterPowerLoss(t *testing.T, memory *vfs.MemFS) *identity.Store {
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	return openStore(t, memory, memory)
}

// fullFS creates no file.
type fullFS struct{ vfs.FS }

func (fullFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, syscall.ENOSPC }

func (f fullFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := f.Stat(name); err != nil {
		return nil, syscall.ENOSPC
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func TestFenceOnAFullDiskOutlastsAPowerLossAndADamagedBlock(t *testing.T) {
	memory := vfs.NewCrashableMem()
	require.NoError(t, openStore(t, memory, memory).ReserveFence())
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	store := openStore(t, memory, fullFS{memory})
	require.Equal(t, identity.Active, store.GetState())
	require.NoError(t, store.Fence(errProof))

	file, err := memory.OpenReadWrite("/store/fence", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 512), 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	store = reopenAfterPowerLoss(t, memory)
	require.NoError(t, store.Confirm())
	assert.Equal(t, identity.Fenced, store.GetState())
	assert.ErrorContains(t, store.CheckActive(), errProof.Error())
}

func TestRestoreEndsTheFenceAndChangesTheClusterIDTogether(t *testing.T) {
	memory := vfs.NewCrashableMem()
	store := openStore(t, memory, memory)
	require.NoError(t, store.Fence(errProof))
	require.NoError(t, store.Restore(&wire.Restore{}))
	restored := reopenAfterPowerLoss(t, memory)
	manifest := restored.GetRecord().Manifest
	assert.Equal(t, identity.Unverified, restored.GetState())
	assert.NotEqualValues(t, testClusterID, manifest.ClusterId)
	assert.Equal(t, []uint64{testClusterID}, manifest.SupersededClusterIds)

	require.NoError(t, restored.Restore(&wire.Restore{RestoreId: restored.GetRecord().Restore.RestoreId, IsClone: true}))
	assert.NotEqual(t, manifest.ClusterId, restored.GetClusterID())
	assert.Empty(t, restored.GetRecord().Manifest.SupersededClusterIds)
}

func buildReports(states ...wire.StoreState) map[uint64]*wire.StoreReport {
	reports := map[uint64]*wire.StoreReport{}
	for index, state := range states {
		reports[uint64(index+1)] = &wire.StoreReport{Node: &wire.NodeRecord{Address: "recorded"}, ClusterId: testClusterID, State: state}
	}
	return reports
}

var testRange = &wire.RangeDescriptor{Replicas: []*wire.ReplicaDescriptor{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}}

func TestMajorityRuleCountsOnlyOtherActiveVotersOfTheCluster(t *testing.T) {
	fence, ranges := &wire.Fence{NodeId: 1, ClusterId: testClusterID}, []*wire.RangeDescriptor{testRange}
	reports := buildReports(identity.Fenced, identity.Active, identity.Active)
	require.NoError(t, identity.CheckMajorityRule(fence, ranges, reports))
	require.Error(t, identity.CheckMajorityRule(fence, ranges, buildReports(identity.Active, identity.Active)))
	require.Error(t, identity.CheckMajorityRule(fence, ranges, buildReports(identity.Fenced, identity.Active, identity.Unverified)))
	require.Error(t, identity.CheckMajorityRule(&wire.Fence{NodeId: 1, ClusterId: testClusterID + 1}, ranges, reports))
	require.Error(t, identity.CheckMajorityRule(&wire.Fence{NodeId: 1, ClusterId: testClusterID, Kind: wire.Fence_SUPERSEDED}, ranges, reports))
}

func TestRestoreIsAnnouncedOnlyByAMajorityAtItsRecordedAddresses(t *testing.T) {
	record := &wire.NodeIdentity{Manifest: &wire.ClusterManifest{ClusterId: testClusterID}, Restore: &wire.Restore{
		SystemRange: testRange, Members: []*wire.NodeRecord{{NodeId: 1, Address: "recorded"}, {NodeId: 2, Address: "recorded"}},
	}}
	assert.False(t, identity.CanAnnounceRestore(record, buildReports(identity.Active, identity.Unverified)))
	reports := buildReports(identity.Active, identity.Active)
	assert.True(t, identity.CanAnnounceRestore(record, reports))
	reports[2].Node.Address = "another"
	assert.False(t, identity.CanAnnounceRestore(record, reports))
	reports[2].IsRestoreAnnounced = true
	assert.True(t, identity.CanAnnounceRestore(record, reports))
}
