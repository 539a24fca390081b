package node_test

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/identity"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startUnmanagedNode starts a node that cluster does not track, so it may stop by itself.
func startUnmanagedNode(cluster *testcluster.Cluster, disk *testcluster.Disk, address string, joinAddresses ...string) (*node.Node, error) {
	return node.Start(node.Config{
		DataDirectory: disk.Directory, FS: disk.FS, ListenAddress: address, Network: cluster.Network.NewEndpoint(address),
		CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler), JoinAddresses: joinAddresses,
	})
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

// recordNodeIDs returns a function that fails if one of nodes 0 to 2 has since given up its store.
func recordNodeIDs(t *testing.T, cluster *testcluster.Cluster) (requireSameStores func()) {
	listNodeIDs := func() []uint64 {
		return []uint64{cluster.GetNode(0).GetID(), cluster.GetNode(1).GetID(), cluster.GetNode(2).GetID()}
	}
	expectedIDs := listNodeIDs()
	return func() { require.Equal(t, expectedIDs, listNodeIDs(), "a restored node has given up its store") }
}

func TestTrustedCopyThatRanAloneExcludesNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client, nodeID := loseWriteOnNodeZero(t, testcluster.Config{
			UsesRealDirectories: true, ConfigureNode: func(_ int, config *node.Config) { config.TrustsCopiedDirectory = true },
		})
		cluster.IsolateNode(0)
		visitIndexes(cluster.RestartNode, 0, 2)
		time.Sleep(30 * time.Second)
		cluster.Heal()
		cluster.WaitUntil("node 0 has a new ID", func() bool { return cluster.GetNode(0).GetID() != nodeID })
		assert.Equal(t, "new", getValue(t, client))
	})
}

func TestBackupThatRunsAtOtherAddressesStopsNoOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		requireSameStores := recordNodeIDs(t, cluster)
		visitIndexes(cluster.StopNode, 0, 1, 2)
		addresses := []string{"copy0", "copy1", "copy2"}
		for index, address := range addresses {
			copied, err := startUnmanagedNode(cluster, cluster.CopyDisk(index), address, slices.Concat(addresses, cluster.ListAddresses())...)
			require.NoError(t, err)
			t.Cleanup(func() { _ = copied.Close() })
		}
		time.Sleep(30 * time.Second)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		time.Sleep(30 * time.Second)
		requireSameStores()
		for _, clusterNode := range cluster.GetNode(0).GetGossipCache().ListNodes() {
			assert.NotContains(t, addresses, clusterNode.Record.Address)
		}
		putValue(t, cluster.NewClient(), "saved")
	})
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
				time.Sleep(20 * time.Second)
				require.NoError(t, added.GetFailure())

				cluster.RestartNode(0)
				time.Sleep(20 * time.Second)
				assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
				require.NoError(t, added.Close())
			})
		})
	}
}

func TestCopyAtAnotherAddressDoesNotJoinWhileItsOriginalIsDown(t *testing.T) {
	for name, isRestarted := range map[string]bool{"of a running node": false, "of a stopped node": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{})
				time.Sleep(time.Second)
				disk := cluster.CopyDisk(0)
				if isRestarted {
					cluster.StopNode(0)
					cluster.RestartNode(0)
				}
				putValue(t, cluster.NewClient(), "after the backup")
				time.Sleep(time.Second)
				cluster.StopNode(0)
				for range 2 {
					copied, err := startUnmanagedNode(cluster, disk, "copy")
					require.NoError(t, err)
					time.Sleep(time.Minute)
					require.Equal(t, identity.Fenced, getStoreState(t, copied))
					require.NoError(t, copied.Close())
					require.Len(t, cluster.GetNode(1).GetGossipCache().ListNodes(), 3)
				}
				cluster.RestartNode(0)
				cluster.TransferLeadership(testGroup, 0)
			})
		})
	}
}

func TestBackupOfALostNodeJoinsAtAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		nodeID := cluster.GetNode(0).GetID()
		cluster.StopNode(0)
		backup := cluster.CopyDisk(0)
		cluster.RestartNode(0)
		time.Sleep(5 * time.Second)
		cluster.StopNode(0)
		require.NoError(t, cluster.GetNode(1).GetGossipCache().DeclareLost([]uint64{nodeID}))
		copied, err := startUnmanagedNode(cluster, backup, "copy")
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.NoError(t, copied.Close())
		assert.NotEqual(t, nodeID, copied.GetID())
	})
}

