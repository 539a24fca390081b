package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
)

// delegateLease returns the end of a new delegation by leader.
func delegateLease(t *testing.T, leader *Replica) time.Time {
	duration := leader.DelegateLease()
	require.Greater(t, duration, liveness.GrantDuration-2*liveness.HeartbeatInterval-liveness.TickInterval)
	require.LessOrEqual(t, duration, liveness.GrantDuration)
	return time.Now().Add(duration)
}

func TestOnlyLeaderWithLeaseDelegates(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		assert.Zero(t, c.findReplica(1, 0).DelegateLease())
		c.crashNode(2)
		time.Sleep(2 * time.Second)
		expiry := delegateLease(t, leader)
		c.crashNode(1)
		time.Sleep(time.Until(expiry))
		assert.Zero(t, leader.DelegateLease())
	})
}

func TestReconfigurationWaitsForDelegation(t *testing.T) {
	ctx := context.Background()
	operations := map[string]func(*Replica) error{
		"transfer":   func(leader *Replica) error { return leader.TransferLeadership(ctx, getNodeID(1)) },
		"split":      func(leader *Replica) error { return leader.Split(ctx, splitGroup) },
		"membership": func(leader *Replica) error { return leader.RemoveReplica(ctx, 0, getNodeID(2)) },
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				leader := c.waitForLeader(0)
				expiry := delegateLease(t, leader)
				result := make(chan error)
				go func() { result <- operation(leader) }()
				time.Sleep(100 * time.Millisecond)
				assert.Zero(t, leader.DelegateLease())
				c.writeValue(1, "not delayed")
				time.Sleep(time.Until(expiry) - time.Millisecond)
				assert.True(t, hasLease(leader))
				assert.Zero(t, leader.GetDescriptor().Generation)
				require.NoError(t, <-result)
				assert.WithinRange(t, time.Now(), expiry, expiry.Add(20*time.Millisecond))
				delegateLease(t, c.waitForLeader(0))
			})
		})
	}
}

func TestDelegationOutlastsLeader(t *testing.T) {
	faults := map[string]func(*testCluster, *Replica){
		"step down": func(_ *testCluster, leader *Replica) {
			leader.mutex.Lock()
			defer leader.mutex.Unlock()
			leader.stepDown()
		},
		"restart": func(c *testCluster, _ *Replica) { c.crashNode(0); c.startNode(0) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				time.Sleep(time.Second)
				leader := c.waitForLeader(0)
				expiry := delegateLease(t, leader)
				injectFault(c, leader)
				c.waitUntil("the range has a leader", func() bool {
					// The followers probe their leader, as they do when a snapshot overlaps them.
					for index := 1; index < 3; index++ {
						c.findReplica(index, 0).mailbox.post(func(inbox *inbox) { inbox.blocksSnapshot = true })
					}
					return c.findLeader(0) != nil
				})
				assert.WithinRange(t, time.Now(), expiry, expiry.Add(time.Second))
			})
		})
	}
}

func TestTransferToFailedNodeDelaysNoWrite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		time.Sleep(time.Second)
		c.isolateNode(1)
		time.Sleep(liveness.Duration / 2)
		expiry := delegateLease(t, leader)
		require.NoError(t, leader.beginTransfer(getNodeID(1)))
		time.Sleep(time.Until(expiry) + time.Millisecond)
		c.writeValue(1, "not delayed")
		assert.Less(t, time.Since(expiry), 20*time.Millisecond)
	})
}
