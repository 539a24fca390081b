package fs_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func runWithNodes(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{NodeCount: nodeCount, RunsMaintenance: true})
		cluster.Network.SetLatency(100*time.Microsecond, 200*time.Microsecond)
		test(t, &testCluster{Cluster: cluster, t: t, kv: cluster.NewClient()})
	})
}

// makeDirectoriesInTwoRanges returns the paths of two directories. The first has the lower inode number.
func (c *testCluster) makeDirectoriesInTwoRanges(client *testClient) (paths [2]string) {
	for index := 0; paths[0] == "" || paths[1] == ""; index++ {
		path := fmt.Sprint("/", index)
		inode := client.makeDirectory(path)
		paths[min(c.GetNode(0).GetGossipCache().FindRoute(inode).Range.FirstGroup-wire.FirstMetadataGroup, 1)] = path
	}
	return paths
}

// requireLockRelease crashes victim, which has a lock on the file of waiter.
func requireLockRelease(t *testing.T, victim *testClient, waiter *fs.File, beforeWait func()) {
	victim.process.Crash()
	ctx, cancel := context.WithTimeout(t.Context(), sessionExpiryBound)
	defer cancel()
	beforeWait()
	require.NoError(t, waiter.SetLock(ctx, exclusiveFlock(1), true))
}

// pinFiles opens fileCount files in directory, and waits for their pins.
func (c *testCluster) pinFiles(client *testClient, directory string, fileCount int) {
	initialCount := c.countSessionKeys()
	runConcurrently(fileCount, func(index int) { client.openFile(fmt.Sprint(directory, "/", index)) })
	c.WaitUntil("the files are pinned", func() bool { return c.countSessionKeys() >= initialCount+fileCount })
}

func TestLocksOfDeadClientEndBeforeItsOtherPins(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, cluster *testCluster) {
		victim := cluster.openClient()
		victim.makeDirectory("/files")
		cluster.pinFiles(victim, "/files", 1000)
		require.NoError(t, victim.openFile("/files/locked").SetLock(t.Context(), exclusiveFlock(1), false))
		waiter := cluster.openClient().openFile("/files/locked")
		requireLockRelease(t, victim, waiter, func() { cluster.Network.SetLatency(10*time.Millisecond, 0) })
		assert.Greater(t, cluster.countSessionKeys(), 500)
	})
}

func TestLocksOfDeadClientEndDespiteUnavailableRange(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, cluster *testCluster) {
		victim := cluster.openClient()
		directories := cluster.makeDirectoriesInTwoRanges(victim)
		cluster.pinFiles(victim, directories[0], 40)
		require.NoError(t, victim.openFile(directories[1]+"/locked").SetLock(t.Context(), exclusiveFlock(1), false))
		waiter := cluster.openClient().openFile(directories[1] + "/locked")
		cluster.CrashMajorityOf(victim.statPath(directories[0]).Inode)
		time.Sleep(3 * time.Second)
		requireLockRelease(t, victim, waiter, func() {})
	})
}

func TestDistantSessionGroupCountsAsAvailableAfterItsOutage(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, cluster *testCluster) {
		group := schema.FirstSessionGroup + schema.SessionGroupCount/2
		cluster.SplitRange(group)
		cluster.openClient()
		crashedIndexes := cluster.CrashMajorityOf(group)
		time.Sleep(5 * time.Second)
		getSafeEpoch := func() int64 {
			return cluster.getValue(schema.EpochGroup, schema.EpochKey()).GetField(schema.EpochFieldSafe)
		}
		safeEpoch := getSafeEpoch()
		cluster.Network.SetLatency(110*time.Millisecond, 0)
		defer cluster.Network.SetLatency(0, 0)
		for _, index := range crashedIndexes {
			cluster.RestartNode(index)
		}
		cluster.WaitUntil("reclamation continues", func() bool { return getSafeEpoch() > safeEpoch })
	})
}

func TestUnavailableSessionGroupAffectsOnlyItsSessions(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, cluster *testCluster) {
		unavailableGroup := schema.FirstSessionGroup + schema.SessionGroupCount/2
		cluster.SplitRange(unavailableGroup)
		// The victim and the waiter have sessions in the lower groups, and the bystander in the upper ones.
		var clients [2][]*testClient
		for len(clients[0]) < 2 || len(clients[1]) < 1 {
			client := cluster.openClient()
			side := min(schema.GetSessionGroup(client.GetSessionID())/unavailableGroup, 1)
			clients[side] = append(clients[side], client)
		}
		victim, waiter, bystander := clients[0][0], clients[0][1].openFile("locked"), clients[1][0].openFile("kept")
		require.NoError(t, victim.openFile("locked").SetLock(t.Context(), exclusiveFlock(1), false))
		require.NoError(t, bystander.SetLock(t.Context(), exclusiveFlock(1), false))
		crashedIndexes := cluster.CrashMajorityOf(unavailableGroup)
		time.Sleep(5 * time.Second)
		requireLockRelease(t, victim, waiter, func() {})
		for _, index := range crashedIndexes {
			cluster.RestartNode(index)
		}
		time.Sleep(observationTime)
		require.NoError(t, writeAt(t, bystander, []byte("data"), 0), "the outage must not end the bystander's session")
	})
}