func getStoreState(t *testing.T, running *node.Node) wire.StoreState {
	state, isOpen := running.GetStoreState()
	require.True(t, isOpen)
	return state
}

func waitUntilFenced(t *testing.T, cluster *testcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		cluster.WaitUntil(cluster.GetNodeName(index)+" is fenced", func() bool { return getStoreState(t, cluster.GetNode(index)) == identity.Fenced })
	}
}

func TestCloneRunsBesideItsOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		requireSameStores, client := recordNodeIDs(t, cluster), cluster.NewClient()
		putValue(t, client, "in the backup")
		visitIndexes(cluster.StopNode, 0, 1, 2)
		disks := []*testcluster.Disk{cluster.CopyDisk(0), cluster.CopyDisk(1), cluster.CopyDisk(2)}
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		putValue(t, client, "in the original")

		addresses := []string{"copy0", "copy1", "copy2"}
		for index, address := range addresses {
			_, err := node.Restore(disks[index].BuildOfflineConfig(), node.RestoreOptions{RestoreID: 1, IsClone: true})
			require.NoError(t, err)
			cluster.StopNode(0)
			_, err = startUnmanagedNode(cluster, disks[index], cluster.GetNodeName(0))
			require.ErrorContains(t, err, "a clone cannot run at node0")
			cluster.RestartNode(0)
			copied, err := startUnmanagedNode(cluster, disks[index], address, slices.Concat(addresses, cluster.ListAddresses())...)
			require.NoError(t, err)
			t.Cleanup(func() { assert.NoError(t, copied.Close()) })
		}
		time.Sleep(30 * time.Second)
		connections := rpc.NewClient(rpc.ClientConfig{Network: cluster.Network.NewEndpoint("reader"), AdoptsClusterID: true})
		defer connections.Close()
		reader := kvclient.New(kvclient.Config{RPC: connections, SeedAddresses: addresses})
		defer reader.Close()
		assert.Equal(t, "in the backup", getValue(t, reader))
		putValue(t, reader, "in the clone")
		assert.Equal(t, "in the original", getValue(t, client))
		requireSameStores()
	})
}

func TestSecondRestoreOfOneBackupFencesTheNodesOfTheFirst(t *testing.T) {
	runRealCluster(t, t.TempDir(), func(t *testing.T, c *realCluster) {
		restoreNodes := backUpNodes(c.Cluster)
		restartFromBackup := func() {
			restoreNodes()
			c.RunRestore(node.RestoreOptions{}, 0, 1, 2)
			visitIndexes(c.RestartNode, 0, 1, 2)
			assert.Equal(t, "old", getValue(t, startClientOf(t, c.Cluster, 0)))
		}
		restartFromBackup()
		client := c.NewClient()
		putValue(t, client, "after the first restore")
		addedIndex := c.AddNode()
		restartFromBackup()
		waitUntilFenced(t, c.Cluster, addedIndex)
		_, err := client.Get(t.Context(), testGroup, []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrStateLost)
	})
}

func TestRestoreOfImagesFromDifferentTimesFencesTheOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isTrusted bool
		cluster, _, nodeID := loseWriteOnNodeZero(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.TrustsCopiedDirectory = isTrusted }})
		cluster.StopNode(1)
		restoreID := cluster.RunRestore(node.RestoreOptions{}, 0, 1, 2)
		visitIndexes(cluster.RestartNode, 0, 2, 1)
		waitUntilFenced(t, cluster, 0)
		requireUnavailable(t, cluster.NewClient())

		visitIndexes(cluster.StopNode, 0, 1, 2)
		_, err := node.Restore(cluster.GetDisk(0).BuildOfflineConfig(), node.RestoreOptions{RestoreID: restoreID})
		require.ErrorContains(t, err, "needs a new restore ID")
		isTrusted = true
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		assert.Equal(t, "new", getValue(t, cluster.NewClient()))
		cluster.WaitUntil("node 0 has a new ID", func() bool { return cluster.GetNode(0).GetID() != nodeID })
	})
}

