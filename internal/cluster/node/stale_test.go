package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// loseWriteOnNodeZero leaves "new" on node 1 alone: node 2 was down during the
// write, and node 0 has a copy of its disk from before it. Nodes 0 and 2 are down.
func loseWriteOnNodeZero(t *testing.T, config testcluster.Config) (cluster *testcluster.Cluster, client *kvclient.Client, oldNodeID uint64) {
	config.RunsPlacement = true
	cluster = testcluster.Start(t, config)
	client, oldNodeID = cluster.NewClient(), cluster.GetNode(0).GetID()
	putValue(t, client, "old")
	// Node 2 must see nothing that node 0 does after the copy, or it could detect the restore.
	cluster.CrashNode(2)
	cluster.StopNode(0)
	backup := cluster.CopyDisk(0)
	cluster.RestartNode(0)

	putValue(t, client, "new")
	cluster.CrashNode(0)
	cluster.RestoreDisk(0, backup)
	return cluster, client, oldNodeID
}

func requireUnavailable(t *testing.T, client *kvclient.Client) {
	t.Helper()
	value, err := client.Get(t.Context(), testGroup, []byte("key"))
	require.ErrorIs(t, err, kvclient.ErrUnavailable, "read returned %q", value.GetData())
}

func hasStaleStore(t *testing.T, cluster *testcluster.Cluster, oldNodeID uint64) bool {
	disk := cluster.GetDisk(0)
	names, err := disk.FS.List(disk.Directory)
	require.NoError(t, err)
	return slices.Contains(names, "stale-"+node.ID(oldNodeID).String())
}

// checkRecovery starts node 1, which has the write, and checks that node 0 gets it under a new ID.
func checkRecovery(t *testing.T, cluster *testcluster.Cluster, client *kvclient.Client, oldNodeID uint64) {
	cluster.RestartNode(1)
	assert.Equal(t, "new", getValue(t, client))
	cluster.WaitUntil("the stale store is replaced and deleted", func() bool {
		return cluster.GetNode(0).GetID() != oldNodeID && !hasStaleStore(t, cluster, oldNodeID)
	})
	cluster.CrashNode(1)
	assert.Equal(t, "new", getValue(t, client))
}

func TestRestoredDiskNeverServesOldContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client, oldNodeID := loseWriteOnNodeZero(t, testcluster.Config{})
		cluster.RestartNode(0)
		waitUntilFenced(t, cluster, 0)
		cluster.CrashNode(1)
		cluster.RestartNode(2)

		requireUnavailable(t, client)
		time.Sleep(2 * node.DefaultRepairDelay)
		requireUnavailable(t, client)
		assert.Equal(t, oldNodeID, cluster.GetNode(0).GetID(), "the stale store must be kept while a range depends on it")
		checkRecovery(t, cluster, client, oldNodeID)
	})
}

func TestCopiedDirectoryWaitsForTheOnlyPeerWithItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client, oldNodeID := loseWriteOnNodeZero(t, testcluster.Config{UsesRealDirectories: true})
		cluster.CrashNode(1)
		cluster.RestartNode(0)
		cluster.RestartNode(2)
		requireUnavailable(t, client)

		cluster.CrashNode(0)
		cluster.RestartNode(0)
		requireUnavailable(t, client)
		checkRecovery(t, cluster, client, oldNodeID)
	})
}

func TestCopiedDirectoryWithEveryWriteKeepsItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		client, nodeID := cluster.NewClient(), cluster.GetNode(0).GetID()
		putValue(t, client, "copied")
		cluster.StopNode(0)
		cluster.RestoreDisk(0, cluster.CopyDisk(0))
		copiedMarkers := cluster.ListStoreFiles(0, "marker/log-*")
		cluster.RestartNode(0)
		cluster.TransferLeadership(testGroup, 0)
		// One range can have the node as its leader before the logs of all others have caught up.
		cluster.WaitUntil("the copy is accepted", func() bool { return !slices.Equal(copiedMarkers, cluster.ListStoreFiles(0, "marker/log-*")) })

		// The peers have confirmed the copy, so the next start needs only a majority.
		cluster.CrashNode(0, 1)
		cluster.RestartNode(0)
		assert.Equal(t, "copied", getValue(t, client))
		assert.Equal(t, nodeID, cluster.GetNode(0).GetID())
	})
}
