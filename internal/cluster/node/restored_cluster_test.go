package node_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startUnmanagedNode starts a node that cluster does not track, so it may stop by itself.
func startUnmanagedNode(cluster *testcluster.Cluster, disk *testcluster.Disk, address string, joinAddresses ...string) (*node.Node, error) {
	return node.Start(node.Config{
		DataDirectory: disk.Directory, FS: disk.FS, ListenAddress: address, Network: cluster.Network.NewEndpoint(address),
		CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler), JoinAddresses: joinAddresses,
	})
}

func TestNodeThatJoinedAfterTheBackupLeavesTheRestoredClusterIntact(t *testing.T) {
	for name, startsFirst := range map[string]bool{"after the others": false, "before the others": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
				visitNodes := func(visit func(index int)) {
					for index := range 3 {
						visit(index)
					}
				}
				var nodeIDs [3]uint64
				var backups [3]*testcluster.Disk
				visitNodes(func(index int) { nodeIDs[index] = cluster.GetNode(index).GetID() })
				visitNodes(cluster.StopNode)
				visitNodes(func(index int) { backups[index] = cluster.CopyDisk(index) })
				visitNodes(cluster.RestartNode)
				addedIndex := replaceReplicas(cluster, 2)
				cluster.StopNode(addedIndex)
				visitNodes(cluster.StopNode)
				visitNodes(func(index int) { cluster.RestoreDisk(index, backups[index]) })
				visitNodes(cluster.RestartNode)
				client := cluster.NewClient()
				putValue(t, client, "after the restore")
				time.Sleep(10 * time.Second)

				if startsFirst {
					visitNodes(cluster.StopNode)
				}
				added, err := startUnmanagedNode(cluster, cluster.GetDisk(addedIndex), cluster.GetNodeName(addedIndex))
				require.NoError(t, err)
				if startsFirst {
					time.Sleep(10 * time.Second)
					visitNodes(cluster.RestartNode)
				}
				time.Sleep(30 * time.Second)
				require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
				visitNodes(func(index int) { assert.Equal(t, nodeIDs[index], cluster.GetNode(index).GetID()) })
				assert.Equal(t, "after the restore", getValue(t, client))

				cluster.WipeDisk(addedIndex)
				cluster.RestartNode(addedIndex)
				cluster.MoveReplica(testGroup, 0, addedIndex)
			})
		})
	}
}

func visitIndexes(visit func(index int), indexes ...int) {
	for _, index := range indexes {
		visit(index)
	}
}

// backUpNodes copies the disks of nodes 0 to 2. restoreNodes stops those nodes and restores the copies.
func backUpNodes(cluster *testcluster.Cluster) (restoreNodes func()) {
	var backups [3]*testcluster.Disk
	visitIndexes(cluster.StopNode, 0, 1, 2)
	visitIndexes(func(index int) { backups[index] = cluster.CopyDisk(index) }, 0, 1, 2)
	visitIndexes(cluster.RestartNode, 0, 1, 2)
	return func() {
		visitIndexes(cluster.StopNode, 0, 1, 2)
		visitIndexes(func(index int) { cluster.RestoreDisk(index, backups[index]) }, 0, 1, 2)
	}
}

// startDiscardedHistory restores nodes 0 to 2 and leaves them stopped. It starts four nodes that joined
// after the backup and hold every replica, and returns a function that reads the test key through them.
func startDiscardedHistory(t *testing.T, cluster *testcluster.Cluster) (addedNodes []*node.Node, readValue func() string) {
	putValue(t, cluster.NewClient(), "restored")
	restoreNodes := backUpNodes(cluster)
	putValue(t, cluster.NewClient(), "discarded")
	visitIndexes(func(index int) { replaceReplicas(cluster, index) }, 0, 1, 2)
	cluster.AddNode()
	time.Sleep(5 * time.Second)
	visitIndexes(cluster.StopNode, 3, 4, 5, 6)
	restoreNodes()
	visitIndexes(func(index int) {
		added, err := startUnmanagedNode(cluster, cluster.GetDisk(index), cluster.GetNodeName(index))
		require.NoError(t, err)
		t.Cleanup(func() { _ = added.Close() })
		addedNodes = append(addedNodes, added)
	}, 3, 4, 5, 6)
	return addedNodes, func() string {
		connections := rpc.NewClient(rpc.ClientConfig{Network: cluster.Network.NewEndpoint("reader"), Logger: cluster.GetLogger()})
		defer connections.Close()
		client := kvclient.New(kvclient.Config{RPC: connections, SeedAddresses: []string{cluster.GetNodeName(3)}, Logger: cluster.GetLogger()})
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		value, _ := client.Get(ctx, testGroup, []byte("key"))
		return string(value.GetData())
	}
}

func TestMajorityThatJoinedAfterTheBackupServesNothingBesideARestoredNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		addedNodes, readValue := startDiscardedHistory(t, cluster)
		cluster.RestartNode(0)
		time.Sleep(3 * time.Second)
		assert.Empty(t, readValue())

		visitIndexes(cluster.RestartNode, 1, 2)
		time.Sleep(30 * time.Second)
		for _, added := range addedNodes {
			require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
		}
		assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
	})
}

