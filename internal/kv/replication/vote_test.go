package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// It could otherwise crash, win the same term again, and replace entries without a change of their term.
func TestCandidateDoesNotLeadBeforeItsTermIsDurable(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(0, "before")
		c.requireConvergence()
		resume := c.stallDisk(1)
		candidate := c.findReplica(1, 0)
		candidate.mutex.Lock()
		candidate.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(candidate.raftStatus.Lead), Term: new(candidate.raftStatus.GetTerm())})
		candidate.mutex.Unlock()
		term := c.findReplica(2, 0).GetStatus().Term
		candidate.scheduleRound()
		time.Sleep(100 * time.Millisecond)
		require.Greater(t, candidate.GetStatus().Term, term)
		assert.False(t, candidate.IsLeader())
		assert.Equal(t, term, c.findReplica(2, 0).GetStatus().Term, "a vote was requested")
		resume()
		c.waitUntil("the candidate leads", candidate.IsLeader)
		c.writeValue(0, "after")
		c.requireConvergence()
	})
}
