package fs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// startLeaderlessOverload stands for nodes that answer slowly and fail to elect leaders. They answer fast again
// 5 s before kvclient.DefaultTimeout, and can elect leaders 10 s after it.
func (c *testCluster) startLeaderlessOverload() {
	for index := range c.CountNodes() {
		c.Network.Partition([]string{c.GetNodeName(index)}, []string{c.GetNodeName((index + 1) % c.CountNodes())})
	}
	c.Network.SetLatency(250*time.Millisecond, 0)
	time.AfterFunc(kvclient.DefaultTimeout-5*time.Second, func() { c.Network.SetLatency(0, 0) })
	time.AfterFunc(kvclient.DefaultTimeout+10*time.Second, c.Heal)
}

func (c *testClient) commitRootValue() error {
	_, err := c.process.KV.CommitIdempotent(c.t.Context(), kvclient.Put(fs.RootInode, []byte("key"), &wire.Value{}))
	return err
}

func TestCallKeepsItsExtensionWhileOverloadedNodesAnswerFast(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		cluster.startLeaderlessOverload()
		require.NoError(t, client.commitRootValue())
	})
}

func TestCallKeepsItsExtensionWhileOverloadedNodesAreSuspected(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		cluster.startLeaderlessOverload()
		time.AfterFunc(kvclient.DefaultTimeout-1500*time.Millisecond, func() { cluster.Network.SetAddedLatency(client.process.Name, 900*time.Millisecond) })
		time.AfterFunc(kvclient.DefaultTimeout, func() { cluster.Network.SetAddedLatency(client.process.Name, 0) })
		require.NoError(t, client.commitRootValue())
	})
}

func TestLargeWriteOutlastsALeaderlessOverload(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cluster.startLeaderlessOverload()
		require.NoError(t, writeAt(t, file, makeRandomBytes(1, 2<<20), 0))
	})
}
