package node_test

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// useFile opens one file with a new client, and closes both after use.
func useFile(t *testing.T, cluster *testcluster.Cluster, flags int, use func(*fs.File)) {
	fileSystem, err := fs.Open(t.Context(), fs.Config{KV: cluster.NewClient(), Logger: cluster.GetLogger()})
	require.NoError(t, err)
	defer fileSystem.Close()
	file, _, err := fileSystem.OpenPath(t.Context(), fs.Credentials{}, "/file", syscall.O_RDWR|flags, 0o666)
	require.NoError(t, err)
	use(file)
	require.NoError(t, file.Close(t.Context()))
}

func TestMaintenanceOfLaterNodesDeletesNoChunkOfTheRestoredCluster(t *testing.T) {
	for name, gossipLossProbability := range map[string]float64{"that run during the restore": 0, "that have yet to notice it": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Config{UsesRealDirectories: true})
				content := bytes.Repeat([]byte("saved"), 200_000)
				var inode uint64
				useFile(t, cluster, syscall.O_CREAT, func(file *fs.File) {
					inode = file.GetInode()
					require.NoError(t, file.Write(t.Context(), fs.Credentials{}, bytes.NewReader(content), 0, int64(len(content))))
				})
				restoreNodes := backUpNodes(cluster)
				visitIndexes(func(index int) { cluster.MoveReplica(inode, index, cluster.AddNode()) }, 0, 1, 2)
				useFile(t, cluster, syscall.O_TRUNC, func(*fs.File) {})
				restoreNodes()
				cluster.RunRestore(node.RestoreOptions{}, 0, 1, 2)
				time.Sleep(20 * time.Second)

				cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: gossipLossProbability, Matches: func(source, _ string, method rpc.Method) bool {
					return method.Name == "gossip" && source >= cluster.GetNodeName(3)
				}})
				visitIndexes(cluster.RestartNode, 0, 1, 2)
				time.Sleep(30 * time.Second)
				visitIndexes(cluster.IsolateNode, 3, 4, 5)
				useFile(t, cluster, 0, func(file *fs.File) {
					view, err := file.OpenView(t.Context(), 0, fs.MaxFileSize)
					require.NoError(t, err)
					defer view.Close()
					actual := make([]byte, view.GetSize())
					_, err = view.ReadAt(t.Context(), actual, 0)
					require.NoError(t, err)
					require.True(t, bytes.Equal(content, actual))
				})
			})
		})
	}
}
