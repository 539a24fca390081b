package leaseproxy_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// refreshDuration is long against a commit, so a writer that does not wait returns before the refresh.
const refreshDuration = 30 * latency

// sizeCache is an fs.Cache of one open file.
type sizeCache struct {
	file              *fs.File
	set               *fs.CacheSet
	size, expiryCount atomic.Int64
	// refreshSlot is held during a refresh.
	refreshSlot chan struct{}
}

func (c *sizeCache) Refresh(_ context.Context, version fs.ContentVersion) error {
	c.refreshSlot <- struct{}{}
	time.Sleep(refreshDuration)
	c.size.Store(version.Length)
	<-c.refreshSlot
	return nil
}

func (c *sizeCache) Expire() { c.expiryCount.Add(1) }

func (f fixture) openFile(fileSystem *fs.FileSystem, name string) *fs.File {
	file, _, err := fileSystem.OpenPath(f.t.Context(), superuser, name, syscall.O_RDWR|syscall.O_CREAT, 0o644)
	require.NoError(f.t, err)
	return file
}

func (f fixture) addCache(fileSystem *fs.FileSystem, name string) *sizeCache {
	cache := &sizeCache{file: f.openFile(fileSystem, name), refreshSlot: make(chan struct{}, 1)}
	cache.set = fileSystem.AddCache(cache.file.GetInode(), cache)
	f.t.Cleanup(func() { cache.set.RemoveCache(cache) })
	_, err := cache.set.Confirm(f.t.Context(), fs.ContentVersion{}, true)
	require.NoError(f.t, err)
	return cache
}

// appendByte requires each cache to show the byte or to have expired. It returns the duration of the append.
func (f fixture) appendByte(file *fs.File, caches ...*sizeCache) time.Duration {
	startTime := time.Now()
	offset, err := file.Append(f.t.Context(), superuser, bytes.NewReader([]byte{1}), 1)
	require.NoError(f.t, err)
	for _, cache := range caches {
		require.True(f.t, cache.set.HasExpired() || cache.size.Load() > offset, "a cache has size %d after an append at %d", cache.size.Load(), offset)
	}
	return time.Since(startTime)
}

// proxiedCache is a cache whose grantor is a node that does not lead the range of its file.
type proxiedCache struct {
	*sizeCache
	client                  *testcluster.Client
	proxyIndex, leaderIndex int
	// writer is the file on another client.
	writer *fs.File
}

func (f fixture) addProxiedCache() proxiedCache {
	cache := proxiedCache{client: f.StartClient(), writer: f.openFile(f.openFileSystem(f.StartClient()), "file")}
	cache.sizeCache = f.addCache(f.openFileSystem(cache.client), "file")
	time.Sleep(3 * time.Second)
	cache.proxyIndex = f.findProxy(cache.client)
	cache.leaderIndex = f.separateLeader(cache.file.GetInode(), cache.proxyIndex)
	time.Sleep(3 * time.Second)
	require.Zero(f.t, cache.expiryCount.Load())
	return cache
}

func TestWriterWaitsForProxiedSubscriber(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		cache := f.addProxiedCache()
		for range 5 {
			require.Less(t, f.appendByte(cache.writer, cache.sizeCache), 3*refreshDuration)
		}
	})
}

func TestProxiedSubscriptionOutlastsFault(t *testing.T) {
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 3, 1, func(t *testing.T, f fixture) {
				cache := f.addProxiedCache()
				injectFault(f, cache.client, cache.proxyIndex, cache.leaderIndex)
				require.Less(t, f.appendByte(cache.writer, cache.sizeCache), maxStall)
				time.Sleep(3 * time.Second)
				require.Zero(t, cache.expiryCount.Load())
			})
		})
	}
}

