package testcluster_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const group = wire.FirstMetadataGroup + 100

func putValue(t *testing.T, client *kvclient.Client, data string) {
	t.Helper()
	_, err := client.CommitIdempotent(t.Context(), kvclient.Put(group, []byte("key"), &wire.Value{Data: []byte(data)}))
	require.NoError(t, err)
}

func getValue(t *testing.T, client *kvclient.Client) string {
	t.Helper()
	value, err := client.Get(t.Context(), group, []byte("key"))
	require.NoError(t, err)
	return string(value.GetData())
}

func TestClusterKeepsAValueThroughAPowerLoss(t *testing.T) {
	run := func(t *testing.T, config testcluster.Config) {
		cluster := testcluster.Start(t, config)
		client := cluster.NewClient()
		putValue(t, client, "durable")
		cluster.CrashNode(0, 1, 2)
		for index := range 3 {
			cluster.RestartNode(index)
		}
		cluster.WaitUntilUsable()
		assert.Equal(t, "durable", getValue(t, client))
	}
	t.Run("virtual time", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { run(t, testcluster.Config{}) }) })
	t.Run("real time and directories", func(t *testing.T) { run(t, testcluster.Config{UsesRealDirectories: true}) })
}

func TestCrashDropsUnsyncedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{SkipsInitialization: true})
		lossCount := 0
		for range 8 {
			disk := cluster.GetDisk(0)
			path := disk.FS.PathJoin(disk.Directory, "unsynced")
			file, err := disk.FS.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, engine.SyncDirectory(disk.FS, disk.Directory))
			_, err = file.Write([]byte("data"))
			require.NoError(t, err)
			require.NoError(t, file.Close())

			cluster.CrashNode(0)
			info, err := cluster.GetDisk(0).FS.Stat(path)
			require.NoError(t, err)
			if info.Size() == 0 {
				lossCount++
			}
			cluster.RestartNode(0)
		}
		assert.Positive(t, lossCount)
	})
}

func TestForcedSplitMoveAndTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		client := cluster.NewClient()
		putValue(t, client, "moved")

		cluster.SplitRange(group)
		leader, leaderIndex := cluster.FindLeader(group)
		assert.Equal(t, group, leader.GetDescriptor().FirstGroup)

		addedIndex := cluster.AddNode()
		cluster.MoveReplica(group, leaderIndex, addedIndex)
		assert.NotContains(t, cluster.ListReplicaNodes(group), leaderIndex)
		cluster.TransferLeadership(group, addedIndex)
		assert.Equal(t, addedIndex, cluster.WaitForLeader(group))
		assert.Equal(t, "moved", getValue(t, client))
	})
}

func TestIsolatedLeaderIsReplacedAndCrashedClientIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		client := cluster.StartClient()
		leaderIndex := cluster.WaitForLeader(group)
		cluster.IsolateNode(leaderIndex)
		putValue(t, client.KV, "majority")
		assert.NotEqual(t, leaderIndex, cluster.WaitForLeader(group))

		client.Crash()
		_, err := client.KV.Get(t.Context(), group, []byte("key"))
		assert.ErrorIs(t, err, kvclient.ErrUnavailable)
	})
}

func TestClockRateAndStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := testcluster.Start(t, testcluster.Config{SkipsInitialization: true}).GetClock(0)
		wall, monotonic := clock.ReadWall(), clock.ReadMonotonic()
		clock.SetRate(1.5)
		clock.StepWall(-time.Hour)
		time.Sleep(2 * time.Second)
		assert.Equal(t, 3*time.Second, clock.ReadMonotonic()-monotonic)
		assert.Equal(t, 3*time.Second-time.Hour, time.Duration(clock.ReadWall()-wall))
	})
}
