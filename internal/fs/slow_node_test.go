package fs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// writeBurst returns the duration of 32 concurrent writes of 16 KiB.
func writeBurst(t *testing.T, file *fs.File) time.Duration {
	startTime := time.Now()
	runConcurrently(32, func(index int) {
		assert.NoError(t, writeAt(t, file, makeRandomBytes(1, 16<<10), int64(index)<<14))
	})
	return time.Since(startTime)
}

// requireAvoidance requires that for duration only the node slowIndex avoids leadership, or none if that is negative.
func (c *testCluster) requireAvoidance(slowIndex int, duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(100 * time.Millisecond) {
		for index := range c.CountNodes() {
			require.Equal(c.t, index == slowIndex, c.GetStore(index).GetHost().AvoidsLeadership(), "node %d after %v", index, time.Since(startTime))
		}
	}
}

func TestLeaderWithASlowLinkStallsNoWrite(t *testing.T) {
	for name, impairLink := range map[string]func(*memnet.Network, string){
		"bandwidth": func(network *memnet.Network, nodeName string) { network.LimitBandwidth(nodeName, 100_000) },
		"latency": func(network *memnet.Network, nodeName string) {
			network.SetAddedLatency(nodeName, 200*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				file := cluster.openClient().openFile("file")
				slowIndex := cluster.WaitForLeader(file.GetInode())
				nodeName := cluster.GetNodeName(slowIndex)
				repairLink := func() {
					cluster.Network.LimitBandwidth(nodeName, 0)
					cluster.Network.SetAddedLatency(nodeName, 0)
				}
				defer repairLink()
				impairLink(cluster.Network, nodeName)
				for startTime := time.Now(); time.Since(startTime) < 20*time.Second && cluster.WaitForLeader(file.GetInode()) == slowIndex; {
					writeBurst(t, file)
				}
				require.NotEqual(t, slowIndex, cluster.WaitForLeader(file.GetInode()))
				require.Less(t, writeBurst(t, file), 2*time.Second)
				cluster.requireAvoidance(slowIndex, 90*time.Second)
				for _, replica := range cluster.GetStore(slowIndex).GetHost().ListReplicas() {
					require.False(t, replica.IsLeader())
				}
				repairLink()
				time.Sleep(40 * time.Second)
				cluster.requireAvoidance(-1, time.Second)
			})
		})
	}
}

func TestLinkThatBecomesSlowStallsNoWrite(t *testing.T) {
	var stallErr error
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		nodeName := cluster.GetNodeName(cluster.WaitForLeader(file.GetInode()))
		cluster.Network.LimitBandwidth(nodeName, 100_000)
		defer cluster.Network.LimitBandwidth(nodeName, 0)
		if duration := writeBurst(t, file); duration > 2*time.Second {
			stallErr = fmt.Errorf("the first writes took %v, expected at most 2s", duration)
		}
	})
	knownbug.ExpectFailure(t, "T113", func() error { return stallErr })
}

func TestRequestsQueuedOnASlowLinkFollowTheLeadership(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		nodeName := cluster.GetNodeName(cluster.WaitForLeader(file.GetInode()))
		cluster.Network.LimitBandwidth(nodeName, 100_000)
		defer cluster.Network.LimitBandwidth(nodeName, 0)
		// The link needs 15 s for the three bursts.
		runConcurrently(3, func(int) { assert.Less(t, writeBurst(t, file), 7*time.Second) })
	})
}

func TestOverloadOfAllNodesMovesNoLeadership(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
		defer cluster.Network.SetLatency(0, 0)
		for _, latency := range []time.Duration{0, 100 * time.Millisecond, 0, 300 * time.Millisecond, 0, 500 * time.Millisecond, 0} {
			cluster.Network.SetLatency(latency, latency)
			cluster.requireAvoidance(-1, 12*time.Second)
		}
	})
}
