package fs_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// writableCache is an fs.WritableCache whose flush advances for flushDuration.
type writableCache struct {
	testCache
	flushDuration time.Duration
	flushCount    atomic.Int32
}

func (c *writableCache) CommitStores(ctx context.Context) error {
	defer clock.BeginQueueWait(ctx, time.Now)()
	clock.Sleep(ctx, c.flushDuration)
	c.flushCount.Add(1)
	return nil
}

func (c *testClient) addWritableCache(path string, flushDuration time.Duration) *writableCache {
	cache := &writableCache{flushDuration: flushDuration}
	cache.set = c.AddCache(c.openFile(path).GetInode(), cache)
	c.t.Cleanup(func() { cache.set.RemoveCache(cache) })
	require.NoError(c.t, cache.set.BeginWritableCache(c.t.Context(), cache))
	return cache
}

// U4
func TestOpenWaitsForTheFlushOfAWritableCacheAcrossLeaders(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		owner, reader := cluster.openClient(), cluster.openClient()
		inode := reader.openFile("file").GetInode()
		cache := owner.addWritableCache("file", refreshDuration)
		for _, changeLeader := range []func(){
			func() {},
			func() { cluster.TransferLeadership(inode, (cluster.WaitForLeader(inode)+1)%cluster.CountNodes()) },
			func() { cluster.SplitRange(inode) },
			func() { cluster.CrashNode(cluster.WaitForLeader(inode)) },
		} {
			changeLeader()
			formerCount := cache.flushCount.Load()
			reader.openFile("file")
			assert.Greater(t, cache.flushCount.Load(), formerCount)
			time.Sleep(5 * time.Second)
		}
		formerCount := cache.flushCount.Load()
		owner.openFile("file")
		assert.Equal(t, formerCount, cache.flushCount.Load(), "an open by the cache's own client")
	})
}

func TestOpenOutlastsItsTimeoutWhileAFlushAdvances(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cache := cluster.openClient().addWritableCache("file", 2*time.Minute)
		cluster.openClient().openFile("file")
		assert.Positive(t, cache.flushCount.Load())
	})
}

func TestDeadWritableCacheDelaysAnOpenByLessThanTwoSeconds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		owner, reader := cluster.openClient(), cluster.openClient()
		owner.addWritableCache("file", 0)
		time.Sleep(idleDuration)
		owner.process.Crash()
		startTime := time.Now()
		reader.openFile("file")
		assert.Less(t, time.Since(startTime), 2*time.Second)
	})
}

// U51
func TestReadWaitsForTheUpdateOfAWritableCache(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cache := cluster.openClient().addWritableCache("file", 0)
		for _, age := range []time.Duration{0, idleDuration} {
			time.Sleep(age)
			var change fs.PendingChange
			offset, err := file.Append(change.Defer(t.Context()), superuser, strings.NewReader("x"), 1)
			require.NoError(t, err)
			_, err = file.ReadAt(t.Context(), make([]byte, 1), offset)
			require.NoError(t, err)
			cache.mutex.Lock()
			assert.Greater(t, cache.version.Length, offset)
			cache.mutex.Unlock()
		}
	})
}

// An update would compare every page that the cache has committed (T404).
func TestReadDoesNotWaitForAWritableCacheThatHasMadeTheChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		owner, file := cluster.openClient(), cluster.openClient().openFile("file")
		require.NoError(t, writeAt(t, file, []byte("old"), 0))
		owner.addWritableCache("file", 0)
		require.NoError(t, owner.openFile("file").WriteChanges(t.Context(), superuser, []byte("new"), []byte("old"), 0))
		owner.process.Crash()
		startTime := time.Now()
		_, err := file.ReadAt(t.Context(), make([]byte, 1), 0)
		require.NoError(t, err)
		assert.Less(t, time.Since(startTime), refreshDuration)
	})
}

// The subscription is younger than the delay of an ordinary registration (T511).
func TestOpenAfterAFailoverWaitsForANewWritableCache(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		owner, reader := cluster.openClient(), cluster.openClient()
		inode := reader.openFile("file").GetInode()
		cache := owner.addWritableCache("file", 0)
		// The reader reaches the next leader first.
		cluster.Network.Isolate(owner.process.Name)
		formerLeader := cluster.WaitForLeader(inode)
		cluster.CrashNode(formerLeader)
		cluster.WaitForLeader(inode)
		time.AfterFunc(200*time.Millisecond, cluster.Heal)
		reader.openFile("file")
		assert.Positive(t, cache.flushCount.Load())
	})
}

// slowWritableCache takes slowRefreshDuration for each new version.
type slowWritableCache struct{ writableCache }

const slowRefreshDuration = 10 * time.Second

func (c *slowWritableCache) Refresh(ctx context.Context, version fs.ContentVersion) error {
	if version.Length > 0 {
		clock.Sleep(ctx, slowRefreshDuration)
	}
	c.storeVersion(version)
	return nil
}

// The next leader has not published the change, and its writer does not ask for that (U51).
func TestReadWaitsForAChangeThatAnEarlierLeaderHasPublished(t *testing.T) {
	for name, changeLeader := range map[string]func(cluster *testCluster, inode uint64){
		"crash": func(cluster *testCluster, inode uint64) { cluster.CrashNode(cluster.WaitForLeader(inode)) },
		"transfer": func(cluster *testCluster, inode uint64) {
			cluster.TransferLeadership(inode, (cluster.WaitForLeader(inode)+1)%cluster.CountNodes())
		},
	} {
		for _, delay := range []time.Duration{0, slowRefreshDuration / 2} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testCluster) {
					owner, file, cache := cluster.openClient(), cluster.openClient().openFile("file"), &slowWritableCache{}
					cache.set = owner.AddCache(owner.openFile("file").GetInode(), cache)
					defer cache.set.RemoveCache(cache)
					require.NoError(t, cache.set.BeginWritableCache(t.Context(), cache))
					time.Sleep(2 * time.Second)
					require.NoError(t, file.Write(new(fs.PendingChange).Defer(t.Context()), superuser, strings.NewReader("x"), 0, 1))
					changeLeader(cluster, file.GetInode())
					time.Sleep(delay)
					_, err := file.ReadAt(t.Context(), make([]byte, 1), 0)
					require.NoError(t, err)
					cache.mutex.Lock()
					defer cache.mutex.Unlock()
					assert.EqualValues(t, 1, cache.version.Length)
				})
			})
		}
	}
}
