package fs_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var subscriberCount = flag.Int("subscribers", 200, "number of clients in BenchmarkMappedLibraries")

// countingCache stands for a kernel whose refresh takes no time.
type countingCache struct {
	expiryCount atomic.Int64
}

func (*countingCache) Refresh(context.Context, fs.ContentVersion) error { return nil }

func (c *countingCache) Expire() { c.expiryCount.Add(1) }

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMappedLibraries measures idle clients that cache the same 50 files, and a write to one of
// them. The cores are those of the nodes and all clients together. Run it with -benchtime 1x.
func BenchmarkMappedLibraries(b *testing.B) {
	const libraryCount, sampleDuration, writeCount = 50, 6 * time.Second, 10
	ctx, cluster := b.Context(), testcluster.Start(b, testcluster.Config{Logger: slog.New(slog.DiscardHandler)})
	var requestCount atomic.Int64
	cluster.Network.SetMessageFaults(memnet.MessageFaults{Matches: func(_, _ string, method rpc.Method) bool {
		if method == kvclient.MethodExecute || method == kvclient.MethodPollRecalls {
			requestCount.Add(1)
		}
		return false
	}})
	reportLoad := func(phase string) {
		runtime.GC()
		startCount, startTime := requestCount.Load(), getProcessorTime()
		time.Sleep(sampleDuration)
		b.ReportMetric(float64(requestCount.Load()-startCount)/sampleDuration.Seconds(), phase+"-requests/s")
		b.ReportMetric(float64(getProcessorTime()-startTime)/float64(sampleDuration), phase+"-cores")
	}
	openClient := func() *fs.FileSystem {
		client, err := fs.Open(ctx, fs.Config{KV: cluster.NewClient()})
		require.NoError(b, err)
		b.Cleanup(client.Close)
		return client
	}
	openLibrary := func(client *fs.FileSystem, index int) *fs.File {
		file, _, err := client.OpenPath(ctx, superuser, fmt.Sprint(index), syscall.O_RDWR|syscall.O_CREAT, 0o644)
		require.NoError(b, err)
		return file
	}

	writer, idleTime := openClient(), time.Now().Add(idleDuration)
	for index := range libraryCount {
		openLibrary(writer, index)
	}
	clients := make([]*fs.FileSystem, *subscriberCount)
	for index := range clients {
		clients[index] = openClient()
	}
	reportLoad("closed")
	time.Sleep(time.Until(idleTime))
	cache := &countingCache{}
	for _, client := range clients {
		for index := range libraryCount {
			set := client.AddCache(openLibrary(client, index).GetInode(), cache)
			_, err := set.Confirm(ctx, fs.ContentVersion{}, true)
			require.NoError(b, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(sampleDuration)
	b.ReportMetric(float64(cache.expiryCount.Swap(0)), "start-expiries")
	reportLoad("mapped")
	file, startTime := openLibrary(writer, 0), time.Now()
	for range writeCount {
		require.NoError(b, file.Write(ctx, superuser, bytes.NewReader([]byte{1}), 0, 1))
	}
	b.ReportMetric(time.Since(startTime).Seconds()*1000/writeCount, "ms/write")
	time.Sleep(sampleDuration / 2)
	reportLoad("written")
	b.ReportMetric(float64(cache.expiryCount.Load()), "later-expiries")
}
