package replication

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestSequentialWritesSendOneAppendEach(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const writeCount = 20
		c.writeValue(1, "first")
		c.requireConvergence()
		// The answer to a heartbeat that overlaps a write causes an empty append, so the range must first become idle.
		time.Sleep(time.Second)
		var appendCount atomic.Int32
		c.dropMessages(func(_, destination string, method rpc.Method) bool {
			if destination == "node1" && method.ID == methodLogMessage.ID {
				appendCount.Add(1)
			}
			return false
		})
		for range writeCount {
			c.writeValue(1, "next")
		}
		synctest.Wait()
		assert.EqualValues(t, writeCount, appendCount.Load())
	})
}

func TestWithheldCommitIndexArrivesWithTick(t *testing.T) {
	for name, hasDeadFollower := range map[string]bool{"all followers live": false, "one follower dead": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				c.writeMirroredRow(1)
				if hasDeadFollower {
					c.crashNode(2)
					time.Sleep(2 * probeInterval)
				}
				c.writeValue(1, "last")
				duration := c.waitUntil("the follower has applied the write", func() bool {
					value, err := readRegister(c.findReplica(1, 1).host.config.Engine, 1)
					require.NoError(t, err)
					return value == "last"
				})
				assert.Less(t, duration, probeInterval/2)
			})
		})
	}
}

func TestCommitOfUrgentCommandIsAnnouncedAtOnce(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		c.writeMirroredRow(1)
		leader := c.waitForLeader(1)
		duration := c.waitUntil("the followers have applied the command", func() bool { return c.isRangeConverged(leader) })
		assert.Less(t, duration, leaderTickInterval/4)
	})
}
