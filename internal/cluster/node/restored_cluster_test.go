package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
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
	return addedNodes, func() string { return readThroughNode(t, cluster, 3, 20*time.Second) }
}

// readThroughNode reads the test key with a new client that knows only the node index. It returns "" after timeout.
func readThroughNode(t *testing.T, cluster *testcluster.Cluster, index int, timeout time.Duration) string {
	connections := rpc.NewClient(rpc.ClientConfig{Network: cluster.Network.NewEndpoint("reader"), Logger: cluster.GetLogger()})
	defer connections.Close()
	client := kvclient.New(kvclient.Config{RPC: connections, SeedAddresses: []string{cluster.GetNodeName(index)}, Logger: cluster.GetLogger()})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	value, _ := client.Get(ctx, testGroup, []byte("key"))
	return string(value.GetData())
}

func TestMajorityThatJoinedAfterTheBackupServesNothingBesideARestoredNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		requireSameStores := recordNodeIDs(t, cluster)
		addedNodes, readValue := startDiscardedHistory(t, cluster)
		cluster.RestartNode(0)
		time.Sleep(3 * time.Second)
		assert.Empty(t, readValue())
		cluster.StopNode(0)
		assert.Equal(t, "discarded", readValue(), "an abandoned restore must not stop a majority")

		visitIndexes(cluster.RestartNode, 0, 1, 2)
		time.Sleep(30 * time.Second)
		for _, added := range addedNodes {
			require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
		}
		assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
		requireSameStores()

		visitIndexes(cluster.StopNode, 0, 1, 2)
		_, err := startUnmanagedNode(cluster, cluster.GetDisk(3), cluster.GetNodeName(3))
		require.ErrorContains(t, err, "restored to a time before this node joined")
	})
}

func TestMajorityThatJoinedAfterTheBackupAcknowledgesNoLogRecordBesideARestoredNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		startDiscardedHistory(t, cluster)
		time.Sleep(10 * time.Second)
		client := cluster.NewClient()
		delegationID, err := client.NewRequestID(t.Context())
		require.NoError(t, err)
		logClient := logclient.New(client)
		descriptor, err := logClient.OpenLog(t.Context(), testGroup, delegationID)
		require.NoError(t, err)
		writer := logClient.NewWriter(descriptor)
		defer writer.Close()
		appendRecord := func(sequence uint64) error {
			data := []byte("record")
			writer.Append(&wire.LogRecord{Sequence: sequence, Timestamp: time.Now().UnixNano(), Data: data, Checksum: wire.ComputeChecksum(data)})
			return writer.Wait(t.Context(), sequence)
		}
		require.NoError(t, appendRecord(1))

		cluster.RestartNode(0)
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, appendRecord(2), logclient.ErrLogUnavailable)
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

// recordNodeIDs returns a function that fails if one of nodes 0 to 2 has since given up its store.
func recordNodeIDs(t *testing.T, cluster *testcluster.Cluster) (requireSameStores func()) {
	listNodeIDs := func() []uint64 {
		return []uint64{cluster.GetNode(0).GetID(), cluster.GetNode(1).GetID(), cluster.GetNode(2).GetID()}
	}
	expectedIDs := listNodeIDs()
	return func() { require.Equal(t, expectedIDs, listNodeIDs(), "a restored node has given up its store") }
}

// restartUnmanagedNode starts the stopped node index with all nodes as its join addresses.
func restartUnmanagedNode(t *testing.T, cluster *testcluster.Cluster, index int) *node.Node {
	started, err := startUnmanagedNode(cluster, cluster.GetDisk(index), cluster.GetNodeName(index), cluster.ListAddresses()...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = started.Close() })
	return started
}

