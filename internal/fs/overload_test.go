package fs_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// The delay of each message stands for the time for which its receiver waits for a processor.
func TestOverloadedClusterServesWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file := client.openFile("file")
		cluster.Network.SetLatency(time.Second, 0)
		defer cluster.Network.SetLatency(0, 0)
		// The first write also waits for reconnections and an election.
		require.NoError(t, writeAt(t, file, []byte{1}, 0))
		require.NoError(t, writeAt(t, file, []byte{1}, 0))
		// These commit in several ranges.
		for index := range 4 {
			client.makeDirectory(strconv.Itoa(index))
		}
	})
}

// addSlowCache subscribes while a renewal takes 1.2 s, which exceeds a grant without an extension.
func addSlowCache(cluster *testCluster, reader *testClient) *testCache {
	cluster.Network.SetLatency(300*time.Millisecond, 0)
	cluster.t.Cleanup(func() { cluster.Network.SetLatency(0, 0) })
	time.Sleep(15 * time.Second)
	cache := reader.addCache("file", true)
	time.Sleep(10 * time.Second)
	return cache
}

func TestSlowSubscriberKeepsItsCache(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cache := addSlowCache(cluster, cluster.openClient())
		expiryCount := cache.countExpiries()
		for range 5 {
			appendAndCheck(t, file, cache)
		}
		require.Equal(t, expiryCount, cache.countExpiries())
	})
}

func TestNextLeadersWaitForAnExtendedSubscription(t *testing.T) {
	for _, changes := range []string{"", "transfer", "split", "failover", "failover transfer", "failover split"} {
		t.Run(changes, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				file, reader := cluster.openClient().openFile("file"), cluster.openClient()
				cache, inode := addSlowCache(cluster, reader), file.GetInode()
				require.False(t, cache.set.HasExpired())
				cluster.Network.Isolate(reader.process.Name)
				cluster.Network.SetLatency(0, 0)
				for change := range strings.FieldsSeq(changes) {
					switch leaderIndex := cluster.WaitForLeader(inode); change {
					case "transfer":
						cluster.TransferLeadership(inode, (leaderIndex+1)%cluster.CountNodes())
					case "split":
						cluster.SplitRange(inode)
					case "failover":
						cluster.CrashNode(leaderIndex)
						cluster.RestartNode(leaderIndex)
					}
				}
				time.Sleep(cache.set.GetExpiry().Sub(clock.Now()) - 500*time.Millisecond)
				appendAndCheck(t, file, cache)
			})
		})
	}
}

func TestExtensionEndsWithTheOverload(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache := addSlowCache(cluster, reader)
		cluster.Network.SetLatency(0, 0)
		expiryCount := cache.countExpiries()
		time.Sleep(15 * time.Second)
		require.Equal(t, expiryCount, cache.countExpiries())
		cluster.Network.Isolate(reader.process.Name)
		cluster.CrashNode(cluster.WaitForLeader(file.GetInode()))
		require.Less(t, appendAndCheck(t, file, cache), 4*time.Second, "the extension of 4 s remains")
	})
}

// raiseLatency raises the latency of addSlowCache to maxDelay, in steps that cause no election.
func raiseLatency(cluster *testCluster, maxDelay time.Duration) {
	for delay := 400 * time.Millisecond; delay <= maxDelay; delay += 100 * time.Millisecond {
		cluster.Network.SetLatency(delay, 0)
		time.Sleep(5 * time.Second)
	}
	time.Sleep(20 * time.Second)
}

// A heartbeat takes longer than it protects the registration, so only the keepalives protect it.
func TestSubscriberWithOnlyLateHeartbeatsBlocksNoWriter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cache := addSlowCache(cluster, cluster.openClient())
		raiseLatency(cluster, 1100*time.Millisecond)
		appendAndCheck(t, file, cache)
	})
}

// openReadOnlyClient returns a client whose extension is at most wire.MaxSubscriptionExtension.
func (c *testCluster) openReadOnlyClient() *testClient {
	process := c.StartClient()
	kv := kvclient.New(kvclient.Config{RPC: process.RPC, SeedAddresses: c.ListAddresses(), UsesLeases: true, OwnerID: 1 << 63, Logger: c.GetLogger()})
	c.t.Cleanup(kv.Close)
	fileSystem, err := fs.Open(c.t.Context(), fs.Config{KV: kv, Logger: c.GetLogger()})
	require.NoError(c.t, err)
	c.t.Cleanup(fileSystem.Close)
	return &testClient{FileSystem: fileSystem, t: c.t, process: process}
}

func (c *testClient) openFileForReading(path string) *fs.File {
	file, _, err := c.OpenPath(c.t.Context(), superuser, path, syscall.O_RDONLY, 0)
	require.NoError(c.t, err)
	return file
}

func TestSubscriberKeepsItsCacheWhileRenewalsTakeSeconds(t *testing.T) {
	for _, delay := range []time.Duration{1400 * time.Millisecond, 2 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				file := cluster.openClient().openFile("file")
				cache := addSlowCache(cluster, cluster.openClient())
				raiseLatency(cluster, delay)
				time.Sleep(30 * time.Second)
				_, err := cache.set.Confirm(t.Context(), fs.ContentVersion{}, true)
				require.NoError(t, err)
				expiryCount := cache.countExpiries()
				time.Sleep(30 * time.Second)
				require.Equal(t, expiryCount, cache.countExpiries())
				appendAndCheck(t, file, cache)
			})
		})
	}
}

