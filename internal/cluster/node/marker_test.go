package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/storage/wal"
)

func TestFingerprintWithoutBirthTimeDistinguishesAReusedInodeNumber(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marker")
	readWithoutBirthTime := func() string {
		directory, err := os.Open(path)
		require.NoError(t, err)
		defer directory.Close()
		fingerprint, err := formatFingerprint(int(directory.Fd()), &unix.Statx_t{Mask: unix.STATX_INO, Ino: 12})
		require.NoError(t, err)
		return fingerprint
	}
	require.NoError(t, os.Mkdir(path, 0o700))
	original := readWithoutBirthTime()
	require.Equal(t, original, readWithoutBirthTime())
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	if restored := readWithoutBirthTime(); restored != unknownFingerprint {
		require.NotEqual(t, original, restored)
	}
}

func TestBothMarkersNameEverySyncBeforeItIsAcknowledged(t *testing.T) {
	detector := newCopyDetector(Config{DataDirectory: t.TempDir(), MarkerDirectory: t.TempDir()}.applyDefaults())
	require.NoError(t, detector.examineStore(openMemberStore(t), 0, nil))
	defer detector.close()
	for end := wal.Position(1); end <= 20; end++ {
		detector.observeWrite(wal.PendingFrame{End: end, Content: make([]byte, end*slotBytes/10)})()
		for _, m := range []*marker{detector.internal, detector.external.Load().marker} {
			originals, copies, err := m.listNames()
			require.NoError(t, err)
			require.Equal(t, end, append(originals, copies...)[0].position, m.directory)
		}
	}
}

func TestRollbackOfTheLastSyncBeforeAPowerLossIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		config := Config{FS: disk, DataDirectory: "/data", MarkerDirectory: "/markers"}.applyDefaults()
		detector := newCopyDetector(config)
		require.NoError(t, detector.examineStore(openMemberStore(t), 0, nil))
		detector.observeWrite(wal.PendingFrame{End: 1})()
		detector.observeWrite(wal.PendingFrame{End: 2})()

		config.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		restarted := newCopyDetector(config)
		store := openMemberStore(t)
		require.NoError(t, restarted.examineStore(store, 1, nil))
		require.Contains(t, store.GetFence().GetEvidence(), "its write-ahead log ends before a marker")
	})
}

// openMemberStore returns the active store of node 1.
func openMemberStore(t *testing.T) *identity.Store {
	config := Config{FS: vfs.NewCrashableMem(), DataDirectory: "/data", CacheBytes: engine.MinCacheBytes}.applyDefaults()
	db, err := engine.Open(buildEngineConfig(config))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	store, _, err := identity.OpenStore(db, config.FS, getStoreDirectory(config))
	require.NoError(t, err)
	require.NoError(t, store.UpdateRecord(func(record *wire.NodeIdentity) {
		record.NodeId, record.Manifest = 1, &wire.ClusterManifest{ClusterId: 1}
	}))
	return store
}
