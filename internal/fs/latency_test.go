package fs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestSessionOutlastsAQueueOfTheClientsOwnRequests(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		cluster.Network.LimitBandwidth(client.process.Name, 32<<10)
		runConcurrently(32, func(index int) {
			_, err := client.process.KV.CommitIdempotent(t.Context(), kvclient.Put(wire.FirstDataGroup, []byte{byte(index)}, &wire.Value{Data: make([]byte, 32<<10)}))
			assert.NoError(t, err)
		})
		cluster.Network.LimitBandwidth(client.process.Name, 0)
		require.NoError(t, writeAt(t, file, []byte("data"), 0))
	})
}

func TestSessionOfASlowClientLastsUntilItsDeath(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const latency = 2 * time.Second
		client := cluster.openClient()
		file := client.openFile("file")
		require.NoError(t, file.SetLock(t.Context(), exclusiveFlock(1), false))
		for added := latency / 10; added <= latency; added += latency / 10 {
			cluster.Network.SetAddedLatency(client.process.Name, added)
			time.Sleep(5 * time.Second)
		}
		time.Sleep(2 * sessionExpiryBound)
		require.NoError(t, writeAt(t, file, []byte("data"), 0))

		client.process.Crash()
		crashTime := time.Now()
		require.NoError(t, cluster.openClient().openFile("file").SetLock(t.Context(), exclusiveFlock(1), true))
		require.Less(t, time.Since(crashTime), sessionExpiryBound)
	})
}

func TestCloseEndsTheSessionOfASlowClient(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		cluster.delayCalls(client, 4*time.Second, kvclient.MethodExecute)
		client.Close()
		require.Empty(t, cluster.listHeartbeats())
	})
}

// The rise of the latency causes reconnections and an election, which take longer than kvclient.DefaultTimeout.
func TestWriteOutlastsASuddenRiseOfTheLatency(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cluster.Network.SetLatency(2*time.Second, 0)
		defer cluster.Network.SetLatency(0, 0)
		require.NoError(t, writeAt(t, file, []byte("data"), 0))
	})
}

func TestCallTimeoutGrowsOnlyWhileASlowMajorityAnswers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		cluster.Network.SetLatency(200*time.Millisecond, 0)
		defer cluster.Network.SetLatency(0, 0)
		// measureCall repeats a read within one call, until that call times out.
		measureCall := func() time.Duration {
			ctx, cancel := clock.WithCallTimeout(t.Context(), client.GetCallTimeout())
			defer cancel()
			startTime := time.Now()
			for err := error(nil); err == nil && time.Since(startTime) < 2*time.Minute; {
				_, err = client.process.KV.Get(ctx, file.GetInode(), schema.StatKey())
			}
			return time.Since(startTime)
		}
		duration := measureCall()
		assert.Greater(t, duration, client.GetCallTimeout()+5*time.Second)
		assert.Less(t, duration, 2*time.Minute, "the extension must be bounded")

		leaderIndex := cluster.WaitForLeader(file.GetInode())
		cluster.CrashNode((leaderIndex+1)%3, (leaderIndex+2)%3)
		assert.LessOrEqual(t, measureCall(), client.GetCallTimeout())
	})
}
