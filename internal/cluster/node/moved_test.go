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

// replaceReplicas moves every replica of the node sourceIndex to a new node, and returns its index.
func replaceReplicas(cluster *testcluster.Cluster, sourceIndex int) int {
	targetIndex := cluster.AddNode()
	for _, replica := range cluster.GetStore(sourceIndex).GetHost().ListReplicas() {
		cluster.MoveReplica(replica.GetDescriptor().FirstGroup, sourceIndex, targetIndex)
	}
	return targetIndex
}

func TestMovedDirectoryDoesNotWaitForAPeerThatHasBeenReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		client, nodeID := cluster.NewClient(), cluster.GetNode(0).GetID()
		cluster.StopNode(0)
		cluster.RestoreDisk(0, cluster.CopyDisk(0))
		putValue(t, client, "saved")
		replaceReplicas(cluster, 2)
		cluster.StopNode(2)

		cluster.RestartNode(0)
		cluster.WaitUntil("the moved node votes", cluster.GetStore(0).GetHost().IsVoting)
		cluster.CrashNode(1)
		assert.Equal(t, "saved", getValue(t, client))
		assert.Equal(t, nodeID, cluster.GetNode(0).GetID())
	})
}

func TestCopyWaitsForTheSuccessorOfAReplacedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		cluster.StopNode(0)
		cluster.RestoreDisk(0, cluster.CopyDisk(0))
		successorIndex := replaceReplicas(cluster, 2)
		cluster.StopNode(2)
		cluster.StopNode(successorIndex)

		cluster.RestartNode(0)
		time.Sleep(time.Minute)
		require.False(t, cluster.GetStore(0).GetHost().IsVoting())
		cluster.RestartNode(successorIndex)
		cluster.WaitUntil("the copy votes", cluster.GetStore(0).GetHost().IsVoting)
	})
}

func TestCopyAtAnotherAddressStartsOnlyWithoutItsOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		disk, nodeID := cluster.CopyDisk(0), cluster.GetNode(0).GetID()
		copied, err := startUnmanagedNode(cluster, disk, "copy")
		if err == nil {
			require.NoError(t, copied.Close())
		}
		require.ErrorContains(t, err, "is a copy of node "+node.ID(nodeID).String()+", which runs at node0")

		cluster.StopNode(0)
		copied, err = startUnmanagedNode(cluster, disk, "copy")
		require.NoError(t, err)
		require.NoError(t, copied.Close())
	})
}

func TestCopyWaitsOnlyForADiskThatWasReplacedAfterIt(t *testing.T) {
	for name, isReplacedFirst := range map[string]bool{"replaced before the copy": true, "replaced after the copy": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
				putValue(t, cluster.NewClient(), "saved")
				cluster.StopNode(2)
				cluster.WipeDisk(2)
				if isReplacedFirst {
					cluster.RestartNode(2)
					time.Sleep(5 * time.Second)
					cluster.StopNode(2)
				}
				visitIndexes(cluster.StopNode, 0, 1)
				visitIndexes(func(index int) { cluster.RestoreDisk(index, cluster.CopyDisk(index)) }, 0, 1)
				for range 2 {
					visitIndexes(cluster.RestartNode, 0, 1, 2)
					time.Sleep(20 * time.Second)
					require.Equal(t, isReplacedFirst, cluster.GetStore(0).GetHost().IsVoting())
					if isReplacedFirst {
						assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
					}
					visitIndexes(cluster.StopNode, 0, 1, 2)
				}
			})
		})
	}
}

func TestCopiesAtNewAddressesDoNotWaitForAReplacedDisk(t *testing.T) {
	for name, isClone := range map[string]bool{"clone": true, "move": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
				putValue(t, cluster.NewClient(), "saved")
				cluster.StopNode(2)
				cluster.WipeDisk(2)
				cluster.RestartNode(2)
				time.Sleep(5 * time.Second)
				visitIndexes(cluster.StopNode, 0, 1, 2)
				addresses := []string{"copy0", "copy1", "copy2"}
				var copies []*node.Node
				for index, address := range addresses {
					disk := cluster.CopyDisk(index)
					if isClone {
						_, err := node.Restore(disk.BuildOfflineConfig(), node.RestoreOptions{RestoreID: 1, IsClone: true})
						require.NoError(t, err)
					}
					copied, err := startUnmanagedNode(cluster, disk, address, addresses...)
					require.NoError(t, err)
					defer func() { assert.NoError(t, copied.Close()) }()
					copies = append(copies, copied)
				}
				cluster.WaitUntil("the copies vote", func() bool {
					return copies[0].GetStore().GetHost().IsVoting() && copies[1].GetStore().GetHost().IsVoting()
				})
			})
		})
	}
}
