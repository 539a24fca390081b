package recordlog_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/config"
	"github.com/nereidfs/nereid/internal/cluster/connection"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/logclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/clusterdriver"
)

// checkpointBytes is the data between two truncations of a log.
const checkpointBytes = 4 << 20

var (
	binaryPath = flag.String("recordlog.binary", "", "path of the nereid command (default: build it)")
	nodeCount  = flag.Int("recordlog.nodes", 3, "number of nodes")
)

// BenchmarkAppend measures holders that each wait for every record, on node processes with
// TLS and real disks. It truncates their logs without checkpoints, so only the logs cost time.
func BenchmarkAppend(b *testing.B) {
	client := startCluster(b)
	// The first pass creates the segments of the write-ahead logs, which a running node reuses.
	_, err := appendRecords(b, client, 8, 128<<10, 3000)
	require.NoError(b, err)
	for _, writerCount := range []int{1, 8, 64} {
		for _, length := range []int{4 << 10, 16 << 10, 128 << 10} {
			b.Run(fmt.Sprintf("writers=%d/KiB=%d", writerCount, length>>10), func(b *testing.B) {
				b.SetBytes(int64(length))
				b.ReportAllocs()
				latencies, err := appendRecords(b, client, writerCount, length, b.N)
				require.NoError(b, err)
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}

func startCluster(b *testing.B) *kvclient.Client {
	cluster := clusterdriver.Cluster{BinaryPath: *binaryPath, Directory: b.TempDir()}
	var err error
	if cluster.BinaryPath == "" {
		cluster.BinaryPath, err = clusterdriver.BuildBinary(b.TempDir())
		require.NoError(b, err)
	}
	require.NoError(b, cluster.Start(*nodeCount, 0, "--debug"))
	b.Cleanup(func() { require.NoError(b, cluster.Stop()) })
	clientConfig, err := config.Load(cluster.GetPath("client.toml"))
	require.NoError(b, err)
	opened, err := connection.Open(b.Context(), clientConfig, connection.Options{Network: rpc.TCPNetwork{}, Logger: slog.Default(), OmitsSession: true})
	require.NoError(b, err)
	b.Cleanup(opened.Close)
	require.Eventually(b, func() bool {
		_, err := appendRecords(b, opened.KV, 8, 1, 8)
		return err == nil
	}, time.Minute, 100*time.Millisecond, "the nodes accept records")
	return opened.KV
}

// appendRecords returns the sorted latencies of recordCount records.
func appendRecords(b *testing.B, client *kvclient.Client, writerCount, length, recordCount int) ([]time.Duration, error) {
	latencies := make([]time.Duration, recordCount)
	logClient := logclient.New(client)
	var startedCount atomic.Int64
	writers, ctx := errgroup.WithContext(b.Context())
	for range writerCount {
		writers.Go(func() error {
			id, err := client.NewRequestID(ctx)
			if err != nil {
				return err
			}
			log, err := logClient.OpenLog(ctx, wire.FirstMetadataGroup, id)
			if err != nil {
				return err
			}
			writer, data := logClient.NewWriter(log), make([]byte, length)
			defer writer.Close()
			rand.Read(data)
			for sequence := uint64(1); ; sequence++ {
				index, startTime := int(startedCount.Add(1))-1, time.Now()
				if index >= recordCount {
					return logClient.CloseLog(ctx, log)
				}
				writer.Append(&wire.LogRecord{Sequence: sequence, Timestamp: startTime.UnixNano(), Data: data, Checksum: wire.ComputeChecksum(data)})
				if err := writer.Wait(ctx, sequence); err != nil {
					return err
				}
				if latencies[index] = time.Since(startTime); sequence*uint64(length)%checkpointBytes == 0 {
					writer.Truncate(sequence)
				}
			}
		})
	}
	err := writers.Wait()
	slices.Sort(latencies)
	return latencies, err
}