func TestNodeThatRunsDuringTheRestoreLeavesTheRestoredClusterIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		putValue(t, cluster.NewClient(), "restored")
		requireSameStores, restoreNodes := recordNodeIDs(t, cluster), backUpNodes(cluster)
		putValue(t, cluster.NewClient(), "discarded")
		cluster.StopNode(replaceReplicas(cluster, 2))
		added := restartUnmanagedNode(t, cluster, 3)
		time.Sleep(5 * time.Second)
		restoreNodes()
		cluster.RestartNode(0)
		time.Sleep(30 * time.Second)
		visitIndexes(cluster.RestartNode, 1, 2)
		time.Sleep(30 * time.Second)
		requireSameStores()
		require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
		assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
	})
}

func TestChangedLaterNodeIntroducesNoOtherToTheRestoredCluster(t *testing.T) {
	for name, changeDisk := range map[string]func(*testing.T, *testcluster.Cluster){
		"emptied": func(_ *testing.T, cluster *testcluster.Cluster) { cluster.WipeDisk(6) },
		"moved":   func(_ *testing.T, cluster *testcluster.Cluster) { cluster.RestoreDisk(6, cluster.CopyDisk(6)) },
		"without its engine": func(t *testing.T, cluster *testcluster.Cluster) {
			disk := cluster.GetDisk(6)
			require.NoError(t, disk.FS.RemoveAll(disk.FS.PathJoin(disk.Directory, "store", "engine")))
		},
	} {
		for order, delay := range map[string]time.Duration{"all at once": 0, "in turn": 10 * time.Second} {
			t.Run(name+" "+order, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
					requireSameStores := recordNodeIDs(t, cluster)
					addedNodes, _ := startDiscardedHistory(t, cluster)
					for _, added := range addedNodes {
						require.NoError(t, added.Close())
					}
					changeDisk(t, cluster)
					visitIndexes(cluster.RestartNode, 0, 1, 2)
					time.Sleep(delay)
					restartUnmanagedNode(t, cluster, 6)
					time.Sleep(delay)
					added := restartUnmanagedNode(t, cluster, 3)
					time.Sleep(30 * time.Second)
					requireSameStores()
					require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
					assert.Equal(t, "restored", getValue(t, cluster.NewClient()))
				})
			})
		}
	}
}

func TestNodeThatJoinedAfterABackupOfIdleNodesLeavesTheRestoredClusterIntact(t *testing.T) {
	runRealCluster(t, "", func(t *testing.T, c *realCluster) {
		requireSameStores := recordNodeIDs(t, c.Cluster)
		time.Sleep(10 * time.Second)
		visitIndexes(func(index int) { c.runScript(index, `cp -a store $BACKUP/${PWD##*/}`) }, 0, 1, 2)
		replaceReplicas(c.Cluster, 2)
		time.Sleep(5 * time.Second)
		visitIndexes(c.StopNode, 0, 1, 2, 3)
		visitIndexes(func(index int) { c.runScript(index, `rm -r store; cp -a $BACKUP/${PWD##*/} store`) }, 0, 1, 2)
		visitIndexes(c.RestartNode, 0, 1, 2)
		added := restartUnmanagedNode(t, c.Cluster, 3)
		time.Sleep(30 * time.Second)
		requireSameStores()
		require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
	})
}

func TestRestoredNodeWhosePeersWereAllReplacedJoinsAsNew(t *testing.T) {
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
				return !slices.ContainsFunc(cluster.GetNode(0).GetDirectory().ListRoutes(), func(route *wire.Route) bool { return route.Range.FindReplica(formerID) != nil })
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
		cluster.WaitUntil("node 0 has a new ID", func() bool { return cluster.GetNode(0).GetID() != nodeID })
	})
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
		for _, member := range cluster.GetNode(0).GetDirectory().ListMembers() {
			assert.NotContains(t, addresses, member.Record.Address)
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
					require.ErrorContains(t, copied.Close(), "is an old copy of node")
					require.Len(t, cluster.GetNode(1).GetDirectory().ListMembers(), 3)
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
		require.NoError(t, cluster.GetNode(1).GetDirectory().DeclareLost([]uint64{nodeID}))
		copied, err := startUnmanagedNode(cluster, backup, "copy")
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.NoError(t, copied.Close())
		assert.NotEqual(t, nodeID, copied.GetID())
	})
}

