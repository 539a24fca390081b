package kvserver_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestBulkCallsLeaveNodeWhosePayloadDiskIsStalled(t *testing.T) {
	var stallEnd atomic.Pointer[chan struct{}]
	stall := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if end := stallEnd.Load(); end != nil && strings.Contains(operation.Path, "/payload/") {
			<-*end
		}
		return nil
	})
	config := testcluster.Config{ConfigureNode: func(index int, config *node.Config) {
		if index == 0 {
			config.FS = errorfs.Wrap(config.FS, stall)
		}
	}}
	runCluster(t, config, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client, group, data := cluster.StartClient().Chunks, getGroup(0), buffer.Allocate(8192)
		commitPayload := func(prefix string) error {
			return client.CommitPayload(t.Context(), kvclient.Put(group, wire.AppendOffset([]byte(prefix), 8192), &wire.Value{}), data)
		}
		cluster.TransferLeadership(group, 0)
		require.NoError(t, commitPayload("a"))
		time.Sleep(time.Second)
		stallEnd.Store(new(make(chan struct{})))
		defer close(*stallEnd.Load())

		require.NoError(t, commitPayload("b"), "the followers are a majority")
		cluster.TransferLeadership(group, 1)

		reader := cluster.StartClient().Chunks
		for index := range 100 {
			actual, err := reader.ReadBytes(t.Context(), group, []byte{"ab"[index%2]}, 0, 8192)
			require.NoError(t, err)
			require.Equal(t, data.Bytes(), actual.Bytes())
		}
	})
}

func TestReadsAvoidFollowerThatHasJustReturned(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client, group := cluster.StartClient().Chunks, getGroup(0)
		operation := kvclient.Put(group, wire.AppendOffset([]byte("a"), 8192), &wire.Value{})
		require.NoError(t, client.CommitPayload(t.Context(), operation, buffer.Allocate(8192)))
		followerIndex := (cluster.WaitForLeader(group) + 1) % 3
		countFollowerReads := func() int64 {
			var readCount atomic.Int64
			cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, destination string, method rpc.Method) bool {
				if destination == cluster.GetNodeName(followerIndex) && method == kvclient.MethodExecuteBulk {
					readCount.Add(1)
				}
				return false
			}})
			for range 100 {
				_, err := client.ReadBytes(t.Context(), group, []byte("a"), 0, 8192)
				require.NoError(t, err)
			}
			return readCount.Load()
		}
		cluster.CrashNode(followerIndex)
		countFollowerReads()
		cluster.RestartNode(followerIndex)
		time.Sleep(2 * time.Second)
		require.Zero(t, countFollowerReads())
		time.Sleep(5 * time.Second)
		require.Positive(t, countFollowerReads())
	})
}
