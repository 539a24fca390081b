package fs_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The durations of this file are in virtual time. To its peers, an isolated process is the same as a paused one.

// Each of the three nodes holds the log, and one of them also leads the inode.
func TestFailedNodeOfLogDelaysNoWrite(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster, int){
		"crashed":  func(cluster *testCluster, index int) { cluster.CrashNode(index) },
		"isolated": (*testCluster).IsolateNode,
	} {
		for caseIndex := range 6 {
			nodeIndex, isBusy := caseIndex%3, caseIndex >= 3
			t.Run(fmt.Sprintf("%s node%d busy=%v", name, nodeIndex, isBusy), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testCluster) {
					cluster.Network.SetLatency(400*time.Microsecond, 600*time.Microsecond)
					writer := cluster.openClient()
					stream := writer.startStream("/file")
					if isBusy {
						stream.extendTwiceAtOnce(512 << 10) // The log then sends to only two of its nodes.
					}
					injectFault(cluster, nodeIndex)
					var longestDuration time.Duration
					for faultTime := time.Now(); time.Since(faultTime) < 3*time.Second; {
						startTime := time.Now()
						stream.extend(16 << 10)
						longestDuration = max(longestDuration, time.Since(startTime))
					}
					t.Logf("longest write: %v; %+v", longestDuration, writer.GetDelegationCounts())
					assert.Less(t, longestDuration, 50*time.Millisecond)
					stream.requireContent(cluster.openClient(), "/file")
				})
			})
		}
	}
}

func TestFailedHolderDelaysNoReaderAndLosesNothing(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster, *testClient){
		"crashed":  func(_ *testCluster, holder *testClient) { holder.process.Crash() },
		"isolated": func(cluster *testCluster, holder *testClient) { cluster.Network.Isolate(holder.process.Name) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				writer, reader := cluster.openClient(), cluster.openClient()
				stream := writer.startStream("/file")
				for len(stream.expected) < 7<<20 {
					stream.extend(100_000)
				}
				stream.requireContent(writer, "/file") // The holder now has a read lease too.
				injectFault(cluster, writer)

				startTime := time.Now()
				require.EqualValues(t, len(stream.expected), reader.statPath("/file").Size)
				stream.requireContent(reader, "/file")
				t.Logf("stat and read: %v", time.Since(startTime))
				assert.Less(t, time.Since(startTime), time.Second)
			})
		})
	}
}

func TestIsolatedHolderContinuesAfterTheWritesOfOthers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.openClient(), cluster.openClient()
		stream := writer.startStream("/file")
		ownFile := stream.file
		cluster.Network.Isolate(writer.process.Name)
		stream.file = other.openFile("/file")
		stream.writeAt(len(stream.expected)-1500, 3000)
		cluster.Heal()

		stream.requireContent(writer, "/file")
		stream.file = ownFile
		stream.extend(1000)
		stream.requireContent(other, "/file")
		assert.EqualValues(t, 1, writer.GetDelegationCounts().Revocations)
	})
}

func TestRecordsSurvivePowerLossOnAllNodesAndTheHolder(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.openClient()
		stream := writer.startStream("/file")
		for len(stream.expected) < 5<<20 {
			stream.extend(100_000)
		}
		writer.process.Crash()
		cluster.CrashNode(0, 1, 2)
		for index := range 3 {
			cluster.RestartNode(index)
		}
		stream.requireContent(cluster.openClient(), "/file")
	})
}

// A node in its first start has acknowledged no record, so it must accept records before its peers report their Raft positions.
func TestNewNodeAcceptsRecordsBeforeCatchUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{Cluster: testcluster.Start(t, testcluster.Config{SkipsInitialization: true}), t: t}
		cluster.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			return source == cluster.GetNodeName(0) && method.Name == "replication.ListPositions"
		}})
		layout := node.Layout{MetadataRangeCount: 2, DataRangeCount: 2, CodedRangeCount: 2, ErasureCode: node.NoErasureCode}
		require.NoError(t, node.InitializeWithLayout(t.Context(), cluster.Admin, cluster.ListAddresses(), layout))

		writer := cluster.openClient()
		stream := writer.startStream("/file")
		for range 4 {
			time.Sleep(500 * time.Millisecond)
			stream.extend(1000)
		}
		counts := writer.GetDelegationCounts()
		assert.Zero(t, counts.Revocations+counts.Returns)
	})
}
