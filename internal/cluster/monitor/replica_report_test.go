package monitor_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func runWithCluster(t *testing.T, config testcluster.Config, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, testcluster.Start(t, config)) })
}

func replaceDisk(cluster *testcluster.Cluster, index int) {
	cluster.StopNode(index)
	cluster.WipeDisk(index)
	cluster.RestartNode(index)
}

func findProblem(status *monitor.Status, kind string) (problem monitor.Problem) {
	if index := slices.IndexFunc(status.Problems, func(problem monitor.Problem) bool { return problem.Kind == kind }); index >= 0 {
		problem = status.Problems[index]
	}
	return problem
}

func TestNewDiskDoesNotAnswerForTheFormerOne(t *testing.T) {
	runWithCluster(t, testcluster.Config{NodeCount: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		// The reporting node has not yet heard of the replacement.
		cluster.Network.Partition([]string{"node0"}, cluster.ListAddresses()[1:])
		replaceDisk(cluster, 4)
		cluster.WaitUntil("the new node has joined", func() bool { return cluster.GetNode(4).GetGossipCache() != nil })
		status, err := monitor.GetStatus(t.Context(), cluster.Admin, []string{"node0"})
		require.NoError(t, err)
		assert.Contains(t, findProblem(status, "node_down").Addresses, "node4")
		assert.False(t, status.Nodes[4].HasAnswered)
	})
}

func TestNodeWhoseReplicasWaitForPeersIsAnError(t *testing.T) {
	runWithCluster(t, testcluster.Config{NodeCount: 4, UsesRealDirectories: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.StopNode(0)
		cluster.RestoreDisk(0, cluster.CopyDisk(0))
		cluster.Network.Partition([]string{"node0"}, []string{"node1"})
		cluster.RestartNode(0)
		time.Sleep(30 * time.Second)
		status := getStatus(t, cluster)
		assert.Equal(t, monitor.Degraded, status.Health)
		assert.Equal(t, []string{"node0"}, findProblem(status, "replicas_stopped").Addresses)
		assert.Positive(t, status.UnderReplicatedRangeCount)
		cluster.Heal()
		cluster.WaitUntil("the cluster is healthy", func() bool { return len(getStatus(t, cluster).Problems) == 0 })
	})
}

func TestCutLinksAreReportedAlthoughGossipPassesThroughOtherNodes(t *testing.T) {
	runWithCluster(t, testcluster.Config{NodeCount: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
		cutLink := func(first, second int) {
			cluster.BlockLink(first, second)
			cluster.BlockLink(second, first)
		}
		leader, voters := cluster.WaitForLeader(wire.FirstDataGroup), cluster.ListReplicaNodes(wire.FirstDataGroup)
		followers := slices.DeleteFunc(voters, func(index int) bool { return index == leader })
		cutLink(leader, followers[0])
		time.Sleep(10 * time.Second)
		status := getStatus(t, cluster)
		assert.Equal(t, monitor.Degraded, status.Health)
		assert.Contains(t, findProblem(status, "node_disconnected").Addresses, cluster.GetNodeName(followers[0]))

		cutLink(leader, followers[1])
		cutLink(followers[0], followers[1])
		time.Sleep(10 * time.Second)
		assert.Equal(t, monitor.Unavailable, getStatus(t, cluster).Health)
	})
}

func TestNodeIsReportedLostAtAnAddressThatWasOnceDecommissioned(t *testing.T) {
	runWithCluster(t, testcluster.Config{NodeCount: 4, RunsPlacement: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		former := cluster.GetNode(3)
		former.GetGossipCache().MergeMode(former.GetID(), &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED, Version: gossip.ComputeModeVersion(0)})
		waitForProblem(t, cluster, "node_decommissioned")
		replaceDisk(cluster, 3)
		time.Sleep(30 * time.Second)
		cluster.CrashNode(3)
		_, problem := waitForProblem(t, cluster, "node_lost")
		assert.Equal(t, []string{"node3"}, problem.Addresses)
	})
}

func TestRangesWithoutALiveReplicaHaveUnreadableChunksAndNoRebuild(t *testing.T) {
	runWithCluster(t, testcluster.Config{NodeCount: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.CrashNode(cluster.ListReplicaNodes(wire.FirstDataGroup)...)
		time.Sleep(10 * time.Second)
		status := getStatus(t, cluster)
		assert.Contains(t, findProblem(status, "chunks_unreadable").Summary, "without a live replica")
		assert.Equal(t, "Start the node process, or check the machine and its network.", findProblem(status, "node_down").Action)
	})
}

func TestRelayedLinkIsAWarning(t *testing.T) {
	runWithCluster(t, testcluster.Config{UsesRelays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Network.Partition([]string{"node0"}, []string{"node1"})
		time.Sleep(10 * time.Second)
		status := getStatus(t, cluster)
		assert.Equal(t, monitor.Healthy, status.Health)
		assert.Equal(t, []string{"node0", "node1"}, findProblem(status, "links_relayed").Addresses)
	})
}
