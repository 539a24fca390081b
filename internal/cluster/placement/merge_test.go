package placement_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const testMergeDelay = 10 * time.Second

func startMergingCluster(t *testing.T, splitBytes int64, config testcluster.Config) (cluster *testcluster.Cluster, countRanges func() int) {
	config.RunsPlacement = true
	config.ConfigureNode = func(_ int, config *node.Config) { config.SplitBytes, config.MergeDelay = splitBytes, testMergeDelay }
	cluster = testcluster.Start(t, config)
	return cluster, func() int { return len(cluster.GetNode(0).GetGossipCache().ListRoutes()) }
}

func TestRangeCountFollowsTheLiveData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, countRanges := startMergingCluster(t, 256<<10, testcluster.Config{NodeCount: 6})
		client, initialCount := cluster.NewClient(), countRanges()
		var groups []uint64
		for index := range uint64(128) {
			group := testGroup + index<<wire.LocalityBits
			_, err := client.CommitIdempotent(t.Context(), kvclient.Put(group, nil, &wire.Value{Data: bytes.Repeat(buildPayload(group), 4)}))
			require.NoError(t, err)
			groups = append(groups, group)
		}
		time.Sleep(testMergeDelay)
		fullCount := countRanges()
		require.GreaterOrEqual(t, fullCount, initialCount+7)
		time.Sleep(2 * testMergeDelay)
		require.Equal(t, fullCount, countRanges(), "full ranges have merged")

		keptGroups := []uint64{groups[3], groups[70], groups[127]}
		for _, group := range slices.DeleteFunc(groups, func(group uint64) bool { return slices.Contains(keptGroups, group) }) {
			_, err := client.CommitIdempotent(t.Context(), kvclient.Delete(group, nil))
			require.NoError(t, err)
		}
		time.Sleep(testMergeDelay / 2)
		require.Equal(t, fullCount, countRanges(), "ranges have merged before the delay")
		cluster.WaitUntil("only the initial ranges remain", func() bool { return countRanges() == initialCount })
		time.Sleep(2 * testMergeDelay)
		require.Equal(t, initialCount, countRanges())
		for _, group := range keptGroups {
			value, err := client.Get(t.Context(), group, nil)
			require.NoError(t, err)
			require.Equal(t, bytes.Repeat(buildPayload(group), 4), value.Data)
		}
	})
}

// restartWithPlacement lets a test arrange its ranges without placement first.
func restartWithPlacement(t *testing.T, config testcluster.Config, arrange func(*testcluster.Cluster)) *testcluster.Cluster {
	isArranged := false
	config.ConfigureNode = func(_ int, config *node.Config) {
		config.DisablesPlacement, config.MergeDelay = !isArranged, time.Second
	}
	cluster := testcluster.Start(t, config)
	arrange(cluster)
	isArranged = true
	for index := range cluster.CountNodes() {
		cluster.StopNode(index)
		cluster.RestartNode(index)
	}
	cluster.WaitUntilUsable()
	return cluster
}

func waitUntilMerged(cluster *testcluster.Cluster, boundary uint64) {
	cluster.WaitUntil("the ranges have merged", func() bool {
		return cluster.GetNode(0).GetGossipCache().FindRoute(boundary).GetRange().ContainsGroup(boundary - 1)
	})
}

func listOtherNodes(cluster *testcluster.Cluster, indexes []int) []int {
	return slices.DeleteFunc(rand.Perm(cluster.CountNodes()), func(index int) bool { return slices.Contains(indexes, index) })
}

func TestDataRangesOnDisjointNodesMergeDuringWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boundary = wire.FirstDataGroup + 1<<61
		cluster := restartWithPlacement(t, testcluster.Config{NodeCount: 6}, func(cluster *testcluster.Cluster) {
			cluster.SplitRange(boundary)
			voters := cluster.ListReplicaNodes(boundary)
			for position, target := range listOtherNodes(cluster, voters) {
				cluster.MoveReplica(boundary, voters[position], target)
			}
		})
		w := startWorkload(t, cluster)
		waitUntilMerged(cluster, boundary)
		w.stopAndVerify()
	})
}

func TestCodedRangesWithSwappedSlotsMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boundary = wire.FirstCodedGroup + 1000
		cluster := restartWithPlacement(t, testcluster.Config{NodeCount: 7, CodedRangeCount: 1}, func(cluster *testcluster.Cluster) {
			cluster.SplitRange(boundary)
			voters := cluster.ListReplicaNodes(boundary)
			spare := listOtherNodes(cluster, voters)[0]
			cluster.MoveReplica(boundary, voters[0], spare)
			cluster.MoveReplica(boundary, voters[1], voters[0])
			cluster.MoveReplica(boundary, spare, voters[1])
			leaderIndex := cluster.WaitForLeader(boundary - 1)
			cluster.TransferLeadership(boundary, leaderIndex)
			require.ErrorContains(t, cluster.GetStore(leaderIndex).GetHost().GetMerger().MergeRanges(t.Context(), boundary), "on the same nodes")
		})
		waitUntilMerged(cluster, boundary)
	})
}
