package kvserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestScanFindsEachMarkOnceAfterScansThatFoundNone(t *testing.T) {
	const nodeCount = 3
	runCluster(t, testcluster.Config{NodeCount: nodeCount}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		listMarkedGroups := func() (groups []uint64) {
			for index := range nodeCount {
				require.NoError(t, cluster.GetStore(index).ScanMarks(t.Context(), func(row *wire.Row) bool {
					if row.Group >= wire.FirstMetadataGroup {
						groups = append(groups, row.Group)
					}
					return true
				}))
			}
			return groups
		}
		client := cluster.NewClient()
		require.Empty(t, listMarkedGroups())
		requireCommit(t, client, newAddition(0, 1).WithMark(), newAddition(1, 1).WithMark())
		for range 2 {
			require.ElementsMatch(t, []uint64{getGroup(0), getGroup(1)}, listMarkedGroups())
		}

		cluster.SplitRange(getGroup(1))
		cluster.WaitForLeader(getGroup(1))
		require.ElementsMatch(t, []uint64{getGroup(0), getGroup(1)}, listMarkedGroups(), "the right half has applied no command")
		requireCommit(t, client, kvclient.Delete(getGroup(0), testKey))
		require.Equal(t, []uint64{getGroup(1)}, listMarkedGroups())
	})
}
