package kvserver_test

import (
	"testing"
	"time"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestFenceWaitsForASlowPeerThatCanDetectARollback(t *testing.T) {
	const restoredIndex, laggingIndex, completeIndex = 0, 1, 2
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.MarkerDirectory = "" }}
	runLogTest(t, config, func(_ *testing.T, log *testLog) {
		log.writeRecords(10)
		log.waitForAllNodes()
		// The peers do not learn the write counter.
		log.cluster.BlockLink(restoredIndex, laggingIndex)
		log.cluster.BlockLink(restoredIndex, completeIndex)
		backup := log.cluster.CopyDisk(restoredIndex)
		log.blockHolder(laggingIndex)
		log.writeRecords(4096)
		log.holder.Crash()
		log.cluster.CrashNode(restoredIndex)
		log.cluster.Network.ResetConnections(log.cluster.GetNodeName(laggingIndex))
		log.cluster.Network.ResetConnections(log.cluster.GetNodeName(completeIndex))
		log.cluster.Heal()
		log.cluster.RestoreDisk(restoredIndex, backup)
		log.cluster.RestartNode(restoredIndex)
		time.Sleep(time.Second)

		log.cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MinDelay: time.Second, MaxDelay: 2 * time.Second,
			Matches: func(_, address string, method rpc.Method) bool {
				return address == log.cluster.GetNodeName(completeIndex) && method == logclient.MethodFenceLog
			},
		})
		log.requireFence(0, len(log.records))
	}, withoutLeadershipOf(restoredIndex))
}