func TestWriterWaitsForTheExpiryMarginOfProxiedSubscriber(t *testing.T) {
	for _, isolatesProxy := range []bool{false, true} {
		t.Run(fmt.Sprint("isolatesProxy=", isolatesProxy), func(t *testing.T) {
			runFixture(t, 3, 1, func(t *testing.T, f fixture) {
				cache := f.addProxiedCache()
				cache.set.RequestExpiryMargin(wire.MaxProxiedExpiryMargin)
				time.Sleep(2 * time.Second)
				if f.Network.Isolate(cache.client.Name); isolatesProxy {
					f.IsolateNode(cache.proxyIndex)
				}
				require.Less(t, f.appendByte(cache.writer, cache.sizeCache), maxStall)
				require.Greater(t, clock.Now().Sub(cache.set.GetExpiry()), wire.MaxProxiedExpiryMargin+100*time.Millisecond)
			})
		})
	}
}

func TestWriterDoesNotWaitForItsOwnProxiedSubscription(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		cache := f.addProxiedCache()
		cache.refreshSlot <- struct{}{}
		defer func() { <-cache.refreshSlot }()
		require.Less(t, f.appendByte(cache.file), 200*latency)
	})
}

func TestWriterWaitsForSubscriberThatLeavesItsProxy(t *testing.T) {
	runFixture(t, 3, 1, func(_ *testing.T, f fixture) {
		cache := f.addProxiedCache()
		cache.refreshSlot <- struct{}{}
		time.AfterFunc(10*latency, func() { cache.set.RequestExpiryMargin(time.Second) })
		time.AfterFunc(500*latency, func() { <-cache.refreshSlot })
		defer time.Sleep(time.Second)
		f.appendByte(cache.writer, cache.sizeCache)
	})
}

func TestRegistrationOfFailedProxyIsRemovedAfterFailover(t *testing.T) {
	runFixture(t, 3, 1, func(t *testing.T, f fixture) {
		cache := f.addProxiedCache()
		cache.set.RemoveCache(cache.sizeCache)
		f.CrashNode(0, 1, 2)
		for index := range 3 {
			f.RestartNode(index)
		}
		f.WaitUntil("the file has no registration", func() bool {
			for index := range 3 {
				require.NoError(t, f.GetStore(index).ScanMarks(t.Context(), func(*wire.Row) bool { return true }))
			}
			results, err := cache.client.KV.Read(t.Context(), kvclient.ScanKeys(cache.file.GetInode(), wire.SubscriberPrefix(), wire.GetPrefixEnd(wire.SubscriberPrefix()), 0))
			return err == nil && len(results[0].Rows) == 0
		})
	})
}

// Without proxies, the leader serves 2.7 reads per second and client.
func TestRenewalsOfSubscriptionsSpreadOverNodes(t *testing.T) {
	runFixture(t, *nodeCount, *hotHolderCount, func(t *testing.T, f fixture) {
		writer := f.openFileSystem(f.StartClient())
		for index := range *openFileCount {
			f.openFile(writer, fmt.Sprint(index))
		}
		caches := make([]*sizeCache, *clientCount**openFileCount)
		var workers sync.WaitGroup
		for clientCaches := range slices.Chunk(caches, *openFileCount) {
			client := f.StartClient()
			workers.Go(func() {
				time.Sleep(rand.N(time.Second))
				fileSystem := f.openFileSystem(client)
				for index := range clientCaches {
					clientCaches[index] = f.addCache(fileSystem, fmt.Sprint(index))
				}
			})
		}
		workers.Wait()
		time.Sleep(*warmUp)
		rate := f.measureBusiestNode()
		file := f.openFile(writer, "0")
		duration := f.appendByte(file, slices.DeleteFunc(slices.Clone(caches), func(cache *sizeCache) bool { return cache.file.GetInode() != file.GetInode() })...)
		t.Logf("an append took %v", duration)
		require.Less(t, duration, time.Second)
		require.False(t, slices.ContainsFunc(caches, func(cache *sizeCache) bool { return cache.expiryCount.Load() > 0 }))
		require.Less(t, rate, 2.2)
	})
}
