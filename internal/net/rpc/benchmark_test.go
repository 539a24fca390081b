package rpc_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func computeChecksum(message *wire.Value, attachment *buffer.Buffer) int64 {
	return int64(wire.UpdateChecksum(wire.ComputeChecksum(message.Data), attachment.Bytes()))
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall runs over mutual TLS on loopback. The server returns the
// checksum of each request, and the CPU time is that of both ends.
func BenchmarkCall(b *testing.B) {
	for _, load := range []struct{ callerCount, attachmentBytes int }{
		{1, 0}, {64, 0}, {1, 16 << 10}, {64, 16 << 10}, {1, 1 << 20}, {8, 1 << 20}, {8, 4 << 20},
	} {
		b.Run(fmt.Sprintf("callers=%d/attachment=%d", load.callerCount, load.attachmentBytes), func(b *testing.B) {
			measureCalls(b, load.callerCount, load.attachmentBytes)
		})
	}
}

func measureCalls(b *testing.B, callerCount, attachmentBytes int) {
	credentials := generateCredentials(b)
	server := startServer(b, rpc.TCPNetwork{}, "127.0.0.1:0", credentials.issueNodeCredential(b))
	client := startClient(b, rpc.TCPNetwork{}, credentials.loadClientTLS(b, certificate.RoleWorker))
	method := methodCustom
	if attachmentBytes > 0 {
		method.Class = rpc.ClassBulk
	}
	rpc.Handle(server.Server, method, func(_ context.Context, request *wire.Value, attachment *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		return &wire.Value{Timestamp: computeChecksum(request, attachment)}, nil, nil
	})
	request, attachment := &wire.Value{Data: allocateRandomBuffer(100).Bytes()}, allocateRandomBuffer(attachmentBytes)
	expected, address := computeChecksum(request, attachment), server.Address()

	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	var callers sync.WaitGroup
	b.SetBytes(int64(attachmentBytes))
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getCPUTime(b)
	for range callerCount {
		callers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(b.N); index = startedCount.Add(1) - 1 {
				var response wire.Value
				start := time.Now()
				if _, err := client.Call(b.Context(), address, method, request, &response, attachment); err != nil || response.Timestamp != expected {
					b.Errorf("checksum %d, expected %d: error %v", response.Timestamp, expected, err)
					return
				}
				latencies[index] = time.Since(start)
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2]), "p50-ns")
	b.ReportMetric(float64(latencies[b.N*99/100]), "p99-ns")
}
