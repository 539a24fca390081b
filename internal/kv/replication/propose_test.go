package replication

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/rpc"
)

func TestProposalReturnsResultOfApply(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.writeValue(1, "first")
		previous, err := swapValue(c.waitForLeader(1), 1, "second")
		require.NoError(t, err)
		assert.Equal(t, "first", previous)
		c.requireValue(1, "second")
		c.requireConvergence()
	})
}

func TestFollowerRefusesProposalsAndReads(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		follower := c.findReplica(1, 0)
		_, err := swapValue(follower, 1, "refused")
		assert.ErrorIs(t, err, ErrNotLeader)
		_, err = readValue(follower, 1)
		assert.ErrorIs(t, err, ErrNotLeader)
		assert.Equal(t, getNodeID(0), follower.GetRoute().LeaderNodeId)
	})
}

func TestInvalidProposalsAreRefused(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		_, err := proposeCommand(leader, make([]byte, MaxCommandBytes+1))
		assert.ErrorContains(t, err, "exceeds the limit")
	})
}

func TestConcurrentProposalsShareOneWrite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		const proposalCount = 200
		leader := c.waitForLeader(0)
		resume := freezeReplica(leader)
		counterBefore := leader.host.logWriter.durableCounter.Load().Value
		previousValues := make([]string, proposalCount)
		var proposers sync.WaitGroup
		for i := range proposalCount {
			proposers.Go(func() {
				var err error
				previousValues[i], err = swapValue(leader, 1, fmt.Sprint(i))
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Millisecond)
		resume()
		proposers.Wait()
		assert.Equal(t, counterBefore+1, leader.host.logWriter.durableCounter.Load().Value)
		distinctValues := map[string]bool{}
		for _, value := range previousValues {
			distinctValues[value] = true
		}
		assert.Len(t, distinctValues, proposalCount)
	})
}

func TestProposalsBeyondBudgetWaitWithoutElection(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(0)
		term := leader.GetStatus().Term
		require.True(t, leader.host.proposalBudget.TryAcquire(maxProposalBytes))
		const releaseDelay = 2 * time.Second
		time.AfterFunc(releaseDelay, func() { leader.host.proposalBudget.Release(maxProposalBytes) })
		start := time.Now()
		c.writeValue(1, "delayed")
		assert.GreaterOrEqual(t, time.Since(start), releaseDelay)
		assert.Equal(t, term, leader.GetStatus().Term)
	})
}

func TestLostAppendsAreRepeated(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.dropMessages(func(_, _ string, method rpc.Method) bool { return method.ID == methodLogMessage.ID })
		time.AfterFunc(time.Second, c.healNetwork)
		c.writeValue(1, "repeated")
		c.requireConvergence()
	})
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	runCluster(t, clusterOptions{rangeCount: 3}, func(t *testing.T, c *testCluster) {
		for round := range 5 {
			value := strings.Repeat(fmt.Sprint(round), 10_000)
			key := c.writeMirroredRow(groupsPerRange)
			c.writeValue(1, value)
			for index := range c.nodes {
				c.crashNode(index)
			}
			// Any majority must have the write.
			c.startNode(round % 3)
			c.startNode((round + 1) % 3)
			c.requireValue(1, value)
			c.startNode((round + 2) % 3)
			c.requireConvergence()
			assert.True(t, hasMirroredRow(c.getProcess(0).Host, key))
		}
	})
}

func TestIdleRangesSendAndWriteNothing(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 4, rangeCount: 30}, func(t *testing.T, c *testCluster) {
		for i := range uint64(30) {
			c.writeValue(i*groupsPerRange, "value")
		}
		time.Sleep(2 * time.Second)
		var raftMessageCount, heartbeatCount, probeCount, unrelatedCount atomic.Int64
		c.dropMessages(func(source, destination string, method rpc.Method) bool {
			switch {
			case source == "node3" || destination == "node3":
				unrelatedCount.Add(1)
			case method == methodHeartbeat:
				heartbeatCount.Add(1)
			case method == methodProbeLink:
				probeCount.Add(1)
			default:
				raftMessageCount.Add(1)
			}
			return false
		})
		walBytes := c.getProcess(0).config.Engine.Metrics().WAL.BytesIn
		time.Sleep(time.Minute)
		c.requireValue(0, "value")
		assert.Zero(t, raftMessageCount.Load())
		assert.Zero(t, unrelatedCount.Load())
		assert.InDelta(t, 6*600, heartbeatCount.Load(), 6)
		assert.LessOrEqual(t, probeCount.Load(), int64(6*121))
		assert.Equal(t, walBytes, c.getProcess(0).config.Engine.Metrics().WAL.BytesIn)
	})
}
