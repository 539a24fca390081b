package kvserver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestWriterSendsPayloadsToFollowersThatHaveMoved(t *testing.T) {
	const nodeCount, payloadSize = 5, 4096
	runCluster(t, testcluster.Config{NodeCount: nodeCount}, 0, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.StartClient().Chunks
		data := buffer.Allocate(payloadSize)
		defer data.Release()
		commitPayload := func() {
			require.NoError(t, client.CommitPayload(t.Context(), kvclient.Put(wire.FirstDataGroup, testKey, &wire.Value{}), data))
		}
		commitPayload()

		leaderIndex, replicaIndexes := cluster.WaitForLeader(wire.FirstDataGroup), cluster.ListReplicaNodes(wire.FirstDataGroup)
		followerIndexes := slices.DeleteFunc(slices.Clone(replicaIndexes), func(index int) bool { return index == leaderIndex })
		for index := range nodeCount {
			if !slices.Contains(replicaIndexes, index) {
				cluster.MoveReplica(wire.FirstDataGroup, followerIndexes[0], index)
				followerIndexes = followerIndexes[1:]
			}
		}

		startTime := time.Now()
		commitPayload()
		require.Less(t, time.Since(startTime), 100*time.Millisecond, "virtual time")
	})
}
