package fs_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// linkFault is a fault of the network after which the client still reaches a connected majority of every range.
type linkFault struct {
	nodeCount int
	inject    func(cluster *testCluster, clientName string)
}

var linkFaults = map[string]linkFault{
	"client to node": {3, func(cluster *testCluster, clientName string) { cluster.Network.Block(clientName, "node1") }},
	"node to node":   {3, func(cluster *testCluster, _ string) { cluster.BlockLink(1, 2) }},
	"node to client and node": {3, func(cluster *testCluster, clientName string) {
		cluster.Network.Partition([]string{"node2"}, []string{"node1", clientName})
	}},
	"bridge": {5, func(cluster *testCluster, _ string) {
		cluster.Network.Partition([]string{"node0", "node4"}, []string{"node1", "node2"})
	}},
	"large packets": {3, func(cluster *testCluster, _ string) { cluster.Network.DropLargePackets("node1", 1500) }},
}

func TestCallsSucceedDespiteLinkFault(t *testing.T) {
	for name, fault := range linkFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				started := testcluster.Start(t, testcluster.Config{NodeCount: fault.nodeCount, MetadataRangeCount: 6, DataRangeCount: 6, UsesRelays: true})
				started.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
				cluster := &testCluster{Cluster: started, t: t}
				checkCallsDuringLinkFault(t, cluster, fault)
			})
		})
	}
}

func checkCallsDuringLinkFault(t *testing.T, cluster *testCluster, fault linkFault) {
	const directoryCount = 16
	client, writer := cluster.openClient(), cluster.openClient()
	for index := range directoryCount {
		client.makeDirectory(fmt.Sprint("/", index))
	}
	fault.inject(cluster, client.process.Name)
	data, startTime := makeRandomBytes(1, 256<<10), time.Now()
	for index := range directoryCount {
		directory, nextDirectory := fmt.Sprint("/", index), fmt.Sprint("/", (index+1)%directoryCount)
		client.writeFile(directory+"/small", data[:4096])
		client.writeFile(directory+"/large", data)
		client.renamePath(directory+"/large", nextDirectory+"/renamed")
		require.True(t, bytes.Equal(data, writer.readFile(nextDirectory+"/renamed")))
		// A stream gets no delegation while a link of its log is being replaced.
		stream := &testStream{client: writer, file: writer.openFile(directory + "/stream")}
		for range 20 {
			stream.extend(1000)
		}
		stream.requireContent(client, directory+"/stream")
		require.NoError(t, stream.file.Close(t.Context()))
	}
	require.Less(t, time.Since(startTime), 20*time.Second, "virtual time")
	require.GreaterOrEqual(t, int(writer.GetDelegationCounts().Records), 5*directoryCount, "delegated records during the fault")
	cluster.Heal()
}
