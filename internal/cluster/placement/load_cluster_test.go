package placement_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// findGroupsWithOneLeader returns groups of two metadata ranges. The cluster must have more of those than nodes.
func findGroupsWithOneLeader(cluster *testcluster.Cluster) (groups []uint64) {
	ranges := slices.DeleteFunc(cluster.GetStatus().Ranges, func(r monitor.RangeStatus) bool { return r.Space != "metadata" })
	groupsByLeader := map[int][]uint64{}
	for index := 0; len(groups) < 2; index++ {
		group := uint64(ranges[index].FirstGroup) + 100
		leaderIndex := cluster.WaitForLeader(group)
		groupsByLeader[leaderIndex] = append(groupsByLeader[leaderIndex], group)
		groups = groupsByLeader[leaderIndex]
	}
	return groups
}

func TestBusyRangesOfOneLeaderAreSeparatedWithoutAFailedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{MetadataRangeCount: 6, RunsPlacement: true})
		client := cluster.StartClient().KV
		time.Sleep(10 * time.Second)
		groups := findGroupsWithOneLeader(cluster)
		for startTime := time.Now(); cluster.WaitForLeader(groups[0]) == cluster.WaitForLeader(groups[1]); time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(startTime), time.Minute)
			for index := range 650 {
				_, err := client.Get(t.Context(), groups[index%2], []byte("key"))
				require.NoError(t, err)
			}
		}
	})
}
