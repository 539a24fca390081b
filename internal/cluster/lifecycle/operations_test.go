package lifecycle_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// maxCallDuration is below the time of a failover, so a call that meets a stopped leader exceeds it.
const maxCallDuration = 400 * time.Millisecond

type fixture struct {
	*testcluster.Cluster
	t               *testing.T
	restartRequests chan int
}

func runWithCluster(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, restartRequests: make(chan int, 100)}
		f.Cluster = testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, MetadataRangeCount: 8, DataRangeCount: 8, RunsPlacement: true,
			ConfigureNode: func(index int, config *node.Config) { config.OnRestartRequest = func() { f.restartRequests <- index } }})
		f.Network.SetLatency(time.Millisecond, 2*time.Millisecond)
		test(t, f)
	})
}

// prepareOperation returns a function that runs operate on the node index, from any goroutine.
func (f *fixture) prepareOperation(operate func(*lifecycle.Operator, context.Context, *wire.NodeRecord) error, index int) func() error {
	operator, err := lifecycle.NewOperator(f.t.Context(), f.Admin, f.ListAddresses(), func(*wire.NodeRecord, string) {})
	require.NoError(f.t, err)
	subject, err := operator.FindNode(f.GetNodeName(index))
	require.NoError(f.t, err)
	return func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), 50*time.Second)
		defer cancel()
		return operate(operator, ctx, subject)
	}
}

func (f *fixture) drain(index int) error {
	return f.prepareOperation((*lifecycle.Operator).Drain, index)()
}

func (f *fixture) resume(index int) error {
	return f.prepareOperation((*lifecycle.Operator).Resume, index)()
}

func (f *fixture) decommission(index int) error {
	return f.prepareOperation((*lifecycle.Operator).Decommission, index)()
}

func (f *fixture) countReplicas(index int) (replicaCount, leaderCount int) {
	for _, replica := range f.GetStore(index).GetHost().ListReplicas() {
		replicaCount++
		if replica.IsLeader() {
			leaderCount++
		}
	}
	return replicaCount, leaderCount
}

// startWrites fails the test if a write fails or takes longer than maxDuration. The result stops the writes and reads them back.
func (f *fixture) startWrites(maxDuration time.Duration) (stopAndVerify func()) {
	client, key := f.NewClient(), []byte("key")
	ctx, cancel := context.WithCancel(f.t.Context())
	var groups []uint64
	var task sync.WaitGroup
	task.Go(func() {
		for random := rand.New(rand.NewPCG(1, 1)); clock.Sleep(ctx, 10*time.Millisecond); {
			group, startTime := wire.FirstMetadataGroup|random.Uint64()>>2, time.Now()
			_, err := client.CommitIdempotent(context.Background(), kvclient.Put(group, key, &wire.Value{Data: key}))
			if !assert.NoError(f.t, err) || !assert.Less(f.t, time.Since(startTime), maxDuration) {
				return
			}
			groups = append(groups, group)
		}
	})
	f.t.Cleanup(task.Wait)
	return func() {
		cancel()
		task.Wait()
		require.NotEmpty(f.t, groups)
		for _, group := range groups {
			results, err := client.Read(f.t.Context(), kvclient.ReadKey(group, key))
			require.NoError(f.t, err)
			require.Equal(f.t, key, results[0].Value.GetData())
		}
	}
}

func TestRollingRestartDelaysNoCall(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		stopAndVerify := f.startWrites(maxCallDuration)
		for index := range f.CountNodes() {
			restart, result := f.prepareOperation((*lifecycle.Operator).Restart, index), make(chan error)
			go func() { result <- restart() }()
			require.Equal(t, index, <-f.restartRequests)
			f.StopNode(index)
			time.Sleep(3 * time.Second)
			f.RestartNode(index)
			require.NoError(t, <-result)
			assert.Equal(t, wire.NodeMode_SERVING, f.GetNode(index).GetGossipCache().GetOwnMode())
		}
		stopAndVerify()
	})
}

