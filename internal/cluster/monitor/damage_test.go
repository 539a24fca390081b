package monitor_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestStatusIsDegradedUntilALostPayloadFileIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{RunsMaintenance: true})
		require.NoError(t, writeNewFile(t, openFileSystem(t, cluster), 1<<20))
		time.Sleep(10 * time.Second)
		cluster.StopNode(1)
		for _, path := range cluster.ListStoreFiles(1, "payload/*.segment") {
			cluster.EditFile(1, path, func([]byte) []byte { return nil })
		}
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, _ string, method rpc.Method) bool {
			return method.ID == payloadclient.MethodFetch.ID
		}})
		cluster.RestartNode(1)
		time.Sleep(5 * time.Second)
		status := getStatus(t, cluster)
		require.Equal(t, monitor.Degraded, status.Health)
		assert.Equal(t, "chunks_damaged", status.Problems[0].Kind)
		assert.Equal(t, []string{"node1"}, status.Problems[0].Addresses)

		cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		cluster.WaitUntil("the cluster is healthy", func() bool { return getStatus(t, cluster).Health == monitor.Healthy })
		assert.Positive(t, getStatus(t, cluster).Nodes[1].PayloadRepairCount)
	})
}
