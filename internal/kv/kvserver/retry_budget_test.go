package kvserver_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestRetriesOfAnUnavailableRangeDoNotGrowWithItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, outageDuration, maxRequestsPerSecond = 100, 10 * time.Second, 6
		cluster := testcluster.Start(t, testcluster.Config{})
		client := cluster.StartClient()
		_, err := client.KV.Get(t.Context(), wire.FirstDataGroup, []byte("key"))
		assert.NoError(t, err)
		cluster.CrashNode(0, 1)
		time.Sleep(time.Second)
		var calls sync.WaitGroup
		for index := range uint64(callCount) {
			calls.Go(func() {
				_, err := client.KV.Get(t.Context(), wire.FirstDataGroup+index, []byte("key"))
				assert.NoError(t, err)
			})
		}
		time.Sleep(3 * time.Second)

		var requestCount atomic.Int64
		cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(source, _ string, _ rpc.Method) bool {
			if source == client.Name {
				requestCount.Add(1)
			}
			return false
		}})
		time.Sleep(outageDuration)
		assert.LessOrEqual(t, float64(requestCount.Load()), maxRequestsPerSecond*outageDuration.Seconds())
		assert.True(t, client.KV.HasBlockedCall())
		cluster.RestartNode(0)
		calls.Wait()
	})
}
