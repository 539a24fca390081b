// Command comparison measures three RPC transports over mutual TLS on loopback.
// Both ends run in this process. The server places every request in a
// buffer.Buffer and answers with its checksum, which the caller verifies.
package main

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/certificate"
)

// callFunc sends request and returns the checksum that the server computed.
type callFunc func(request []byte) uint32

type transport struct {
	name  string
	serve func(listener net.Listener, config *tls.Config)
	dial  func(address string, config *tls.Config) callFunc
	// isMultiplexed is false if each concurrent caller needs its own connection.
	isMultiplexed bool
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	checkError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

const measurementDuration = time.Second

func measureCalls(calls []callFunc, callerCount, requestBytes int) (latencies []time.Duration, cpuSeconds float64) {
	request := make([]byte, requestBytes)
	rand.Read(request)
	expected := computeChecksum(request)
	for _, call := range calls {
		call(request)
	}
	results := make([][]time.Duration, callerCount)
	startCPUSeconds, deadline := getCPUSeconds(), time.Now().Add(measurementDuration)
	var callers sync.WaitGroup
	for index := range callerCount {
		callers.Go(func() {
			for start := time.Now(); start.Before(deadline); start = time.Now() {
				if calls[index%len(calls)](request) != expected {
					panic("checksum mismatch")
				}
				results[index] = append(results[index], time.Since(start))
			}
		})
	}
	callers.Wait()
	cpuSeconds = getCPUSeconds() - startCPUSeconds
	return slices.Sorted(slices.Values(slices.Concat(results...))), cpuSeconds
}

func main() {
	directory := requireValue(os.MkdirTemp("", "comparison"))
	defer os.RemoveAll(directory)
	checkError(certificate.GenerateCluster(directory))
	serverTLS := requireValue(certificate.LoadServerTLS(directory))
	clientTLS := requireValue(certificate.LoadClientTLS(directory, certificate.RoleWorker))
	for range 3 {
		for _, candidate := range []transport{{"grpc", serveGRPC, dialGRPC, true}, {"drpc", serveDRPC, dialDRPC, false}, {"framing", serveFraming, dialFraming, true}} {
			listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
			go candidate.serve(listener, serverTLS)
			dialAll := func(connectionCount, callerCount int) (calls []callFunc) {
				if !candidate.isMultiplexed {
					connectionCount = callerCount
				}
				for range connectionCount {
					calls = append(calls, candidate.dial(listener.Addr().String(), clientTLS))
				}
				return calls
			}
			latencies, _ := measureCalls(dialAll(1, 1), 1, 100)
			fmt.Printf("| %s | %d / %d ", candidate.name, latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds())
			latencies, cpuSeconds := measureCalls(dialAll(1, 64), 64, 100)
			fmt.Printf("| %dk, %.1f ", len(latencies)/1000, cpuSeconds*1e6/float64(len(latencies)))
			for _, requestBytes := range []int{1 << 20, 4 << 20} {
				latencies, cpuSeconds = measureCalls(dialAll(4, 8), 8, requestBytes)
				gigabytes := float64(len(latencies)*requestBytes) / 1e9
				fmt.Printf("| %.2f, %.2f ", gigabytes/measurementDuration.Seconds(), cpuSeconds/gigabytes)
			}
			fmt.Println("|")
		}
	}
}
