package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func (f *fixture) countLostNodes() (lostCount int) {
	for _, clusterNode := range f.GetStatus().Nodes {
		if clusterNode.Liveness == gossip.Lost.String() {
			lostCount++
		}
	}
	return lostCount
}

func TestRecoveryAcceptsReplacedNodesAsSoonAsTheStatusCallsThemLost(t *testing.T) {
	runWithConfig(t, testcluster.Config{}, func(t *testing.T, f *fixture) {
		formerID := f.GetNode(1).GetID()
		f.CrashNode(1, 2)
		for _, index := range []int{1, 2} {
			f.WipeDisk(index)
			f.RestartNode(index)
		}
		for f.GetStore(1) == nil || f.GetStore(2) == nil {
			time.Sleep(time.Millisecond)
		}
		// Without latency, no simulated time passes, so gossip cannot catch up with the commands.
		f.Network.SetLatency(0, 0)
		require.Equal(t, 2, f.countLostNodes())
		plan, err := f.planRecovery(1, 2)
		require.NoError(t, err)
		require.Len(t, plan.LostNodes, 2)
		clusterNode, _ := f.GetNode(0).GetGossipCache().FindNode(formerID)
		require.Equal(t, gossip.Live, clusterNode.Liveness, "the survivor's gossip has yet to learn of the replacement")
		require.NoError(t, plan.Execute(t.Context()))
	})
}

func TestStartingNodeDoesNotReportLongFailedPeersAsAnswering(t *testing.T) {
	runWithConfig(t, testcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		f.CrashNode(3, 4)
		time.Sleep(detectionDelay)
		f.CrashNode(2)
		f.RestartNode(2)
		f.WaitUntil("node 2 has received gossip", func() bool {
			clusterNode, _ := f.GetNode(2).GetGossipCache().FindNode(f.GetNode(0).GetID())
			return clusterNode.Liveness == gossip.Live
		})
		_, err := f.planRecovery(3, 4)
		require.NoError(t, err)
	})
}