func TestRestoreOfAcceptedMixedImagesContinuesFromTheLatestLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		requireSameStores, client := recordNodeIDs(t, cluster), cluster.NewClient()
		var images []*testcluster.Disk
		for index, value := range []string{"first", "second", "latest"} {
			cluster.TransferLeadership(testGroup, index)
			putValue(t, client, value)
			time.Sleep(time.Second)
			images = append(images, cluster.CopyDisk(index))
		}
		visitIndexes(cluster.StopNode, founders...)
		visitIndexes(func(index int) { cluster.RestoreDisk(index, images[index]) }, founders...)
		cluster.RunRestore(node.RestoreOptions{AcceptsMixedImages: true}, founders...)
		visitIndexes(cluster.RestartNode, 0, 1)
		requireUnavailable(t, cluster.NewClient())
		cluster.RestartNode(2)
		assert.Equal(t, "latest", getValue(t, cluster.NewClient()))
		time.Sleep(30 * time.Second)
		requireSameStores()
		cluster.CrashNode(2)
		assert.Equal(t, "latest", getValue(t, cluster.NewClient()))
	})
}

func TestRestoreCanBeRepeatedAndCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		putValue(t, cluster.NewClient(), "saved")
		_, err := node.Restore(cluster.GetDisk(0).BuildOfflineConfig(), node.RestoreOptions{})
		require.ErrorContains(t, err, "stop the node first")
		_, err = node.Reset(cluster.GetDisk(0).BuildOfflineConfig())
		require.ErrorContains(t, err, "stop the node first")

		visitIndexes(cluster.StopNode, 0, 1, 2)
		restoreID := cluster.RunRestore(node.RestoreOptions{}, 0, 1)
		cluster.RestoreDisk(0, cluster.CopyDisk(0)) // A power loss keeps only the synced writes.
		assert.NotEqual(t, restoreID, cluster.RunRestore(node.RestoreOptions{}, 1), "a backup of the restored store must not reuse its ID")
		cluster.RunRestore(node.RestoreOptions{RestoreID: restoreID}, 1)
		assert.NotEqual(t, restoreID, cluster.RunRestore(node.RestoreOptions{}, 2))
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		requireUnavailable(t, cluster.NewClient())

		cluster.StopNode(2)
		cluster.RunRestore(node.RestoreOptions{RestoreID: restoreID}, 2, 2)
		cluster.RestartNode(2)
		client := cluster.NewClient()
		assert.Equal(t, "saved", getValue(t, client))

		// A late repetition must not make the node wait for all its peers again.
		visitIndexes(func(index int) {
			cluster.WaitUntil("the node is active", func() bool { return getStoreState(t, cluster.GetNode(index)) == identity.Active })
		}, 0, 1, 2)
		visitIndexes(cluster.StopNode, 1, 2)
		cluster.RunRestore(node.RestoreOptions{RestoreID: restoreID}, 2)
		cluster.RestartNode(2)
		putValue(t, client, "after the repetition")
	})
}

func TestResetJoinsANodeWhosePeersWereAllReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true, RunsPlacement: true})
		nodeID := cluster.GetNode(0).GetID()
		cluster.StopNode(0)
		backup := cluster.CopyDisk(0)
		cluster.RestartNode(0)
		visitIndexes(func(index int) {
			formerID := cluster.GetNode(index).GetID()
			cluster.StopNode(index)
			cluster.WipeDisk(index)
			cluster.RestartNode(index)
			cluster.WaitUntil("the disk is replaced", func() bool {
				return !slices.ContainsFunc(cluster.GetNode(0).GetGossipCache().ListRoutes(), func(route *wire.Route) bool { return route.Range.FindReplica(formerID) != nil })
			})
		}, 1, 2)
		time.Sleep(5 * time.Second)
		visitIndexes(cluster.StopNode, 0, 1, 2)
		visitIndexes(cluster.RestartNode, 1, 2)
		client := cluster.NewClient()
		putValue(t, client, "saved")

		cluster.RestoreDisk(0, backup)
		cluster.RestartNode(0)
		time.Sleep(10 * time.Second)
		assert.Equal(t, "saved", getValue(t, client))
		require.Equal(t, identity.Fenced, getStoreState(t, cluster.GetNode(0)))

		cluster.StopNode(0)
		cluster.RunReset(0)
		cluster.RestartNode(0)
		cluster.WaitUntil("the stale store is deleted", func() bool { return !hasStaleStore(t, cluster, nodeID) })
		cluster.CrashNode(1)
		assert.Equal(t, "saved", getValue(t, client))
	})
}
