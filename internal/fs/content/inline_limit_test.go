package content_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs/content"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestWritesBeyondTheInlineLimitOfARangeAreStagedOnce(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const writeCount, length = 48, content.MaxInlineLength
		expected := append(f.writeRandom(0, length), make([]byte, writeCount*length)...)
		require.Zero(t, f.store.GetStagedBytes().Replicated)

		// All writes reach the leader before the first has committed.
		leaderIndex := f.cluster.WaitForLeader(f.inode)
		for _, followerIndex := range []int{(leaderIndex + 1) % 3, (leaderIndex + 2) % 3} {
			f.cluster.Network.SetAddedLatency(f.cluster.GetNodeName(followerIndex), 10*time.Millisecond)
		}
		f.cluster.Network.SetMessageFaults(memnet.MessageFaults{DuplicateProbability: 0.5, MaxDelay: 50 * time.Millisecond, Matches: func(_, _ string, method rpc.Method) bool {
			return method == kvclient.MethodExecute
		}})
		var writes sync.WaitGroup
		for range writeCount {
			data := f.generateBytes(length)
			writes.Go(func() {
				request := makeRequest(data, 0)
				request.IsAppend = true
				if result, err := f.store.NewWriter(f.inode).Write(f.ctx, request); assert.NoError(t, err) {
					copy(expected[result.Header.GetField(wire.ExtentFieldLength)-length:], data)
				}
			})
		}
		writes.Wait()
		assert.GreaterOrEqual(t, f.store.GetStagedBytes().Replicated, int64(writeCount*length-2*mebibyte))
		f.startMaintenance(f.scanMarks)
		f.waitUntilIdle()
		f.requireContent(expected)
	})
}
