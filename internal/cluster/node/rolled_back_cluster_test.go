package node_test

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestLaterNodeLeavesTheRestoredClusterIntactInAnyOrderOfStarts(t *testing.T) {
	for _, seed := range []int{0, 4} {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
				putValue(t, cluster.NewClient(), "restored")
				requireSameStores, restoreNodes := recordNodeIDs(t, cluster), backUpNodes(cluster)
				if random.IntN(2) == 0 {
					replaceReplicas(cluster, random.IntN(3))
				} else {
					cluster.AddNode()
				}
				putValue(t, cluster.NewClient(), "discarded")
				time.Sleep(2 * time.Second)
				cluster.StopNode(3)
				restoreNodes()
				var added *node.Node
				for _, index := range random.Perm(4) {
					if index == 3 {
						added = restartUnmanagedNode(t, cluster, index)
					} else {
						cluster.RestartNode(index)
					}
					time.Sleep(time.Duration(random.IntN(3)) * 6 * time.Second)
				}
				time.Sleep(15 * time.Second)
				requireSameStores()
				require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
				assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
			})
		})
	}
}

// The copy of an in-memory disk keeps its markers, as the snapshot of a whole machine does.

func TestSnapshotsOfDecommissionedNodesJoinTheirRunningSuccessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		requireSuccessorsServe := restoreDecommissionedNodes(t, cluster)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		requireSuccessorsServe()
	})
}

func TestSnapshotsOfDecommissionedNodesExcludeNoStartingSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		restoreDecommissionedNodes(t, cluster)
		visitIndexes(cluster.StopNode, 3, 4, 5)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		visitIndexes(func(index int) {
			successor := restartUnmanagedNode(t, cluster, index)
			time.Sleep(5 * time.Second)
			require.NoError(t, successor.GetFailure())
		}, 3, 4, 5)
		assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
	})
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

// expectRetiredStore starts node 3, which has joined after the backup, beside the restored nodes 0 to 2.
func expectRetiredStore(t *testing.T, cluster *testcluster.Cluster, bugID string) {
	nodeID := cluster.GetNode(0).GetID()
	restartUnmanagedNode(t, cluster, 3)
	time.Sleep(10 * time.Second)
	knownbug.ExpectIntermittentFailure(t, bugID, func() error {
		if cluster.GetNode(0).GetID() != nodeID {
			return errors.New("a restored node has given up its store")
		}
		return nil
	})
}

// startRolledBackCluster runs nodes 0 to 2 on their snapshots. Node 3 has joined after those, and is stopped.
func startRolledBackCluster(t *testing.T) *testcluster.Cluster {
	cluster := testcluster.Start(t, testcluster.Config{})
	restoreNodes := backUpNodes(cluster)
	cluster.AddNode()
	time.Sleep(2 * time.Second)
	cluster.StopNode(3)
	restoreNodes()
	visitIndexes(cluster.RestartNode, 0, 1, 2)
	return cluster
}

func TestLaterNodeLeavesARolledBackClusterIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { expectRetiredStore(t, startRolledBackCluster(t), "T107") })
}

func TestReinstatedStoresOfARolledBackClusterKeepTheirWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startRolledBackCluster(t)
		putValue(t, cluster.NewClient(), "after the rollback")
		requireSameStores := recordNodeIDs(t, cluster)
		reinstateStores(t, cluster, retireRolledBackStores(cluster))
		requireSameStores()
		assert.Equal(t, "after the rollback", getValue(t, cluster.NewClient()))
	})
}

func TestRetiredStoresOutlastSuccessorsWithoutAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		restoreDecommissionedNodes(t, cluster)
		visitIndexes(cluster.StopNode, 3, 4, 5)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		putValue(t, cluster.NewClient(), "after the rollback")
		nodeIDs := retireRolledBackStores(cluster)
		time.Sleep(time.Minute)
		reinstateStores(t, cluster, nodeIDs)
		assert.Equal(t, "after the rollback", getValue(t, cluster.NewClient()))
	})
}

// retireRolledBackStores starts node 3, and returns the former IDs of nodes 0 to 2.
func retireRolledBackStores(cluster *testcluster.Cluster) [3]uint64 {
	var nodeIDs [3]uint64
	visitIndexes(func(index int) { nodeIDs[index] = cluster.GetNode(index).GetID() }, 0, 1, 2)
	cluster.RestartNode(3)
	for index, nodeID := range nodeIDs {
		cluster.WaitUntil("the node has a new ID", func() bool { return cluster.GetNode(index).GetID() != nodeID })
	}
	return nodeIDs
}

// reinstateStores follows the procedure in docs/operations.md.
func reinstateStores(t *testing.T, cluster *testcluster.Cluster, nodeIDs [3]uint64) {
	visitIndexes(cluster.StopNode, 0, 1, 2, 3)

	cluster.WipeDisk(3)
	for index, nodeID := range nodeIDs {
		disk := cluster.GetDisk(index)
		storeDirectory := disk.FS.PathJoin(disk.Directory, "store")
		require.NoError(t, disk.FS.RemoveAll(storeDirectory))
		require.NoError(t, disk.FS.Rename(disk.FS.PathJoin(disk.Directory, "stale-"+node.ID(nodeID).String()), storeDirectory))
		require.NoError(t, disk.FS.Remove(disk.FS.PathJoin(storeDirectory, "membership")))
	}
	visitIndexes(cluster.RestartNode, 0, 1, 2, 3)
	time.Sleep(15 * time.Second)
}
