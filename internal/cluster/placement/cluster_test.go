package placement_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	testGroup    = wire.FirstMetadataGroup + 100
	payloadBytes = 4096
)

// workload writes payloads to random data groups, and remembers the acknowledged ones.
type workload struct {
	t      *testing.T
	client *chunkclient.Client
	groups []uint64
	stop   func()
}

func buildPayload(group uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, group), payloadBytes/8)
}

// startWorkload fails the test if any write fails.
func startWorkload(t *testing.T, cluster *testcluster.Cluster) *workload {
	w := &workload{t: t, client: cluster.StartClient().Chunks}
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		random := rand.New(rand.NewPCG(1, 1))
		for clock.Sleep(ctx, 25*time.Millisecond) {
			group, data := wire.FirstDataGroup|random.Uint64(), buffer.Allocate(payloadBytes)
			copy(data.Bytes(), buildPayload(group))
			err := w.client.CommitPayload(context.Background(), kvclient.Put(group, wire.AppendOffset([]byte("p"), payloadBytes), &wire.Value{}), data)
			data.Release()
			if !assert.NoError(t, err) {
				return
			}
			w.groups = append(w.groups, group)
		}
	})
	w.stop = func() { cancel(); task.Wait() }
	t.Cleanup(w.stop)
	return w
}

func (w *workload) stopAndVerify() {
	w.t.Helper()
	w.stop()
	require.NotEmpty(w.t, w.groups)
	for _, group := range w.groups {
		data, err := w.client.ReadBytes(w.t.Context(), group, []byte("p"), 0, payloadBytes)
		require.NoError(w.t, err)
		require.Equal(w.t, buildPayload(group), data.Bytes())
		data.Release()
	}
}

// isBalanced reports whether nodeCount nodes are listed, each within 15% of the mean in leaders and in replicas.
func isBalanced(status *monitor.Observation, nodeCount int) bool {
	meanLeaderCount := float64(len(status.Ranges)) / float64(nodeCount)
	return len(status.Nodes) == nodeCount && status.UnderReplicatedRangeCount == 0 && !slices.ContainsFunc(status.Nodes, func(clusterNode monitor.NodeStatus) bool {
		return math.Abs(float64(clusterNode.LeaderCount)/meanLeaderCount-1) > 0.15 || math.Abs(float64(clusterNode.ReplicaCount)/meanLeaderCount/3-1) > 0.15
	})
}

func waitUntilReplaced(cluster *testcluster.Cluster, lostID node.ID) {
	cluster.WaitUntil("the lost node has no replica", func() bool {
		status := cluster.GetStatus()
		return status.UnavailableRangeCount == 0 && !slices.ContainsFunc(status.Ranges, func(r monitor.RangeStatus) bool { return slices.Contains(r.Voters, lostID) })
	})
}

func sumGenerations(status *monitor.Observation) (sum uint64) {
	for _, r := range status.Ranges {
		sum += r.Generation
	}
	return sum
}

func TestGrowthUnderLoadBalancesWithoutAFailedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 6, MetadataRangeCount: 24, DataRangeCount: 96, RunsPlacement: true})
		load := startWorkload(t, cluster)
		time.Sleep(5 * time.Second)
		for range 3 {
			cluster.AddNode()
		}
		cluster.WaitUntil("nine nodes are balanced", func() bool { return isBalanced(cluster.GetStatus(), 9) })

		time.Sleep(10 * time.Second)
		settled := cluster.GetStatus()
		time.Sleep(10 * time.Second)
		assert.Equal(t, sumGenerations(settled), sumGenerations(cluster.GetStatus()), "replicas keep moving")
		load.stopAndVerify()
	})
}

func TestLostNodeIsReplacedAfterTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repairDelay = 20 * time.Second
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: 4, DataRangeCount: 8, RunsPlacement: true,
			ConfigureNode: func(_ int, config *node.Config) { config.RepairDelay = repairDelay }})
		load := startWorkload(t, cluster)
		time.Sleep(5 * time.Second)

		// The node with the lowest ID is the coordinator, so another must take over.
		lostIndex := slices.MinFunc([]int{0, 1, 2, 3}, func(a, b int) int { return cmp.Compare(cluster.GetNode(a).GetID(), cluster.GetNode(b).GetID()) })
		cluster.CrashNode(lostIndex)
		time.Sleep(repairDelay - time.Second)
		require.Positive(t, cluster.GetStatus().UnderReplicatedRangeCount)
		cluster.WaitUntil("the lost node has no replica", func() bool { return len(cluster.GetStatus().Nodes) == 3 })

		cluster.CrashNode((lostIndex + 1) % 4)
		load.stopAndVerify()
	})
}

func TestEveryDiskIsReplacedInTurnWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{RunsPlacement: true,
			ConfigureNode: func(_ int, config *node.Config) { config.RepairDelay = time.Hour }})
		load := startWorkload(t, cluster)
		for index := range 3 {
			time.Sleep(time.Second)
			oldID := node.ID(cluster.GetNode(index).GetID())
			cluster.CrashNode(index)
			cluster.WipeDisk(index)
			cluster.RestartNode(index)
			waitUntilReplaced(cluster, oldID)
		}
		load.stopAndVerify()
	})
}

func TestLeadersReturnToARestartedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{MetadataRangeCount: 5, DataRangeCount: 24, RunsPlacement: true})
		load := startWorkload(t, cluster)
		generationSum := sumGenerations(cluster.GetStatus())
		cluster.CrashNode(2)
		time.Sleep(10 * time.Second)
		require.Zero(t, cluster.GetStatus().Nodes[2].LeaderCount)

		cluster.RestartNode(2)
		time.Sleep(2500 * time.Millisecond)
		assert.Zero(t, cluster.GetStatus().Nodes[2].LeaderCount, "the node leads during its recovery")
		cluster.WaitUntil("the leaders are balanced", func() bool { return isBalanced(cluster.GetStatus(), 3) })
		assert.Equal(t, generationSum, sumGenerations(cluster.GetStatus()), "a replica moved")
		load.stopAndVerify()
	})
}

func TestSystemRangeGrowsToFiveVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{RunsPlacement: true})
		cluster.AddNode()
		cluster.AddNode()
		cluster.WaitUntil("the system range has five voters", func() bool { return len(cluster.ListReplicaNodes(wire.FirstSystemGroup)) == 5 })
	})
}

// A crash of the leader and the coordinator is injected at each step of the moves that follow a new node.
func TestInterruptedMovesLeaveNoLearnerOrJointState(t *testing.T) {
	for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Config{DataRangeCount: 4, RunsPlacement: true})
			cluster.Network.SetLatency(5*time.Millisecond, 0)
			load := startWorkload(t, cluster)
			cluster.AddNode()
			hasOnlyVoters := func() bool {
				return !slices.ContainsFunc(cluster.GetNode(0).GetGossipCache().ListRoutes(), func(route *wire.Route) bool { return len(route.Range.Replicas) != 3 })
			}
			for hasOnlyVoters() {
				time.Sleep(5 * time.Millisecond)
			}
			time.Sleep(delay)
			cluster.CrashNode(0, 1, 2, 3)
			for index := range 4 {
				cluster.RestartNode(index)
			}
			cluster.WaitUntilUsable()
			cluster.WaitUntil("every range has three voters", hasOnlyVoters)
			load.stopAndVerify()
		})
	}
}

func TestLeaderRefusesUnsafeActions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		cluster.AddNode()
		cluster.TransferLeadership(testGroup, 0)
		leader, _ := cluster.FindLeader(testGroup)
		var nodeIDs []uint64
		for index := range 4 {
			nodeIDs = append(nodeIDs, cluster.GetNode(index).GetID())
		}
		sendAction := func(address string, kind wire.PlacementAction_Kind, descriptor *wire.RangeDescriptor, sourceIndex, targetIndex int) error {
			action := &wire.PlacementAction{Kind: kind, Range: descriptor, SourceNodeId: nodeIDs[sourceIndex], TargetNodeId: nodeIDs[targetIndex]}
			_, err := placement.SendAction(t.Context(), cluster.Admin, address, action)
			return err
		}
		const move = wire.PlacementAction_MOVE_REPLICA
		descriptor, outdated := leader.GetDescriptor(), leader.GetDescriptor().CloneVT()
		outdated.Generation--
		require.ErrorContains(t, sendAction("node0", move, nil, 1, 3), "not the leader")
		require.ErrorContains(t, sendAction("node1", move, descriptor, 2, 3), "not the leader")
		require.ErrorContains(t, sendAction("node0", move, outdated, 1, 3), "generation")
		require.ErrorContains(t, sendAction("node0", move, descriptor, 0, 3), "not a follower")
		require.ErrorContains(t, sendAction("node0", move, descriptor, 1, 2), "already a member")
		require.ErrorContains(t, sendAction("node0", wire.PlacementAction_REMOVE_LEARNER, descriptor, 1, 0), "not a learner")
		require.ErrorContains(t, sendAction("node0", wire.PlacementAction_TRANSFER_LEADERSHIP, descriptor, 0, 3), "not a voter")
		require.ErrorContains(t, sendAction("node0", 99, descriptor, 1, 3), "unknown kind")

		// With node 2 down, a voter on the dead node 3 in place of node 1 would leave one live voter.
		cluster.CrashNode(2, 3)
		require.ErrorContains(t, sendAction("node0", move, descriptor, 1, 3), "does not answer")
		assert.Equal(t, []int{0, 1}, cluster.ListReplicaNodes(testGroup))
	})
}
