package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// An epoch names only the numbers that the latest start has skipped, so gossip does not reveal this rollback.
func TestRoutesOfSuccessorsDeleteNoReplicaOfFoundersThatRestartedAfterTheirRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, nodeIDs := startRolledBackFounders(t)
		visitIndexes(cluster.StopNode, 0, 1, 2)
		visitIndexes(cluster.RestartNode, 0, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)

		visitIndexes(cluster.StopNode, 4, 5)
		reinstateStores(t, cluster, nodeIDs)
		assert.Equal(t, "after the rollback", getValue(t, cluster.NewClient()))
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
