package node_test

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startUnmanagedNode starts a node that cluster does not track, so it may stop by itself.
func startUnmanagedNode(cluster *testcluster.Cluster, disk *testcluster.Disk, address string) (*node.Node, error) {
	return node.Start(node.Config{
		DataDirectory: disk.Directory, FS: disk.FS, ListenAddress: address, Network: cluster.Network.NewEndpoint(address),
		CacheBytes: engine.MinCacheBytes, Logger: slog.New(slog.DiscardHandler),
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
