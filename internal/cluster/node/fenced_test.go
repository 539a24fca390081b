package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/cluster/recovery"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func formatProblems(t *testing.T, cluster *testcluster.Cluster) string {
	status, err := monitor.GetStatus(t.Context(), cluster.Admin, cluster.ListAddresses())
	require.NoError(t, err)
	return fmt.Sprint(status.Problems)
}

func recoverNodes(t *testing.T, cluster *testcluster.Cluster, lostIndexes ...int) error {
	time.Sleep(15 * time.Second)
	var names []string
	for _, index := range lostIndexes {
		names = append(names, cluster.GetNodeName(index))
	}
	operator, err := lifecycle.NewOperator(t.Context(), cluster.Admin, cluster.ListAddresses(), func(*wire.NodeRecord, string) {})
	require.NoError(t, err)
	plan, err := recovery.BuildPlan(t.Context(), operator, names)
	require.NoError(t, err)
	require.NotEmpty(t, plan.Steps)
	return plan.Execute(t.Context())
}

func resetNodes(cluster *testcluster.Cluster, indexes ...int) {
	visitIndexes(cluster.StopNode, indexes...)
	visitIndexes(cluster.RunReset, indexes...)
	visitIndexes(cluster.RestartNode, indexes...)
}

func TestDetectedRollbackFormsNoMajorityWithAnOutdatedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		putValue(t, cluster.NewClient(), "old")
		visitIndexes(cluster.StopNode, 0, 1)
		snapshot := cluster.CopyDisk(0)
		cluster.RestartNode(0)
		putValue(t, cluster.NewClient(), "new")
		cluster.AddNode()
		time.Sleep(2 * time.Second)
		visitIndexes(cluster.StopNode, 0, 2)
		cluster.RestoreDisk(0, snapshot)
		cluster.RestartNode(0)
		time.Sleep(10 * time.Second)

		visitIndexes(cluster.StopNode, 3, 0)
		visitIndexes(cluster.RestartNode, 0, 1)
		requireUnavailable(t, cluster.NewClient())
	})
}

func TestRecoveryRefusesFencedNodesUntilTheyAreReset(t *testing.T) {
	for name, restartedIndexes := range map[string][]int{"at once": nil, "after a restart has discarded the routes": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				run := startRestoreRun(t, restoreScenario{rolledBack: founders, later: spareNode, starts: [][]int{founders, {3}, restartedIndexes}}, "")
				run.rollBackNodes()
				run.startNodes()
				cluster := run.cluster
				err := recoverNodes(t, cluster, founders...)
				require.ErrorIs(t, err, lifecycle.ErrRefused)
				require.ErrorContains(t, err, identity.FenceAdvice)
				assert.NotContains(t, formatProblems(t, cluster), "node recover")
				time.Sleep(time.Minute)
				require.Equal(t, "FFFA", run.formatStates())

				resetNodes(cluster, founders...)
				require.NoError(t, recoverNodes(t, cluster, founders...))
				putValue(t, cluster.NewClient(), "recovered")
				cluster.WaitUntil("the retired store is deleted", func() bool { return !hasStaleStore(t, cluster, run.nodeIDs[0]) })
			})
		})
	}
}

func TestRecoveryAfterAResetKeepsTheWritesOfTheSurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _, oldNodeID := loseWriteOnNodeZero(t, testcluster.Config{})
		cluster.RestartNode(0)
		waitUntilFenced(t, cluster, 0)
		resetNodes(cluster, 0)
		time.Sleep(15 * time.Second)
		require.True(t, hasStaleStore(t, cluster, oldNodeID))
		assert.Contains(t, formatProblems(t, cluster), "node recover")

		require.NoError(t, recoverNodes(t, cluster, 0, 2))
		assert.Equal(t, "new", getValue(t, cluster.NewClient()))
		cluster.WaitUntil("the retired store is deleted", func() bool { return !hasStaleStore(t, cluster, oldNodeID) })
	})
}

func TestStoreThatDiskFormat3DiscardedStaysFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		requireSameStores, client := recordNodeIDs(t, cluster), cluster.NewClient()
		putValue(t, client, "saved")
		cluster.StopNode(0)
		disk := cluster.GetDisk(0)
		require.NoError(t, engine.ReplaceFile(disk.FS, disk.FS.PathJoin(disk.Directory, "store", "discarded"), []byte("cause")))
		cluster.RestartNode(0)
		time.Sleep(time.Minute)
		requireSameStores()
		assert.Contains(t, formatProblems(t, cluster), "under an earlier release")
		assert.Equal(t, "saved", getValue(t, client))

		visitIndexes(cluster.StopNode, founders...)
		cluster.RunRestore(node.RestoreOptions{}, founders...)
		visitIndexes(cluster.RestartNode, founders...)
		assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
	})
}

func TestStoreThatDiskFormat3RetiredIsKeptUntilTheOperatorDeletesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{RunsPlacement: true})
		nodeID := cluster.GetNode(0).GetID()
		cluster.StopNode(0)
		cluster.RunReset(0)
		disk := cluster.GetDisk(0)
		staleDirectory := disk.FS.PathJoin(disk.Directory, "stale-"+node.ID(nodeID).String())
		require.NoError(t, engine.ReplaceFile(disk.FS, disk.FS.PathJoin(staleDirectory, "retired-ranges"), nil))
		cluster.RestartNode(0)
		time.Sleep(2 * time.Minute)
		require.Zero(t, cluster.GetStatus().UnderReplicatedRangeCount)
		require.True(t, hasStaleStore(t, cluster, nodeID))
		require.Contains(t, formatProblems(t, cluster), "stale_store_kept")

		require.NoError(t, disk.FS.RemoveAll(staleDirectory))
		time.Sleep(15 * time.Second)
		assert.NotContains(t, formatProblems(t, cluster), "stale_store_kept")
	})
}

func TestCounterThatANodeInheritedAtItsJoinRevealsARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _, _ := loseWriteOnNodeZero(t, testcluster.Config{})
		cluster.AddNode()
		cluster.CrashNode(1)
		cluster.RestartNode(0)
		waitUntilFenced(t, cluster, 0)
	})
}

func TestBackupOfRunningIdleNodesIsRestoredBesideALaterNode(t *testing.T) {
	runRealCluster(t, "", func(t *testing.T, c *realCluster) {
		requireSameStores := recordNodeIDs(t, c.Cluster)
		time.Sleep(10 * time.Second)
		visitIndexes(func(index int) { c.runScript(index, `cp -a store $BACKUP/${PWD##*/}`) }, founders...)
		replaceReplicas(c.Cluster, 2)
		time.Sleep(5 * time.Second)
		visitIndexes(c.StopNode, 0, 1, 2, 3)
		visitIndexes(func(index int) { c.runScript(index, `rm -r store; cp -a $BACKUP/${PWD##*/} store`) }, founders...)
		c.RunRestore(node.RestoreOptions{}, founders...)
		visitIndexes(c.RestartNode, 0, 1, 2, 3)
		waitUntilFenced(t, c.Cluster, 3)
		assert.Equal(t, "old", getValue(t, c.NewClient()))
		requireSameStores()
	})
}