// restoreDecommissionedNodes leaves nodes 0 to 2 stopped on their backups, while nodes 3 to 5 have replaced them and serve the value "saved".
func restoreDecommissionedNodes(t *testing.T, cluster *testcluster.Cluster) (requireSuccessorsServe func()) {
	restoreNodes := backUpNodes(cluster)
	var formerIDs []uint64
	visitIndexes(func(index int) {
		replaceReplicas(cluster, index)
		formerIDs = append(formerIDs, cluster.GetNode(index).GetID())
		cluster.GetNode(3).GetDirectory().MergeMode(formerIDs[index], &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED, Version: 1})
	}, 0, 1, 2)
	putValue(t, cluster.NewClient(), "saved")
	time.Sleep(5 * time.Second)
	restoreNodes()
	time.Sleep(10 * time.Second)
	return func() {
		time.Sleep(30 * time.Second)
		visitIndexes(func(index int) { require.NoError(t, cluster.GetNode(index).GetFailure()) }, 3, 4, 5)
		visitIndexes(func(index int) { assert.NotEqual(t, formerIDs[index], cluster.GetNode(index).GetID()) }, 0, 1, 2)
		assert.Equal(t, "saved", getValue(t, cluster.NewClient()))
	}
}

func TestBackupsOfDecommissionedNodesJoinTheirRunningSuccessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		putValue(t, cluster.NewClient(), "outdated")
		requireSuccessorsServe := restoreDecommissionedNodes(t, cluster)

		// The copies elect leaders before they meet a successor.
		visitIndexes(func(index int) {
			visitIndexes(func(other int) { cluster.BlockLink(index, other); cluster.BlockLink(other, index) }, 3, 4, 5)
			cluster.RestartNode(index)
		}, 0, 1, 2)
		cluster.WaitUntil("the copies have leaders", func() bool {
			return !slices.ContainsFunc(cluster.GetNode(0).GetDirectory().ListRoutes(), func(route *wire.Route) bool { return route.LeaderNodeId == 0 })
		})
		assert.Empty(t, readThroughNode(t, cluster, 0, 200*time.Millisecond), "copies that may still yield must not serve")
		cluster.Heal()
		requireSuccessorsServe()
	})
}

func TestSilentAddressesDoNotHideTheBackupsFromTheirSuccessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silentAddresses []string
		for index := range 40 {
			silentAddresses = append(silentAddresses, fmt.Sprint("silent", index))
		}
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true, ConfigureNode: func(index int, config *node.Config) {
			if index >= 3 {
				config.JoinAddresses = slices.Concat(config.JoinAddresses, silentAddresses)
			} else {
				config.JoinAddresses = nil
			}
		}})
		for _, address := range silentAddresses {
			listener, err := cluster.Network.NewEndpoint(address).Listen(address)
			require.NoError(t, err)
			defer listener.Close()
		}
		requireSuccessorsServe := restoreDecommissionedNodes(t, cluster)
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		requireSuccessorsServe()
	})
}

func TestNodeThatJoinsJustAfterTheRestoreAdoptsNoDiscardedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
		restoreNodes := backUpNodes(cluster)
		time.Sleep(time.Second)
		cluster.AddNode()
		time.Sleep(time.Second)
		cluster.StopNode(3)
		restoreNodes()
		visitIndexes(cluster.RestartNode, 0, 1, 2)
		joined, err := startUnmanagedNode(cluster, &testcluster.Disk{FS: cluster.GetDisk(0).FS, Directory: t.TempDir()}, "joined", cluster.GetNodeName(0))
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		added, err := startUnmanagedNode(cluster, cluster.GetDisk(3), cluster.GetNodeName(3), "joined")
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		assert.NotNil(t, joined.GetStore())
		assert.NoError(t, joined.Close())
		require.ErrorContains(t, added.Close(), "restored to a time before this node joined")
	})
}
