package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestLaterNodeOfDiskFormat2LeavesTheRestoredClusterIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		putValue(t, cluster.NewClient(), "restored")
		requireSameStores, restoreNodes := recordNodeIDs(t, cluster), backUpNodes(cluster)
		replaceReplicas(cluster, 2)
		time.Sleep(time.Second)
		cluster.StopNode(3)
		restoreNodes()
		visitIndexes(func(index int) { node.RemoveEpochs(t, buildConfig(cluster, index, "")) }, 0, 1, 2, 3)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		added := restartUnmanagedNode(t, cluster, 3)
		time.Sleep(30 * time.Second)
		requireSameStores()
		require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
		assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
	})
}

func TestUpgradeFromDiskFormat2AfterCrashesRetiresNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		requireSameStores, client := recordNodeIDs(t, cluster), cluster.NewClient()
		time.Sleep(time.Second)
		cluster.CrashNode(2)
		putValue(t, client, "saved")
		time.Sleep(time.Second)
		cluster.CrashNode(0, 1)
		visitIndexes(func(index int) { node.RemoveEpochs(t, buildConfig(cluster, index, "")) }, 0, 1, 2)
		visitIndexes(func(index int) { cluster.RestartNode(index); time.Sleep(5 * time.Second) }, 0, 1, 2)
		requireSameStores()
		assert.Equal(t, "saved", getValue(t, client))
	})
}

// restoreAfterClockStep leaves nodes 0 to 2 stopped on their backups. The stopped node 3 has seen them start with clockOffset.
func restoreAfterClockStep(t *testing.T, cluster *testcluster.Cluster, clockOffset time.Duration) {
	stepClocks := func(offset time.Duration) {
		visitIndexes(func(index int) { cluster.GetClock(index).StepWall(offset) }, 0, 1, 2)
	}
	putValue(t, cluster.NewClient(), "restored")
	restoreNodes := backUpNodes(cluster)
	replaceReplicas(cluster, 2)
	visitIndexes(cluster.StopNode, 0, 1, 2)
	stepClocks(clockOffset)
	visitIndexes(cluster.RestartNode, 0, 1, 2)
	time.Sleep(5 * time.Second)
	cluster.StopNode(3)
	restoreNodes()
	stepClocks(-clockOffset)
}

func TestDiscardedStartWithAClockAheadLeavesTheRestoredClusterIntact(t *testing.T) {
	for name, test := range map[string]struct{ hasMarkers, isLaterNodeRunning bool }{
		"on the same machines":    {hasMarkers: true},
		"beside the later node":   {isLaterNodeRunning: true},
		"without either evidence": {},
	} {
		t.Run(name, func(t *testing.T) {
			markerDirectory := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true, ConfigureNode: func(_ int, config *node.Config) {
					if test.hasMarkers {
						config.MarkerDirectory = markerDirectory
					}
				}})
				requireSameStores := recordNodeIDs(t, cluster)
				restoreAfterClockStep(t, cluster, time.Hour)
				visitIndexes(cluster.RestartNode, 0, 1, 2)
				if !test.isLaterNodeRunning {
					time.Sleep(20 * time.Second)
				}
				added := restartUnmanagedNode(t, cluster, 3)
				time.Sleep(30 * time.Second)
				requireSameStores()
				if err := added.Close(); test.hasMarkers || test.isLaterNodeRunning {
					require.ErrorContains(t, err, "restored to a time before this node joined")
				}
				assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
			})
		})
	}
}

func TestDiscardedStartWithAClockAheadLeavesTheRestoredClusterIntactAfterItsSecondStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockOffset = 40 * time.Second
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		restoreAfterClockStep(t, cluster, clockOffset)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		time.Sleep(clockOffset)
		visitIndexes(cluster.StopNode, 0, 1, 2)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		expectRetiredStore(t, cluster, "T106")
	})
}
