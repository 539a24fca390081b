package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleRangesLeaveAFaultyNodeGradually(t *testing.T) {
	const leaderCount = 60
	runCluster(t, clusterOptions{rangeCount: 3 * leaderCount}, func(t *testing.T, c *testCluster) {
		countLeaders := func() (count int) {
			for _, replica := range c.findReplica(0, 0).host.ListReplicas() {
				if replica.IsLeader() {
					count++
				}
			}
			return count
		}
		c.waitUntil("node 0 leads a third of the ranges", func() bool { return countLeaders() == leaderCount })
		c.getProcess(0).clock.wallOffset.Store(int64(time.Hour))
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, countLeaders(), leaderCount-transferBurstCount-idleTransfersPerSecond)
		c.waitUntil("node 0 leads no range", func() bool { return countLeaders() == 0 })
	})
}
