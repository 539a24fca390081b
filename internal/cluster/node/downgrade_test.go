package node

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const testFormatPath = "/data/store/engine/NEREID-FORMAT"

// runEarlierRelease starts and stops the store, and leaves it with disk format 3.
func runEarlierRelease(t *testing.T, disk vfs.FS) Config {
	config := Config{FS: disk, DataDirectory: "/data", CacheBytes: engine.MinCacheBytes}.applyDefaults()
	db, err := engine.Open(buildEngineConfig(config))
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.NoError(t, engine.ReplaceFile(disk, testFormatPath, []byte("3\n")))
	require.NoError(t, disk.RemoveAll("/data/store/"+markerKeyFileName))
	require.NoError(t, engine.SyncDirectory(disk, "/data/store"))
	return config
}

func createEarlierStore(t *testing.T) (*vfs.MemFS, Config) {
	disk := vfs.NewCrashableMem()
	i := openTestStore(t, disk, nil)
	i.self = &wire.NodeRecord{NodeId: 1}
	require.NoError(t, i.writeMembershipFile(&wire.ClusterMembership{Manifest: i.identity.GetRecord().Manifest}))
	require.NoError(t, i.close())
	return disk, runEarlierRelease(t, disk)
}

func requireEarlierFormat(t *testing.T, disk vfs.FS, path string) {
	content, err := engine.ReadFile(disk, path)
	require.NoError(t, err)
	require.Equal(t, "3\n", string(content))
}

func TestRestoreKeepsAnOlderFormatUntilTheNextStart(t *testing.T) {
	for _, isDowngraded := range []bool{false, true} {
		t.Run(fmt.Sprint("started by the earlier release: ", isDowngraded), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, config := createEarlierStore(t)
				result, err := Restore(config, RestoreOptions{IsClone: true})
				require.NoError(t, err)
				requireEarlierFormat(t, disk, testFormatPath)
				expectedClusterID := result.ClusterID
				if isDowngraded {
					runEarlierRelease(t, disk)
					expectedClusterID = 1
				}
				for range 2 {
					i := openTestStore(t, disk, nil)
					require.EqualValues(t, expectedClusterID, i.identity.GetClusterID())
					require.Equal(t, !isDowngraded, i.identity.GetRecord().Manifest.IsClone)
					require.NoError(t, i.close())
				}
			})
		})
	}
}

func TestResetKeepsAnOlderFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, config := createEarlierStore(t)
		staleDirectory, err := Reset(config)
		require.NoError(t, err)
		requireEarlierFormat(t, disk, staleDirectory+"/engine/NEREID-FORMAT")
	})
}

func TestSecondUpgradeIsFencedOnlyIfTheEarlierReleaseHasNotAcceptedTheImage(t *testing.T) {
	for expected, isAccepted := range map[wire.StoreState]bool{identity.Active: true, identity.Fenced: false} {
		synctest.Test(t, func(t *testing.T) {
			disk, _ := createEarlierStore(t)
			image := disk.CrashClone(vfs.CrashCloneCfg{})
			upgraded := openTestStore(t, disk, nil)
			for range 2 {
				require.NoError(t, upgraded.engine.Set([]byte(testValueKey), nil, engine.Sync))
			}
			require.NoError(t, upgraded.close())
			if isAccepted { // The name stays at the end of the image's log, and only the file is later.
				content, err := engine.ReadFile(disk, testMarkerDirectory+markerFileName)
				require.NoError(t, err)
				require.NoError(t, engine.ReplaceFile(image, testMarkerDirectory+markerFileName, content))
			} else {
				copyMarkerDirectory(t, disk, image)
			}
			upgraded = openTestStore(t, image, nil)
			require.Equal(t, expected, upgraded.identity.GetState())
			require.NoError(t, upgraded.close())
		})
	}
}
