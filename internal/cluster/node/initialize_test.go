package node_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var smallLayout = node.Layout{MetadataRangeCount: 2, DataRangeCount: 2}

func startWaitingNodes(t *testing.T, nodeCount int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, SkipsInitialization: true})
}

func TestEmptyNodesNeverCreateACluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWaitingNodes(t, 3)
		nodeID := cluster.GetNode(0).GetID()
		for index := range 3 {
			cluster.CrashNode(index)
			cluster.RestartNode(index)
		}
		time.Sleep(time.Minute)
		_, err := monitor.Observe(t.Context(), cluster.Admin, cluster.ListAddresses())
		require.ErrorContains(t, err, "does not belong to a cluster yet")
		assert.Equal(t, nodeID, cluster.GetNode(0).GetID())
	})
}

func TestDefaultLayoutIsBalancedAndSpreadsALargeWrite(t *testing.T) {
	for nodeCount, systemVoterCount := range map[int]int{3: 3, 6: 5} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startWaitingNodes(t, nodeCount)
			require.NoError(t, node.Initialize(t.Context(), cluster.Admin, cluster.ListAddresses()))

			status := cluster.GetStatus()
			require.Len(t, status.Nodes, nodeCount)
			assert.Len(t, status.Ranges[0].Voters, systemVoterCount)
			assert.Zero(t, status.UnavailableRangeCount+status.UnderReplicatedRangeCount)
			replicaCount := 3 * len(status.Ranges)
			if nodeCount == 6 {
				replicaCount += 3 * 48 // The coded ranges have six voters.
			}
			for _, clusterNode := range status.Nodes {
				assert.InDelta(t, len(status.Ranges)/nodeCount, clusterNode.LeaderCount, 1)
				assert.InDelta(t, replicaCount/nodeCount, clusterNode.ReplicaCount, 1)
			}

			routes, isWritten := cluster.GetNode(0).GetGossipCache(), map[uint64]bool{}
			for offset := int64(0); offset < 4<<30; offset += schema.StripeSize {
				isWritten[routes.FindRoute(schema.GetDataGroup(schema.RootInode+1, offset)).Range.RangeId] = true
			}
			assert.GreaterOrEqual(t, len(isWritten), 40)
		})
	}
}

func TestInitializeRefusesBadArguments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWaitingNodes(t, 3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(t, node.Initialize(ctx, cluster.Admin, []string{"node0", "node1"}), "at least 3 nodes")
		require.ErrorContains(t, node.Initialize(ctx, cluster.Admin, []string{"node0", "node1", "node1"}), "are both node")
		require.ErrorContains(t, node.InitializeWithLayout(ctx, cluster.Admin, cluster.ListAddresses(), node.Layout{DataRangeCount: -1}), "range counts")
		require.ErrorContains(t, node.Initialize(ctx, cluster.Admin, []string{"node0", "node1", "absent"}), "node absent")
		assert.Nil(t, cluster.GetStore(0))
	})
}

func TestConcurrentAndRepeatedInitializeCreateOneCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWaitingNodes(t, 4)
		var calls errgroup.Group
		for range 3 {
			calls.Go(func() error {
				return node.InitializeWithLayout(t.Context(), cluster.Admin, cluster.ListAddresses(), smallLayout)
			})
		}
		require.NoError(t, calls.Wait())
		client, clusterID := cluster.NewClient(), cluster.GetStatus().ClusterID
		putValue(t, client, "kept")

		require.NoError(t, node.Initialize(t.Context(), cluster.Admin, cluster.ListAddresses()))
		assert.Equal(t, clusterID, cluster.GetStatus().ClusterID)
		assert.Len(t, cluster.GetStatus().Ranges, 5)
		assert.Equal(t, "kept", getValue(t, client))
	})
}

func TestInterruptedInitializeResumes(t *testing.T) {
	// With this latency, the timeouts fall before, between and after the steps.
	for timeout := 5 * time.Millisecond; timeout < 200*time.Millisecond; timeout += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			cluster := startWaitingNodes(t, 3)
			cluster.Network.SetLatency(5*time.Millisecond, 5*time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_ = node.InitializeWithLayout(ctx, cluster.Admin, cluster.ListAddresses(), smallLayout)
			cluster.CrashNode(0, 1, 2)
			for index := range 3 {
				cluster.RestartNode(index)
			}

			require.NoError(t, node.InitializeWithLayout(t.Context(), cluster.Admin, cluster.ListAddresses(), smallLayout))
			putValue(t, cluster.NewClient(), "usable")
		})
	}
}

func TestInitializeSurvivesLostMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWaitingNodes(t, 5)
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 0.1, DropResponseProbability: 0.1, DuplicateProbability: 0.1, MaxDelay: time.Second})
		require.NoError(t, node.InitializeWithLayout(t.Context(), cluster.Admin, cluster.ListAddresses(), smallLayout))
	})
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWaitingNodes(t, 6)
		addresses := cluster.ListAddresses()
		require.NoError(t, node.InitializeWithLayout(t.Context(), cluster.Admin, addresses[:3], smallLayout))
		require.NoError(t, node.InitializeWithLayout(t.Context(), cluster.Admin, addresses[3:], smallLayout))
		require.ErrorIs(t, node.Initialize(t.Context(), cluster.Admin, addresses), node.ErrForeignCluster)

		cluster.StopNode(5)
		config := buildConfig(cluster, 5, "node5")
		config.JoinAddresses = addresses[:3]
		misconfigured, err := node.Start(config)
		require.NoError(t, err)
		<-misconfigured.Done()
		require.ErrorIs(t, misconfigured.Close(), node.ErrForeignCluster)
		assert.Len(t, cluster.GetStatus().Nodes, 3)
	})
}
