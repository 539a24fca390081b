package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The nodes cannot tell this from a power loss (docs/failure-model.md), so only the writer notices it until the peer with the newer write counter returns.
func TestRollbackOfAWholeMachineWhileTheOnlyPeerWithItsWritesIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, writer, _ := loseWriteOnNodeZero(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.MarkerDirectory = "" }})
		cluster.CrashNode(1)
		cluster.RestartNode(0)
		cluster.RestartNode(2)
		_, err := writer.Get(t.Context(), testGroup, []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrStateLost)

		cluster.RestartNode(1)
		waitUntilFenced(t, cluster, 0)
	})
}

func TestNodeThatSharesNoRangeRevealsTheSnapshotOfAWholeMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.MarkerDirectory = "" }})
		cluster.AddNode()
		putValue(t, cluster.NewClient(), "old")
		visitIndexes(cluster.StopNode, 2, 0)
		snapshot := cluster.CopyDisk(0)
		cluster.RestartNode(0)
		putValue(t, cluster.NewClient(), "new")
		time.Sleep(5 * time.Second)
		cluster.CrashNode(0, 1)
		cluster.RestoreDisk(0, snapshot)

		visitIndexes(cluster.RestartNode, 2, 0)
		requireUnavailable(t, cluster.NewClient())
		cluster.RestartNode(1)
		require.Equal(t, "new", getValue(t, cluster.NewClient()))
	})
}
