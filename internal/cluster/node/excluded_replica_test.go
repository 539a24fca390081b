package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The later nodes may hold no newer write counter, so that only their route reaches the rolled-back nodes.
func TestGossipedRouteAloneFreesNoReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		putValue(t, cluster.NewClient(), "after the rollback")
		later := cluster.GetStore(0).GetHost().FindReplica(testGroup).GetDescriptor().CloneVT()
		later.Generation += 10
		for _, replica := range later.Replicas {
			replica.NodeId, replica.ReplicaId = cluster.GetNode(cluster.AddNode()).GetID(), later.NextReplicaId
			later.NextReplicaId++
		}
		cluster.GetNode(3).GetGossipCache().InsertRoute(&wire.Route{Range: later})
		time.Sleep(time.Minute)
		for index := range 3 {
			require.Equal(t, later.Generation, cluster.GetNode(index).GetGossipCache().FindRoute(testGroup).Range.Generation)
			assert.NotNil(t, cluster.GetStore(index).GetHost().FindReplica(testGroup))
		}
	})
}

func TestNodeWhosePeersHaveAllLeftFreesItsExcludedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{})
		nodeID := cluster.GetNode(0).GetID()
		cluster.TransferLeadership(testGroup, 1)
		visitIndexes(func(index int) { cluster.BlockLink(0, index); cluster.BlockLink(index, 0) }, 1, 2)
		for range 3 {
			index := cluster.AddNode()
			cluster.BlockLink(0, index)
			cluster.BlockLink(index, 0)
		}
		visitIndexes(func(index int) { cluster.MoveReplica(testGroup, index, index+3) }, 0, 1, 2)
		cluster.StopNode(0)
		cluster.Heal()
		cluster.RestartNode(0)
		require.NotNil(t, cluster.GetNode(0).GetStore().GetHost().FindReplica(testGroup))
		cluster.WaitUntil("the replica is freed", func() bool { return cluster.GetNode(0).GetStore().GetHost().FindReplica(testGroup) == nil })
		assert.Equal(t, nodeID, cluster.GetNode(0).GetID())
	})
}
