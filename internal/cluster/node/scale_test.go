package node_test

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTenThousandReplicas runs three whole nodes with real disks, each of which holds every range.
// Run it with -benchtime 1x.
func BenchmarkTenThousandReplicas(b *testing.B) {
	const nodeCount, idleDuration, callerCount = 3, 20 * time.Second, 200
	c := testcluster.Start(b, testcluster.Config{
		MetadataRangeCount: 2000, DataRangeCount: 7999, RunsPlacement: true, RunsMaintenance: true, UsesRealDirectories: true,
	})
	time.Sleep(5 * time.Second)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/nodeCount/1e6, "heap-MB/node")

	var messageCount atomic.Int64
	c.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(string, string, rpc.Method) bool {
		messageCount.Add(1)
		return false
	}})
	startCPUTime := getCPUTime(b)
	time.Sleep(idleDuration)
	b.ReportMetric(100*float64(getCPUTime(b)-startCPUTime)/float64(nodeCount*idleDuration), "idle-cpu-%/node")
	b.ReportMetric(float64(messageCount.Load())/nodeCount/idleDuration.Seconds(), "idle-messages/s/node")
	c.Network.SetMessageFaults(memnet.MessageFaults{})

	// The callers write to a sample of the ranges that node 0 leads, which then stops answering.
	leaders := slices.DeleteFunc(c.GetStore(0).GetHost().ListReplicas(), func(replica *replication.Replica) bool {
		return !replica.IsLeader() || replica.GetDescriptor().FirstGroup < wire.FirstMetadataGroup
	})
	client, stalls := c.NewClient(), make([]time.Duration, callerCount)
	_, err := client.ListRoutes(b.Context())
	require.NoError(b, err)
	ctx, stop := context.WithCancel(b.Context())
	var callers sync.WaitGroup
	for index := range stalls {
		group := leaders[index*len(leaders)/callerCount].GetDescriptor().LastGroup
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				startTime := time.Now()
				_, err := client.Commit(b.Context(), &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{kvclient.Delete(group, []byte("key"))}})
				assert.NoError(b, err)
				stalls[index] = max(stalls[index], time.Since(startTime))
			}
		})
	}
	time.Sleep(time.Second)
	c.IsolateNode(0)
	c.CrashNode(0)
	time.Sleep(4 * time.Second)
	stop()
	callers.Wait()
	b.ReportMetric(float64(len(leaders)), "failed-leaders")
	b.ReportMetric(slices.Max(stalls).Seconds(), "longest-stall-s")

	c.Heal()
	startTime := time.Now()
	c.RestartNode(0)
	c.WaitUntil("every replica knows its leader", func() bool {
		restarted := c.GetStore(0)
		return restarted != nil && !slices.ContainsFunc(restarted.GetHost().ListReplicas(), func(replica *replication.Replica) bool {
			return replica.GetRoute().LeaderNodeId == 0
		})
	})
	b.ReportMetric(time.Since(startTime).Seconds(), "restart-s")
}