func TestMajorityThatJoinedAfterTheBackupServesNothingWhileTheRestoredNodesAreDown(t *testing.T) {
	var value string
	synctest.Test(t, func(t *testing.T) {
		_, readValue := startDiscardedHistory(t, testcluster.Start(t, testcluster.Config{UsesRealDirectories: true}))
		value = readValue()
	})
	knownbug.ExpectFailure(t, "T31", func() error {
		if value == "discarded" {
			return errors.New("the nodes that joined after the backup serve the discarded history")
		}
		return nil
	})
}

func TestNodeThatJoinsTheDiscardedHistoryLeavesTheRestoredClusterIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		startDiscardedHistory(t, cluster)
		joined, err := startUnmanagedNode(cluster, &testcluster.Disk{FS: cluster.GetDisk(0).FS, Directory: t.TempDir()}, "joined", cluster.ListAddresses()...)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		time.Sleep(30 * time.Second)
		require.ErrorContains(t, joined.Close(), "restored to a time before this node joined")
		assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
	})
}

func TestNodeThatRunsDuringTheRestoreLeavesTheRestoredClusterIntact(t *testing.T) {
	var isRetired bool
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		nodeID, restoreNodes := cluster.GetNode(0).GetID(), backUpNodes(cluster)
		replaceReplicas(cluster, 2)
		time.Sleep(5 * time.Second)
		restoreNodes()
		cluster.RestartNode(0)
		time.Sleep(30 * time.Second)
		isRetired = cluster.GetNode(0).GetID() != nodeID
	})
	knownbug.ExpectFailure(t, "T31", func() error { return checkRetirement(isRetired) })
}

func TestLaterNodeWithoutItsEngineLeavesTheRestoredClusterIntact(t *testing.T) {
	var isRetired bool
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		nodeID := cluster.GetNode(0).GetID()
		addedNodes, _ := startDiscardedHistory(t, cluster)
		require.NoError(t, addedNodes[3].Close())
		disk := cluster.GetDisk(6)
		require.NoError(t, disk.FS.RemoveAll(disk.FS.PathJoin(disk.Directory, "store", "engine")))
		visitIndexes(cluster.RestartNode, 0, 1, 2, 6)
		time.Sleep(30 * time.Second)
		isRetired = cluster.GetNode(0).GetID() != nodeID
	})
	knownbug.ExpectIntermittentFailure(t, "T31", func() error { return checkRetirement(isRetired) })
}

func checkRetirement(isRetired bool) error {
	if isRetired {
		return errors.New("a restored node has given up its store")
	}
	return nil
}

func TestMovedNodesDoNotExcludeANodeThatJoinedWhileTheyWereDown(t *testing.T) {
	for name, movesBeforeJoin := range map[string]bool{"moved before the join": true, "moved after the join": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
				moveDisk := func(index int) { cluster.RestoreDisk(index, cluster.CopyDisk(index)) }
				putValue(t, cluster.NewClient(), "saved")
				if movesBeforeJoin {
					visitIndexes(cluster.StopNode, 1, 2)
					visitIndexes(moveDisk, 1, 2)
					visitIndexes(cluster.RestartNode, 1, 2)
					time.Sleep(10 * time.Second)
				}
				visitIndexes(cluster.StopNode, 1, 2)
				addedIndex := cluster.AddNode()
				time.Sleep(5 * time.Second)
				visitIndexes(cluster.StopNode, 0, addedIndex)
				if !movesBeforeJoin {
					visitIndexes(moveDisk, 1, 2)
				}
				visitIndexes(cluster.RestartNode, 1, 2)
				added, err := startUnmanagedNode(cluster, cluster.GetDisk(addedIndex), cluster.GetNodeName(addedIndex))
				require.NoError(t, err)
				directory := added.GetDirectory()
				time.Sleep(20 * time.Second)
				assert.Equal(t, !movesBeforeJoin, directory.IsQuarantined())

				cluster.RestartNode(0)
				time.Sleep(20 * time.Second)
				assert.False(t, directory.IsQuarantined())
				assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
				require.NoError(t, added.Close())
			})
		})
	}
}

func TestCopyAtAnotherAddressDoesNotJoinWhileItsOriginalIsDown(t *testing.T) {
	var hasJoined bool
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		disk := cluster.CopyDisk(0)
		putValue(t, cluster.NewClient(), "after the backup")
		time.Sleep(time.Second)
		cluster.StopNode(0)
		copied, err := startUnmanagedNode(cluster, disk, "copy")
		require.NoError(t, err)
		time.Sleep(time.Minute)
		hasJoined = len(cluster.GetNode(1).GetDirectory().ListMembers()) > 3
		require.NoError(t, copied.Close())
	})
	knownbug.ExpectFailure(t, "T19", func() error {
		if hasJoined {
			return errors.New("the copy has joined the cluster of its original as a new node")
		}
		return nil
	})
}
