package lifecycle_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/cluster/placement"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// startDecommission returns once the node index has the mode.
func (f *fixture) startDecommission(index int) <-chan error {
	decommission, result := f.prepareOperation((*lifecycle.Operator).Decommission, index), make(chan error, 1)
	go func() { result <- decommission() }()
	f.WaitUntil("the node is being decommissioned", func() bool { return f.GetNode(index).GetGossipCache().GetOwnMode() == wire.NodeMode_DECOMMISSIONED })
	return result
}

// restartWithDestroyedManifest makes the stopped node index give up its store.
func (f *fixture) restartWithDestroyedManifest(index int) {
	for _, path := range f.ListStoreFiles(index, "engine/MANIFEST-*") {
		f.EditFile(index, path, func(content []byte) []byte { return slices.Repeat([]byte{0xff}, len(content)) })
	}
	f.RestartNode(index)
}

func TestLaterDecommissionOfTheFormerIDIsNotInheritedAtARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// No placement runs, so the retired store stays.
		f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Config{})}
		formerID := f.GetNode(2).GetID()
		f.CrashNode(2)
		f.restartWithDestroyedManifest(2)
		time.Sleep(time.Minute)
		require.NotEqual(t, formerID, f.GetNode(2).GetID())
		f.GetNode(0).GetGossipCache().MergeMode(formerID, &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED, Version: gossip.ComputeModeVersion(0)})
		time.Sleep(5 * time.Second)
		f.CrashNode(2)
		f.RestartNode(2)
		time.Sleep(5 * time.Second)
		assert.Equal(t, wire.NodeMode_SERVING, f.GetNode(2).GetGossipCache().GetOwnMode())
	})
}

func TestCanceledDecommissionInARetiredStoreIsNotInherited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Config{})}
		formerID := f.GetNode(2).GetID()
		setMode := func(value wire.NodeMode_Value) {
			f.GetNode(0).GetGossipCache().MergeMode(formerID, &wire.NodeMode{Value: value, Version: gossip.ComputeModeVersion(0)})
			time.Sleep(5 * time.Second)
		}
		setMode(wire.NodeMode_DECOMMISSIONED)
		f.CrashNode(2)
		setMode(wire.NodeMode_SERVING)
		f.restartWithDestroyedManifest(2)
		time.Sleep(time.Minute)
		require.NotEqual(t, formerID, f.GetNode(2).GetID())
		assert.Equal(t, wire.NodeMode_SERVING, f.GetNode(2).GetGossipCache().GetOwnMode())
	})
}

func TestNodeThatGivesUpItsStoreStaysDecommissioned(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, f *fixture) {
		formerID, result := f.GetNode(4).GetID(), f.startDecommission(4)
		time.Sleep(100 * time.Millisecond)
		f.CrashNode(4)
		f.restartWithDestroyedManifest(4)
		require.NoError(t, <-result)
		time.Sleep(30 * time.Second)
		require.NotEqual(t, formerID, f.GetNode(4).GetID())
		assert.Equal(t, wire.NodeMode_DECOMMISSIONED, f.GetNode(4).GetGossipCache().GetOwnMode())
		replicaCount, _ := f.countReplicas(4)
		assert.Zero(t, replicaCount)
	})
}

func TestDecommissionReportsANewDiskAtTheAddress(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, f *fixture) {
		result := f.startDecommission(4)
		time.Sleep(100 * time.Millisecond)
		f.CrashNode(4)
		f.WipeDisk(4)
		f.RestartNode(4)
		assert.ErrorContains(t, <-result, "now serves at its address")
	})
}

func TestReplacedDiskDoesNotCountTowardTheErasureCode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		domains := []string{"a", "a", "a", "b", "b", "c", "c"}
		f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Config{NodeCount: len(domains), CodedRangeCount: 2, RunsPlacement: true,
			ConfigureNode: func(index int, config *node.Config) { config.FailureDomain = domains[index] }})}
		f.CrashNode(5)
		f.WipeDisk(5)
		f.RestartNode(5)
		time.Sleep(time.Minute)
		require.NoError(t, f.decommission(6))
		f.WaitUntil("no range has a code that needs two nodes in each domain", func() bool {
			return !slices.ContainsFunc(f.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.DataFragmentCount > 0 && !r.IsSealed })
		})
	})
}

func TestMoveDoesNotMakeADrainedNodeAVoter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Config{})}
		target := f.AddNode()
		time.Sleep(5 * time.Second)
		leader, leaderIndex := f.FindLeader(wire.FirstDataGroup)
		targetID := f.GetNode(target).GetID()
		action := &wire.PlacementAction{
			Kind: wire.PlacementAction_MOVE_REPLICA, Range: leader.GetDescriptor(), SourceNodeId: f.GetNode((leaderIndex + 1) % 3).GetID(), TargetNodeId: targetID,
		}
		// The move was planned before the drain.
		require.NoError(t, f.drain(target))
		_, err := placement.SendAction(t.Context(), f.Admin, f.GetNodeName(leaderIndex), action)
		require.ErrorContains(t, err, "no longer serves")
		require.Equal(t, wire.ReplicaDescriptor_LEARNER, leader.GetDescriptor().FindReplica(targetID).GetRole())

		// No placement runs, so the learner stays, and a drain cannot know that its move has ended.
		assert.ErrorContains(t, f.drain(target), "waiting for the copies of 1 range")
	})
}

func TestRecoveryIgnoresTheFormerIDOfAReplacedDisk(t *testing.T) {
	runWithConfig(t, testcluster.Config{RunsPlacement: true}, func(t *testing.T, f *fixture) {
		f.putKey(f.NewClient(), testGroup, "kept")
		f.StopNode(0)
		f.WipeDisk(0)
		f.RestartNode(0)
		time.Sleep(detectionDelay)
		f.waitUntilReplicated()
		time.Sleep(detectionDelay)
		f.CrashNode(1, 2)
		require.NotEmpty(t, f.recoverInSteps(1, 2))
		f.assertKey(f.NewClient(), testGroup, "kept")
	})
}
