package leaseproxy_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestWriteRecallsProxiedLeaseWithoutWaitingForExpiry(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		reader, _, _ := f.startProxiedReader()
		require.Less(t, f.incrementCounter(f.NewClient()), 100*latency)
		require.EqualValues(t, 1, f.readCounter(reader))
	})
}

func TestOwnWriteRecallsProxiedLease(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		reader, _, _ := f.startProxiedReader()
		require.Less(t, f.incrementCounter(reader.KV), 100*latency)
		time.Sleep(600 * time.Millisecond)
		require.EqualValues(t, 1, f.readCounter(reader))
	})
}

func TestIsolatedClientOfProxyDelaysWriterByOneLease(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		reader, _, _ := f.startProxiedReader()
		f.Network.Isolate(reader.Name)
		require.Less(t, f.incrementCounter(f.NewClient()), time.Second)
		require.False(t, reader.KV.GetLeased(hotGroup, make([]*wire.Value, 1), hotKey))
	})
}

func TestFaultCausesNoStaleReadAndNoLongStall(t *testing.T) {
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 3, 1, func(t *testing.T, f fixture) {
				reader, proxyIndex, leaderIndex := f.startProxiedReader()
				writer := f.NewClient()
				_, err := writer.Get(t.Context(), hotGroup, hotKey)
				require.NoError(t, err)
				injectFault(f, reader, proxyIndex, leaderIndex)
				require.Less(t, f.incrementCounter(writer), maxStall)
				startTime := time.Now()
				require.EqualValues(t, 1, f.readCounter(reader))
				require.Less(t, time.Since(startTime), maxStall)
			})
		})
	}
}

func TestSharedFetchAnswersOnlyEarlierReads(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		const writeCount = 30
		reader, proxyIndex, _ := f.startProxiedReader()
		// A write then fits into the round trip of a fetch.
		f.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MaxDelay: 40 * latency,
			Matches: func(source, _ string, method rpc.Method) bool {
				return source == f.GetNodeName(proxyIndex) && method == kvclient.MethodExecute
			},
		})
		var acknowledgedCount atomic.Int64
		var workers sync.WaitGroup
		for range 8 {
			workers.Go(func() {
				for expected := int64(0); expected < writeCount; expected = acknowledgedCount.Load() {
					assert.GreaterOrEqual(t, f.readCounter(reader), expected)
					time.Sleep(rand.N(20 * latency))
				}
			})
		}
		for writer := f.NewClient(); acknowledgedCount.Load() < writeCount; acknowledgedCount.Add(1) {
			f.incrementCounter(writer)
		}
		workers.Wait()
	})
}

func TestProxyHidesNoRestore(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		restartNodes := func(whileStopped func(index int)) {
			f.CrashNode(0, 1, 2)
			for index := range 3 {
				whileStopped(index)
			}
			for index := range 3 {
				f.RestartNode(index)
			}
			f.WaitUntilUsable()
		}
		var backups [3]*testcluster.Disk
		restartNodes(func(index int) { backups[index] = f.CopyDisk(index) })
		f.incrementCounter(f.NewClient())
		reader, _, _ := f.startProxiedReader()
		restartNodes(func(index int) { f.RestoreDisk(index, backups[index]) })
		time.Sleep(5 * time.Second)
		_, err := reader.KV.ReadCached(t.Context(), kvclient.ReadKey(hotGroup, hotKey))
		require.ErrorIs(t, err, kvclient.ErrStateLost)
	})
}