func TestOutageAbortsNoTransaction(t *testing.T) {
	for _, duration := range []time.Duration{18 * time.Second, 100 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runWithNodes(t, 3, func(t *testing.T, cluster *testCluster) {
				client, data := cluster.openClient(), makeRandomBytes(1, 5<<20)
				transaction, err := client.openFile("file").Begin(t.Context(), superuser)
				require.NoError(t, err)
				require.NoError(t, transaction.WriteAt(t.Context(), data, 0))
				time.Sleep(45 * time.Second)
				for index := range cluster.CountNodes() {
					cluster.IsolateNode(index)
				}
				time.Sleep(duration)
				// The maintenance of the nodes precedes the client's next heartbeat.
				cluster.Heal()
				cluster.Network.Isolate(client.process.Name)
				time.Sleep(7 * time.Second)
				cluster.Heal()
				time.Sleep(observationTime)
				require.NoError(t, transaction.Commit(t.Context()))
				require.Len(t, client.readFile("file"), len(data))
			})
		})
	}
}

// blockedCache is a testCache whose Refresh waits for a read.
type blockedCache struct {
	*testCache
	isBlocked atomic.Bool
}

func (c *blockedCache) IsBlocked() bool { return c.isBlocked.Load() }

func (c *blockedCache) Refresh(ctx context.Context, version fs.ContentVersion) error {
	for c.isBlocked.Load() {
		time.Sleep(refreshDuration)
	}
	return c.testCache.Refresh(ctx, version)
}

func TestBlockedCacheExpiresInsteadOfDelayingWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader, cache := cluster.openClient().openFile("file"), cluster.openClient(), &blockedCache{testCache: &testCache{}}
		cache.set = reader.AddCache(reader.openFile("file").GetInode(), cache)
		defer cache.set.RemoveCache(cache)
		require.NoError(t, getError(cache.set.Confirm(t.Context(), fs.ContentVersion{}, true)))
		time.Sleep(3 * time.Second)
		cache.isBlocked.Store(true)
		defer cache.isBlocked.Store(false)
		for range 3 {
			previousCount := cache.countExpiries()
			require.Less(t, appendAndCheck(t, file, cache.testCache), wire.SubscriptionDuration)
			require.Greater(t, cache.countExpiries(), previousCount)
		}
		cache.isBlocked.Store(false)
		time.Sleep(time.Second)
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		assert.False(t, cache.isExpired)
		assert.EqualValues(t, 3, cache.version.Length)
	})
}

func TestConcurrentConfirmationsTimeOutTogether(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, cluster *testCluster) {
		reader, cache := cluster.openClient(), &testCache{}
		inode := reader.openFile("file").GetInode()
		cache.set = reader.AddCache(inode, cache)
		defer cache.set.RemoveCache(cache)
		cluster.CrashMajorityOf(inode)
		time.Sleep(2 * wire.SubscriptionDuration)
		startTime := time.Now()
		runConcurrently(8, func(int) { assert.Error(t, getError(cache.set.Confirm(t.Context(), fs.ContentVersion{}, true))) })
		require.LessOrEqual(t, time.Since(startTime), cluster.kv.GetTimeout(), "virtual time")
	})
}

// addBlockedCache returns a subscribed cache of the file, which is blocked until the end of the test.
func (c *testClient) addBlockedCache(path string) *blockedCache {
	cache := &blockedCache{testCache: &testCache{}}
	cache.set = c.AddCache(c.openFile(path).GetInode(), cache)
	require.NoError(c.t, getError(cache.set.Confirm(c.t.Context(), fs.ContentVersion{}, true)))
	time.Sleep(3 * time.Second)
	cache.isBlocked.Store(true)
	c.t.Cleanup(func() {
		cache.isBlocked.Store(false)
		cache.set.RemoveCache(cache)
		time.Sleep(time.Second)
	})
	return cache
}

// U2
func TestOwnChangeExpiresNoBlockedCache(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		file, cache := client.openFile("file"), client.addBlockedCache("file")
		appendAndCheck(t, file)
		time.Sleep(10 * time.Second)
		require.Zero(t, cache.countExpiries())
	})
}

// advancingCache is a testCache whose Refresh advances for delay.
type advancingCache struct {
	*testCache
	delay time.Duration
}

func (c *advancingCache) Refresh(ctx context.Context, version fs.ContentVersion) error {
	for range c.delay / time.Second {
		time.Sleep(time.Second)
		clock.RecordProgress(ctx)
	}
	return c.testCache.Refresh(ctx, version)
}

// U2
func TestBlockedCacheExpiresNoOtherCache(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				file, reader := cluster.openClient().openFile("file"), cluster.openClient()
				blocked, other := reader.addBlockedCache("file"), &advancingCache{&testCache{}, delay}
				other.set = reader.AddCache(file.GetInode(), other)
				defer time.Sleep(2 * delay)
				defer other.set.RemoveCache(other)
				for range 3 {
					require.Less(t, appendAndCheck(t, file, blocked.testCache, other.testCache), delay+wire.SubscriptionDuration)
				}
				require.Zero(t, other.countExpiries())
			})
		})
	}
}

func TestWriterOutwaitsARefreshOnlyWhileItAdvances(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache := &advancingCache{&testCache{}, 3 * cluster.kv.GetTimeout()}
		cache.set = reader.AddCache(reader.openFile("file").GetInode(), cache)
		require.NoError(t, getError(cache.set.Confirm(t.Context(), fs.ContentVersion{}, true)))
		time.Sleep(2 * cache.delay)
		require.GreaterOrEqual(t, appendAndCheck(t, file, cache.testCache), cache.delay)

		stuck := &blockedCache{testCache: cache.testCache}
		stuck.isBlocked.Store(true)
		// This hides IsBlocked.
		reader.AddCache(file.GetInode(), struct{ fs.Cache }{stuck})
		cache.set.RemoveCache(cache)
		require.ErrorIs(t, getError(file.Append(t.Context(), superuser, bytes.NewReader([]byte{1}), 1)), context.DeadlineExceeded)
		stuck.isBlocked.Store(false)
		cache.set.RemoveCache(struct{ fs.Cache }{stuck})
		time.Sleep(time.Second)
	})
}
