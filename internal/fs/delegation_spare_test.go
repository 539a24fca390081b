package fs_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
)

func TestDelayOfAllNodesAddsNoThirdCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		stream := cluster.openClient().startStream("/file")
		var appendCount atomic.Int64
		var isDelayed atomic.Bool
		cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MinDelay: 60 * time.Millisecond, MaxDelay: 61 * time.Millisecond,
			Matches: func(_, _ string, method rpc.Method) bool {
				if method != logclient.MethodAppendLogs {
					return false
				}
				appendCount.Add(1)
				return isDelayed.Load()
			},
		})
		// One write in 16 is delayed, which leaves the average latency low.
		const writeCount = 96
		writeRecords := func() {
			for index := range writeCount / 2 {
				isDelayed.Store(index%16 == 0)
				stream.extendTwiceAtOnce(192 << 10)
			}
		}
		writeRecords()
		appendCount.Store(0)
		writeRecords()
		assert.LessOrEqual(t, appendCount.Load(), int64(2*writeCount+3), "two calls for each write, and a keepalive for each node")
	})
}
