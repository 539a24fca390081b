package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
)

func TestVotersThatAreDrainedTogetherStopTransferringLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		countElections := func() (count int) {
			for index := range c.nodes {
				count += int(c.getProcess(index).wonElectionCount.Load())
			}
			return count
		}
		setDrained := func(isDrained bool) {
			for index := range c.nodes {
				c.getProcess(index).isDrained.Store(isDrained)
			}
			time.Sleep(10 * liveness.HeartbeatInterval)
		}
		// The drain begins at each tick between two heartbeats.
		for range liveness.HeartbeatInterval / liveness.TickInterval {
			previousCount := countElections()
			setDrained(true)
			require.LessOrEqual(t, countElections()-previousCount, 2*len(c.nodes))
			setDrained(false)
			time.Sleep(liveness.TickInterval)
		}
	})
}
