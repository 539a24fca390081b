package fs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// maxSentBytesPerByte allows for the three copies of the bytes that follow a chunk boundary in a checkpoint.
const maxSentBytesPerByte = 3.3

func runWithCodedCluster(t *testing.T, nodeCount, codedRangeCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, CodedRangeCount: codedRangeCount, RunsMaintenance: true})
		cluster.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
		client := cluster.StartClient()
		cluster.WaitUntil("the cluster codes", func() bool { return client.Chunks.CanCode(t.Context(), wire.FirstCodedGroup) })
		test(t, &testCluster{Cluster: cluster, t: t, kv: client.KV})
	})
}

// measureSentBytes extends a new file to length as a busy client, and returns the bytes that the client has sent for each.
func (c *testCluster) measureSentBytes(writer *testClient, length int) float64 {
	stream := writer.startStream("/file")
	for len(stream.expected) < length {
		stream.extendTwiceAtOnce(200_003)
	}
	require.NoError(c.t, stream.file.Close(c.t.Context()))
	stream.requireContent(c.openClient(), "/file")
	return float64(writer.process.GetSentBytes()) / float64(len(stream.expected))
}

func TestCheckpointSendsNoCopyToTheNodesOfItsLog(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		assert.Less(t, cluster.measureSentBytes(cluster.openClient(), 9<<20), maxSentBytesPerByte, "two records and one copy")
	})
}

func TestCheckpointSendsNoFragmentToTheNodesOfItsLog(t *testing.T) {
	runWithCodedCluster(t, 6, 2, func(t *testing.T, cluster *testCluster) {
		assert.Less(t, cluster.measureSentBytes(cluster.openClient(), 13<<20), maxSentBytesPerByte, "two records and four fragments")
	})
}

func TestAssembledFragmentsRestoreOverwrittenBytes(t *testing.T) {
	runWithCodedCluster(t, 6, 2, func(t *testing.T, cluster *testCluster) {
		stream := cluster.openClient().startStream("/file")
		for len(stream.expected) < 9<<20 {
			stream.extend(100_003)
			stream.writeAt(len(stream.expected)-70_000, 77)
			stream.writeAt(len(stream.expected)-5000, 9000)
		}
		require.NoError(t, stream.file.Close(t.Context()))
		crashedIndex := -1
		for index := range cluster.CountNodes() {
			if cluster.GetStore(index).GetPayloadServer().GetAssembledBytes() > 2<<20 {
				crashedIndex = index
			}
		}
		require.NotEqual(t, -1, crashedIndex, "no node has assembled its fragment of each chunk")
		cluster.CrashNode(crashedIndex)
		stream.requireContent(cluster.openClient(), "/file")
	})
}

func TestCheckpointSendsItsBytesToARestartedNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		stream := cluster.openClient().startStream("/file")
		for range 4 {
			stream.extend(100_003)
		}
		cluster.CrashNode(0, 1, 2)
		for index := range cluster.CountNodes() {
			cluster.RestartNode(index)
		}
		require.NoError(t, stream.file.Close(t.Context()))
		cluster.WaitUntil("the holder has returned the delegation", func() bool { return stream.client.GetDelegationCounts().Returns == 1 })
		stream.requireContent(cluster.openClient(), "/file")
	})
}

func TestStripesFollowTheLogWhichThenChanges(t *testing.T) {
	runWithCodedCluster(t, 12, 48, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		assert.Less(t, cluster.measureSentBytes(writer, 70<<20), maxSentBytesPerByte, "two records and four fragments")
		assert.EqualValues(t, 1, writer.GetDelegationCounts().LogChanges)
	})
}
