package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// recoverNodes also returns the problems of the preceding status.
func recoverNodes(t *testing.T, cluster *testcluster.Cluster, discardsRetiredStores bool, lostIndexes ...int) (problems string, err error) {
	time.Sleep(15 * time.Second)
	status, err := monitor.GetStatus(t.Context(), cluster.Admin, cluster.ListAddresses())
	require.NoError(t, err)
	var names []string
	for _, index := range lostIndexes {
		names = append(names, cluster.GetNodeName(index))
	}
	operator, err := lifecycle.NewOperator(t.Context(), cluster.Admin, cluster.ListAddresses(), func(*wire.NodeRecord, string) {})
	require.NoError(t, err)
	plan, err := operator.PlanRecovery(t.Context(), names)
	require.NoError(t, err)
	require.NotEmpty(t, plan.Steps)
	plan.DiscardsRetiredStores = discardsRetiredStores
	return fmt.Sprint(status.Problems), operator.Recover(t.Context(), plan)
}

func TestRecoveryKeepsRetiredStoresThatHoldTheOnlyReplicas(t *testing.T) {
	for name, restartedIndexes := range map[string][]int{"at once": nil, "after a restart has discarded the routes": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startRolledBackCluster(t)
				putValue(t, cluster.NewClient(), "after the rollback")
				nodeIDs := retireRolledBackStores(cluster)
				time.Sleep(5 * time.Second)
				visitIndexes(cluster.StopNode, restartedIndexes...)
				visitIndexes(cluster.RestartNode, restartedIndexes...)

				problems, err := recoverNodes(t, cluster, false, 0, 1, 2)
				assert.Contains(t, problems, lifecycle.RetiredStoreAdvice)
				assert.NotContains(t, problems, "node recover")
				time.Sleep(time.Minute)
				assert.True(t, hasStaleStore(t, cluster, nodeIDs[0]), "the retired store must be kept")
				require.ErrorIs(t, err, lifecycle.ErrRefused)
				reinstateStores(t, cluster, nodeIDs)
				assert.Equal(t, "after the rollback", getValue(t, cluster.NewClient()))
			})
		})
	}
}

func TestRecoveryDiscardsRetiredStoresOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startRolledBackCluster(t)
		nodeIDs := retireRolledBackStores(cluster)
		_, err := recoverNodes(t, cluster, true, 0, 1, 2)
		require.NoError(t, err)
		putValue(t, cluster.NewClient(), "recovered")
		cluster.WaitUntil("the retired store is deleted", func() bool { return !hasStaleStore(t, cluster, nodeIDs[0]) })
	})
}

func TestRetiredMinorityDoesNotBlockTheRecoveryOfLostNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _, oldNodeID := loseWriteOnNodeZero(t, testcluster.Config{})
		cluster.RestartNode(0)
		cluster.WaitUntil("node 0 has a new ID", func() bool { return cluster.GetNode(0).GetID() != oldNodeID })
		require.True(t, hasStaleStore(t, cluster, oldNodeID))

		problems, err := recoverNodes(t, cluster, false, 0, 2)
		require.NoError(t, err)
		assert.Contains(t, problems, "node recover")
		assert.Equal(t, "new", getValue(t, cluster.NewClient()))
		cluster.WaitUntil("the retired store is deleted", func() bool { return !hasStaleStore(t, cluster, oldNodeID) })
	})
}
