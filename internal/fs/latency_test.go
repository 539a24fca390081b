package fs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
