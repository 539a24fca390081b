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

// The copy of an in-memory disk keeps its markers, as the snapshot of a whole machine does.

func TestLaterNodeLeavesTheRestoredClusterIntactInAnyOrderOfStarts(t *testing.T) {
	for seed := range 8 {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: seed%4 == 0})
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

func TestSnapshotsOfDecommissionedNodesJoinTheirRunningSuccessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		requireSuccessorsServe := restoreDecommissionedNodes(t, cluster)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		requireSuccessorsServe()
	})
}

func TestLaterNodeStopsARolledBackMajorityUntilTheLastPeerReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		putValue(t, cluster.NewClient(), "old")
		nodeID := cluster.GetNode(0).GetID()
		visitIndexes(cluster.StopNode, 0, 1)
		snapshots := []*testcluster.Disk{cluster.CopyDisk(0), cluster.CopyDisk(1)}
		visitIndexes(cluster.RestartNode, 0, 1)
		putValue(t, cluster.NewClient(), "new")
		cluster.AddNode()
		time.Sleep(2 * time.Second)
		visitIndexes(cluster.StopNode, 0, 1, 2)
		time.Sleep(5 * time.Second)
		visitIndexes(func(index int) { cluster.RestoreDisk(index, snapshots[index]); cluster.RestartNode(index) }, 0, 1)
		requireUnavailable(t, cluster.NewClient())
		cluster.RestartNode(2)
		cluster.WaitUntil("node 0 has a new ID", func() bool { return cluster.GetNode(0).GetID() != nodeID })
		require.NoError(t, cluster.GetNode(3).GetFailure())
	})
}

func TestLaterNodeLeavesARolledBackClusterIntactAfterItsSecondStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		nodeID, restoreNodes := cluster.GetNode(0).GetID(), backUpNodes(cluster)
		replaceReplicas(cluster, 2)
		time.Sleep(2 * time.Second)
		cluster.StopNode(3)
		restoreNodes()
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		visitIndexes(cluster.StopNode, 0, 1, 2)
		restored := restartUnmanagedNode(t, cluster, 0)
		visitIndexes(func(index int) { restartUnmanagedNode(t, cluster, index) }, 1, 2, 3)
		time.Sleep(10 * time.Second)
		knownbug.ExpectIntermittentFailure(t, "T107", func() error {
			if restored.GetID() != nodeID {
				return errors.New("a restored node has given up its store")
			}
			return nil
		})
	})
}