func TestReaderStoresNoLongExtension(t *testing.T) {
	isPermitted := func(operation *wire.Operation) bool {
		return fs.IsReaderOperation(operation, func(uint64) bool { return true })
	}
	register := func(extension time.Duration) *wire.Operation {
		return kvclient.Put(schema.RootInode, schema.SubscriberKey(1), &wire.Value{Fields: []int64{wire.SubscriberFieldExtension: int64(extension)}})
	}
	assert.True(t, isPermitted(register(wire.MaxSubscriptionExtension)))
	assert.False(t, isPermitted(register(wire.MaxSubscriptionExtension+1)))
	assert.False(t, isPermitted(kvclient.Update(schema.RootInode, schema.SubscriberKey(1), kvclient.AddToField(wire.SubscriberFieldExtension, 1))))
}

func TestLongSubscriptionOutlastsItsSessionAndItsLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache, inode := addSlowCache(cluster, reader), file.GetInode()
		raiseLatency(cluster, 2*time.Second)
		time.Sleep(30 * time.Second)
		cluster.WaitUntil("a grant has just arrived", func() bool { return cache.set.GetExpiry().Sub(clock.Now()) > 10*time.Second })
		key, _ := cache.set.GetRegistrationKey()
		cluster.Network.Isolate(reader.process.Name)
		cluster.Network.SetLatency(0, 0)
		time.Sleep(5 * time.Second)
		require.NoError(t, fs.NewSessionTable(cluster.kv).RemoveEndedSession(t.Context(), schema.ParseTrailingID(key)))
		require.NotContains(t, cluster.listKeys(inode), string(schema.PinKey(schema.ParseTrailingID(key))))
		leaderIndex := cluster.WaitForLeader(inode)
		cluster.CrashNode(leaderIndex)
		cluster.RestartNode(leaderIndex)
		require.False(t, cache.set.HasExpired())
		appendAndCheck(t, file, cache)
		time.Sleep(wire.MaxLongSubscriptionExtension)
		require.NotContains(t, cluster.listKeys(inode), string(key))
	})
}

// Even a keepalive takes longer than it protects the registration.
func TestSubscriberWithOnlyLateGrantsBlocksNoWriter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cache := addSlowCache(cluster, cluster.openReadOnlyClient())
		raiseLatency(cluster, 2200*time.Millisecond)
		require.True(t, cache.set.HasExpired())
		appendAndCheck(t, file, cache)
	})
}

func TestWaitForAGrantFailsIfEachEndsBeforeItArrives(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.openClient().openFile("file")
		cache := addSlowCache(cluster, cluster.openReadOnlyClient())
		raiseLatency(cluster, 2200*time.Millisecond)
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(10*kvclient.DefaultTimeout, cancel).Stop()
		_, err := cache.set.Confirm(ctx, fs.ContentVersion{}, true)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestReadOnlySubscriberGetsAGrantWhileRenewalsTakeSeconds(t *testing.T) {
	var grantErr error
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.openClient().openFile("file")
		cache := addSlowCache(cluster, cluster.openReadOnlyClient())
		raiseLatency(cluster, 2*time.Second)
		_, grantErr = cache.set.Confirm(t.Context(), fs.ContentVersion{}, true)
	})
	knownbug.ExpectFailure(t, "K34", func() error { return grantErr })
}

func TestNewSubscriptionOutlastsAnOverload(t *testing.T) {
	var expiryErr error
	runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
		cache := cluster.openClient().addCache("file", true)
		cluster.Network.SetLatency(200*time.Millisecond, 0)
		defer cluster.Network.SetLatency(0, 0)
		time.Sleep(5 * time.Second)
		if count := cache.countExpiries(); count > 0 {
			expiryErr = fmt.Errorf("the subscription has expired %d times, expected 0", count)
		}
	})
	knownbug.ExpectFailure(t, "K34", func() error { return expiryErr })
}

func TestRequestsInAnAdvancingQueueDoNotTimeOut(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		process := cluster.openClient().process
		cluster.Network.LimitBandwidth(process.Name, 32<<10)
		defer cluster.Network.LimitBandwidth(process.Name, 0)
		startTime := time.Now()
		runConcurrently(32, func(index int) {
			put := kvclient.Put(wire.FirstDataGroup, []byte{byte(index)}, &wire.Value{Data: make([]byte, 32<<10)})
			_, err := process.KV.Commit(t.Context(), &wire.Transaction{AnchorGroup: put.Group, Operations: []*wire.Operation{put}})
			assert.NoError(t, err)
		})
		require.Greater(t, time.Since(startTime), kvclient.DefaultTimeout)
	})
}

func TestTruncationWaitsForACheckpointBehindOtherTransfers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		stream, large := client.openFile("stream"), client.openFile("large")
		for index := range int64(30) {
			require.NoError(t, writeAt(t, stream, makeRandomBytes(1, 128<<10), index<<17))
		}
		cluster.Network.LimitBandwidth(client.process.Name, 100<<10)
		startTime := time.Now()
		write := startCall(func() error { return writeAt(t, large, makeRandomBytes(2, 24<<20), 0) })
		time.Sleep(500 * time.Millisecond)
		_, err := client.SetAttributes(t.Context(), superuser, stream.GetInode(), fs.AttributeChanges{Size: new(int64)})
		assert.NoError(t, err)
		assert.Greater(t, time.Since(startTime), client.GetCallTimeout())
		cluster.Network.LimitBandwidth(client.process.Name, 0)
		require.NoError(t, <-write)
	})
}
