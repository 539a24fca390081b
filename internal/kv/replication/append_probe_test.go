package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbedFollowerOnASlowLinkReceivesEntriesOnce(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const valueBytes = 500_000
		c.writeValue(1, "first")
		c.requireConvergence()
		leader, endpoint := c.findReplica(0, 1), c.getProcess(0).endpoint
		c.crashNode(2)
		c.network.LimitBandwidth("node1", 100_000)
		// A new term or a dropped append has the same effect.
		leader.mutex.Lock()
		leader.raft.ReportUnreachable(c.findReplica(1, 1).replicaID)
		leader.mutex.Unlock()

		startBytes := endpoint.GetSentBytes()
		_, err := leader.Propose(t.Context(), encodeCommand(codeSwap, 1, []byte(strings.Repeat("v", valueBytes))), false)
		require.NoError(t, err)
		time.Sleep(30 * time.Second) // The link transmits any queued copy.
		assert.Less(t, endpoint.GetSentBytes()-startBytes, int64(valueBytes*3/2))
	})
}
