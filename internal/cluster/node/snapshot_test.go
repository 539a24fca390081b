package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestSnapshotOfAWholeMachineWhileItsWitnessIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, writer, _ := loseWriteOnNodeZero(t, testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.MarkerDirectory = "" }})
		cluster.CrashNode(1)
		cluster.RestartNode(0)
		cluster.RestartNode(2)
		_, err := writer.Get(t.Context(), testGroup, []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrStateLost)

		knownbug.ExpectFailure(t, "K5", func() error {
			if value, err := cluster.NewClient().Get(t.Context(), testGroup, []byte("key")); err == nil && string(value.GetData()) != "new" {
				return fmt.Errorf("a new client reads %q after the acknowledged write of %q", value.GetData(), "new")
			}
			return nil
		})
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
