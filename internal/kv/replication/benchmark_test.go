package replication

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

// benchmarkCluster is three nodes in one process, with loopback TCP, TLS and real disks.
type benchmarkCluster struct {
	b          *testing.B
	directory  string
	credential *certificate.Credential
	rangeCount int
	hosts      [3]*Host
	addresses  sync.Map
}

func startBenchmarkCluster(b *testing.B, rangeCount int) *benchmarkCluster {
	c := &benchmarkCluster{b: b, directory: b.TempDir(), rangeCount: rangeCount}
	c.credential = certificatetest.IssueCredential(b, certificatetest.GenerateAuthority(b), certificate.RoleNode)
	for index := range c.hosts {
		c.startNode(index)
		b.Cleanup(func() { c.stopNode(index) })
	}
	c.waitForLeaders()
	return c
}

func (c *benchmarkCluster) startNode(index int) {
	server, err := rpc.NewServer(rpc.ServerConfig{Network: rpc.TCPNetwork{}, Address: "127.0.0.1:0", Credential: c.credential})
	require.NoError(c.b, err)
	c.hosts[index] = startProcess(c.b, engine.Config{FS: vfs.Default, Directory: filepath.Join(c.directory, fmt.Sprint(index))}, Config{
		NodeID: getNodeID(index),
		Client: rpc.NewClient(rpc.ClientConfig{Network: rpc.TCPNetwork{}, TLS: c.credential.NewClientTLS(nil)}),
		Server: server,
		Clock:  clock.NewSystem(),
		Logger: slog.New(slog.DiscardHandler),
		ResolveAddress: func(nodeID uint64) (string, bool) {
			value, _ := c.addresses.Load(nodeID)
			address, isKnown := value.(string)
			return address, isKnown
		},
	}, buildDescriptors(c.rangeCount))
	c.addresses.Store(getNodeID(index), server.Address())
}

func (c *benchmarkCluster) stopNode(index int) {
	c.addresses.Delete(getNodeID(index))
	stopServing(c.hosts[index])
	closeStores(c.b, c.hosts[index])
}

// waitForLeaders returns the leader of each range, once all have a lease.
func (c *benchmarkCluster) waitForLeaders() []*Replica {
	var leaders []*Replica
	require.Eventually(c.b, func() bool {
		for len(leaders) < c.rangeCount {
			group := uint64(len(leaders)) * groupsPerRange
			index := slices.IndexFunc(c.hosts[:], func(host *Host) bool { return hasLease(host.FindReplica(group)) })
			if index < 0 {
				return false
			}
			leaders = append(leaders, c.hosts[index].FindReplica(group))
		}
		return true
	}, time.Minute, 5*time.Millisecond)
	return leaders
}

func sumTerms(leaders []*Replica) (sum uint64) {
	for _, leader := range leaders {
		sum += leader.GetRoute().Term
	}
	return sum
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ rangeCount, proposerCount, valueBytes int }{
		{1, 1, 100}, {1, 1, 16 << 10}, {1, 256, 100}, {96, 256, 100}, {96, 1024, 16 << 10},
	} {
		b.Run(fmt.Sprintf("ranges=%d/proposers=%d/bytes=%d", load.rangeCount, load.proposerCount, load.valueBytes), func(b *testing.B) {
			c := startBenchmarkCluster(b, load.rangeCount)
			leaders := c.waitForLeaders()
			value, latencies := strings.Repeat("v", load.valueBytes), make([]time.Duration, b.N)
			var proposers sync.WaitGroup
			var startedCount atomic.Int64
			startTerms, startCPUTime := sumTerms(leaders), measureCPUTime(b)
			b.ResetTimer()
			for proposerIndex := range load.proposerCount {
				leader := leaders[proposerIndex%len(leaders)]
				proposers.Go(func() {
					for i := startedCount.Add(1) - 1; i < int64(b.N); i = startedCount.Add(1) - 1 {
						start := time.Now()
						_, err := leader.Propose(b.Context(), encodeCommand(codeSwap, leader.GetDescriptor().FirstGroup, []byte(value)), false)
						latencies[i] = time.Since(start)
						assert.NoError(b, err)
					}
				})
			}
			proposers.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64((measureCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(sumTerms(c.waitForLeaders())-startTerms), "elections")
		})
	}
}

// BenchmarkEngineSync is the disk's share of one proposal: three engines sync at once.
func BenchmarkEngineSync(b *testing.B) {
	c := startBenchmarkCluster(b, 1)
	var writers sync.WaitGroup
	b.ResetTimer()
	for _, host := range c.hosts {
		writers.Go(func() {
			for range b.N {
				assert.NoError(b, host.config.Engine.Sync())
			}
		})
	}
	writers.Wait()
}

func BenchmarkLeaseRead(b *testing.B) {
	leader := startBenchmarkCluster(b, 1).waitForLeaders()[0]
	for b.Loop() {
		if err := leader.Read(b.Context(), func(*wire.RangeDescriptor) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkManyRanges measures nodes with 10,000 replicas each. Run it with -benchtime 1x.
func BenchmarkManyRanges(b *testing.B) {
	const rangeCount, idleDuration = 10_000, 3 * time.Second
	start := time.Now()
	c := startBenchmarkCluster(b, rangeCount)
	b.ReportMetric(time.Since(start).Seconds(), "bootstrap-s")

	time.Sleep(idleDuration)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(3*rangeCount), "heap-B/replica")
	startCPUTime := measureCPUTime(b)
	time.Sleep(idleDuration)
	b.ReportMetric(100*float64(measureCPUTime(b)-startCPUTime)/float64(3*idleDuration), "idle-cpu-%/node")

	startTerms := sumTerms(c.waitForLeaders())
	start = time.Now()
	c.stopNode(0)
	leaders := c.waitForLeaders()
	b.ReportMetric(time.Since(start).Seconds(), "failover-s")
	b.ReportMetric(float64(sumTerms(leaders)-startTerms), "elections")

	start = time.Now()
	c.startNode(0)
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	hasNoLeader := func(replica *Replica) bool { return replica.GetRoute().LeaderNodeId == 0 }
	require.Eventually(b, func() bool { return !slices.ContainsFunc(c.hosts[0].ListReplicas(), hasNoLeader) }, time.Minute, 20*time.Millisecond)
	b.ReportMetric(time.Since(start).Seconds(), "rejoin-s")
}
