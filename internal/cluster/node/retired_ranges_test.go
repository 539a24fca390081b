package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startRolledBackFounders runs nodes 0 to 2 on their snapshots, with a new write. Their successors 3 to 5 are stopped.
func startRolledBackFounders(t *testing.T) (cluster *testcluster.Cluster, nodeIDs [3]uint64) {
	cluster = testcluster.Start(t, testcluster.Config{})
	restoreDecommissionedNodes(t, cluster)
	visitIndexes(cluster.StopNode, 3, 4, 5)
	visitIndexes(cluster.RestartNode, 0, 1, 2)
	putValue(t, cluster.NewClient(), "after the rollback")
	visitIndexes(func(index int) { nodeIDs[index] = cluster.GetNode(index).GetID() }, 0, 1, 2)
	return cluster, nodeIDs
}

func formatProblems(t *testing.T, cluster *testcluster.Cluster) string {
	status, err := monitor.GetStatus(t.Context(), cluster.Admin, cluster.ListAddresses())
	require.NoError(t, err)
	return fmt.Sprint(status.Problems)
}

func TestRetiredStoresOutlastSuccessorsThatServeEveryRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, nodeIDs := startRolledBackFounders(t)
		visitIndexes(cluster.RestartNode, 3, 4, 5)
		time.Sleep(time.Minute)
		assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
		assert.Contains(t, formatProblems(t, cluster), "stale_store_kept")

		visitIndexes(cluster.StopNode, 4, 5)
		reinstateStores(t, cluster, nodeIDs)
		assert.Equal(t, "after the rollback", getValue(t, cluster.NewClient()))
	})
}

func TestDeletionOfDivergedStoresEndsTheirWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, nodeIDs := startRolledBackFounders(t)
		visitIndexes(cluster.RestartNode, 3, 4, 5)
		time.Sleep(30 * time.Second)
		require.Contains(t, formatProblems(t, cluster), "stale_store_kept")
		for index, nodeID := range nodeIDs {
			disk := cluster.GetDisk(index)
			require.NoError(t, disk.FS.RemoveAll(disk.FS.PathJoin(disk.Directory, "stale-"+node.ID(nodeID).String())))
		}
		time.Sleep(15 * time.Second)
		assert.NotContains(t, formatProblems(t, cluster), "stale_store_kept")
	})
}

func TestRecoveryKeepsRetiredStoresBesideASuccessorWithEveryRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, nodeIDs := startRolledBackFounders(t)
		retireRolledBackStores(cluster)
		_, err := recoverNodes(t, cluster, false, 0, 1, 2, 4, 5)
		require.ErrorIs(t, err, lifecycle.ErrRefused)
		require.ErrorContains(t, err, "--discard-retired-stores")
		reinstateStores(t, cluster, nodeIDs)
		assert.Equal(t, "after the rollback", getValue(t, cluster.NewClient()))
	})
}