func TestDrainCountsAReturnedNodeThatGossipListsAsUnreachable(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.StopNode(1)
		time.Sleep(detectionDelay)
		f.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(_, _ string, method rpc.Method) bool { return method.Name == "gossip" }})
		f.RestartNode(1)
		time.Sleep(2 * time.Second)
		require.NoError(t, f.drain(2))
	})
}

func TestDrainedNodeKeepsItsReplicasAcrossALongOutage(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		require.NoError(t, f.drain(0))
		expectedCount, leaderCount := f.countReplicas(0)
		require.Zero(t, leaderCount)
		f.StopNode(0)
		time.Sleep(2 * node.DefaultRepairDelay)
		for index := 1; index < 4; index++ {
			f.CrashNode(index)
		}
		for index := range 4 {
			f.RestartNode(index)
		}
		time.Sleep(20 * time.Second)
		replicaCount, leaderCount := f.countReplicas(0)
		assert.Equal(t, expectedCount, replicaCount)
		assert.Zero(t, leaderCount)

		require.NoError(t, f.resume(0))
		f.WaitUntil("the node leads again", func() bool { _, leaderCount := f.countReplicas(0); return leaderCount > 0 })
	})
}

func TestDrainThatWouldCostAMajorityIsRefused(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.drain(0))
		err := f.drain(1)
		require.ErrorIs(t, err, lifecycle.ErrRefused)
		assert.ErrorContains(t, err, "17 ranges would have no majority; first start or resume node0")
		require.NoError(t, f.resume(0))

		// The directory still shows the node as live.
		drain := f.prepareOperation((*lifecycle.Operator).Drain, 1)
		f.IsolateNode(2)
		require.ErrorIs(t, drain(), lifecycle.ErrRefused)
		assert.Equal(t, wire.NodeMode_SERVING, f.GetNode(1).GetGossipCache().GetOwnMode())
		assert.ErrorContains(t, f.drain(2), "does not answer")
	})
}

func TestConcurrentDrainsLeaveAMajority(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		drains := []func() error{f.prepareOperation((*lifecycle.Operator).Drain, 0), f.prepareOperation((*lifecycle.Operator).Drain, 1)}
		errs := make([]error, len(drains))
		var tasks sync.WaitGroup
		for index, drain := range drains {
			tasks.Go(func() { errs[index] = drain() })
		}
		tasks.Wait()
		require.ErrorIs(t, errors.Join(errs...), lifecycle.ErrRefused)
		for index, err := range errs {
			assert.Equal(t, err == nil, f.GetNode(index).GetGossipCache().GetOwnMode() == wire.NodeMode_DRAINED)
		}
	})
}

func TestDecommissionShrinksTheClusterToThreeNodes(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, f *fixture) {
		stopAndVerify := f.startWrites(2 * time.Second)
		for index := range 2 {
			require.NoError(t, f.decommission(index))
			replicaCount, _ := f.countReplicas(index)
			require.Zero(t, replicaCount)
			f.StopNode(index)
		}
		f.CrashNode(2)
		crashTime := time.Now()
		require.NoError(t, f.decommission(2))
		assert.Less(t, time.Since(crashTime), node.DefaultRepairDelay)

		err := f.decommission(3)
		require.ErrorIs(t, err, lifecycle.ErrRefused)
		assert.ErrorContains(t, err, "2 serving nodes would remain")
		f.CrashNode(3)
		stopAndVerify()
	})
}

func TestDecommissionIsRefusedWithoutAMajority(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, f *fixture) {
		voters := f.ListReplicaNodes(wire.FirstDataGroup)
		f.CrashNode(voters[:2]...)
		err := f.decommission(voters[0])
		require.ErrorIs(t, err, lifecycle.ErrRefused)
		assert.ErrorContains(t, err, f.GetNodeName(voters[1]))
	})
}

func TestLostNodeCanBeDecommissionedAfterItsRepair(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.CrashNode(3)
		time.Sleep(time.Minute)
		f.WaitUntil("the node is reported as lost", func() bool { return len(f.GetStatus().LostAddresses) == 1 })
		require.NoError(t, f.decommission(3))
		f.WaitUntil("no node is reported as lost", func() bool { return len(f.GetStatus().LostAddresses) == 0 })
	})
}

func TestResumeCancelsADecommission(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		require.NoError(t, f.decommission(0))
		assert.ErrorContains(t, f.drain(0), "decommissioned")
		require.NoError(t, f.resume(0))
		f.WaitUntil("the node leads again", func() bool { _, leaderCount := f.countReplicas(0); return leaderCount > 0 })
	})
}

func TestFindNodeAcceptsAnIDAndNamesAnUnknownNode(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		operator, err := lifecycle.NewOperator(t.Context(), f.Admin, slices.Concat([]string{"absent"}, f.ListAddresses()), nil)
		require.NoError(t, err)
		found, err := operator.FindNode(node.ID(f.GetNode(1).GetID()).String())
		require.NoError(t, err)
		assert.Equal(t, f.GetNodeName(1), found.Address)
		_, err = operator.FindNode("node")
		assert.ErrorContains(t, err, `no node has the address or ID "node"`)
	})
}

func TestDecommissionDoesNotTrustTheRoutesOfAnIsolatedNode(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		decommission := f.prepareOperation((*lifecycle.Operator).Decommission, 3)
		require.NoError(t, decommission())
		addresses, subject := f.ListAddresses(), f.GetNode(3)
		f.Network.Partition(addresses[:1], addresses[1:])
		subject.GetGossipCache().MergeMode(subject.GetID(), &wire.NodeMode{Value: wire.NodeMode_SERVING, Version: gossip.ComputeModeVersion(0)})
		f.WaitUntil("the node has replicas again", func() bool { replicaCount, _ := f.countReplicas(3); return replicaCount > 0 })
		assert.ErrorContains(t, decommission(), "refused: 2 serving nodes would remain")
	})
}

func TestDecommissionOfADownNodeDoesNotTrustTheRoutesOfAnIsolatedNode(t *testing.T) {
	runWithCluster(t, 7, func(t *testing.T, f *fixture) {
		decommission := f.prepareOperation((*lifecycle.Operator).Decommission, 6)
		require.NoError(t, decommission())
		addresses, subject := f.ListAddresses(), f.GetNode(6)
		isMember := func(nodeID uint64) bool {
			return slices.ContainsFunc(f.GetNode(1).GetGossipCache().ListRoutes(), func(route *wire.Route) bool { return route.Range.FindReplica(nodeID) != nil })
		}
		f.Network.Partition(addresses[:1], addresses[1:])
		subject.GetGossipCache().MergeMode(subject.GetID(), &wire.NodeMode{Value: wire.NodeMode_SERVING, Version: gossip.ComputeModeVersion(0)})
		f.WaitUntil("the node has replaced the isolated one", func() bool { return isMember(subject.GetID()) && !isMember(f.GetNode(0).GetID()) })
		f.CrashNode(6)
		require.NoError(t, decommission())
		assert.False(t, isMember(subject.GetID()), "a range still has a replica on the node")
	})
}

func TestDecommissionDoesNotCountACrashedNodeThatGossipListsAsLive(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.CrashNode(1)
		assert.ErrorContains(t, f.decommission(3), "refused: 2 serving nodes would remain")
	})
}

func TestConcurrentDecommissionsLeaveThreeServingNodes(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		errs := make([]error, 2)
		var tasks sync.WaitGroup
		for index, decommission := range []func() error{
			f.prepareOperation((*lifecycle.Operator).Decommission, 0), f.prepareOperation((*lifecycle.Operator).Decommission, 1),
		} {
			tasks.Go(func() { errs[index] = decommission() })
		}
		tasks.Wait()
		require.ErrorIs(t, errors.Join(errs...), lifecycle.ErrRefused)
		for index, err := range errs {
			assert.Equal(t, err == nil, f.GetNode(index).GetGossipCache().GetOwnMode() == wire.NodeMode_DECOMMISSIONED)
		}
	})
}
