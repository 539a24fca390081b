package fs_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

// refreshDuration is long against a commit, so a writer that does not wait returns before the refresh.
const refreshDuration = 20 * time.Millisecond

// idleDuration is the age of a subscription to a file that nobody changes.
const idleDuration = 65 * time.Second

// testCache is an fs.Cache that holds a version.
type testCache struct {
	set *fs.CacheSet

	mutex       sync.Mutex
	version     fs.ContentVersion
	isExpired   bool
	expiryCount int
}

func (c *testClient) addCache(path string, needsEveryChange bool) *testCache {
	cache := &testCache{}
	openFile := c.openFile
	if c.IsReadOnly() {
		openFile = c.openFileForReading
	}
	cache.set = c.AddCache(openFile(path).GetInode(), cache)
	c.t.Cleanup(func() { cache.set.RemoveCache(cache) })
	version, err := cache.set.Confirm(c.t.Context(), fs.ContentVersion{}, needsEveryChange)
	require.NoError(c.t, err)
	cache.storeVersion(version)
	return cache
}

func (c *testCache) storeVersion(version fs.ContentVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isExpired = false; version.IsAfter(c.version) {
		c.version = version
	}
}

func (c *testCache) Refresh(_ context.Context, version fs.ContentVersion) error {
	time.Sleep(refreshDuration)
	if !c.set.HasExpired() {
		c.storeVersion(version)
	}
	return nil
}

func (c *testCache) Expire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isExpired = true
	c.expiryCount++
}

func (c *testCache) countExpiries() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.expiryCount
}

// appendAndCheck appends a byte, and requires each cache to show it or to be disabled. It returns the duration of the append.
func appendAndCheck(t *testing.T, file *fs.File, caches ...*testCache) time.Duration {
	startTime := time.Now()
	offset, err := file.Append(t.Context(), superuser, bytes.NewReader([]byte{1}), 1)
	require.NoError(t, err)
	for _, cache := range caches {
		cache.mutex.Lock()
		assert.True(t, cache.isExpired || cache.version.Length > offset, "a cache has size %d after an append at %d", cache.version.Length, offset)
		cache.mutex.Unlock()
	}
	return time.Since(startTime)
}

func TestSharedAppendsWaitForCachesOfAnyAge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		reader, writers := cluster.openClient(), cluster.openClients(5)
		for _, age := range []time.Duration{0, 700 * time.Millisecond, 20 * time.Second} {
			writers[0].writeFile(age.String(), nil)
			cache := reader.addCache(age.String(), false)
			time.Sleep(age)
			runConcurrently(3*len(writers), func(index int) {
				file := writers[index%len(writers)].openFile(age.String())
				for range 5 {
					assert.Less(t, appendAndCheck(t, file, cache), 10*refreshDuration, "no append waits for an expiry")
				}
			})
			assert.Zero(t, cache.countExpiries())
		}
	})
}

func TestCacheSurvivesChangesOfTheLeader(t *testing.T) {
	for _, age := range []time.Duration{5 * time.Second, idleDuration} {
		t.Run(age.String(), func(t *testing.T) { checkCacheAcrossLeaders(t, age) })
	}
}

func checkCacheAcrossLeaders(t *testing.T, age time.Duration) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file := cluster.openClient().openFile("file")
		cache, inode := cluster.openClient().addCache("file", true), file.GetInode()
		for _, changeLeader := range []func(){
			func() { cluster.TransferLeadership(inode, (cluster.WaitForLeader(inode)+1)%cluster.CountNodes()) },
			func() { cluster.SplitRange(inode) },
			func() { cluster.CrashNode(cluster.WaitForLeader(inode)) },
		} {
			time.Sleep(age)
			changeLeader()
			assert.Less(t, appendAndCheck(t, file, cache), 2*time.Second)
		}
		assert.Zero(t, cache.countExpiries())
	})
}

func TestCachesAreCurrentOrDisabledUnderFaults(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		random, file := rand.New(rand.NewPCG(1, 1)), cluster.openClient().openFile("file")
		var caches []*testCache
		for _, reader := range cluster.openClients(12) {
			caches = append(caches, reader.addCache("file", random.IntN(2) == 0))
			time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
			if random.IntN(2) == 0 {
				cluster.Network.Isolate(reader.process.Name)
			}
			if random.IntN(2) == 0 {
				cluster.IsolateNode(cluster.WaitForLeader(file.GetInode()))
			}
			assert.Less(t, appendAndCheck(t, file, caches...), 4*time.Second)
			cluster.Heal()
			appendAndCheck(t, file, caches...)
			time.Sleep(2 * time.Second)
		}
	})
}

func TestDeadSubscriberDelaysOneWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, age := range []time.Duration{5 * time.Second, idleDuration} {
			file, reader := cluster.openClient().openFile(age.String()), cluster.openClient()
			cache := reader.addCache(age.String(), true)
			time.Sleep(age)
			reader.process.Crash()
			assert.Less(t, appendAndCheck(t, file, cache), 2*time.Second)
			assert.Less(t, appendAndCheck(t, file, cache), refreshDuration)
		}
	})
}

func TestOverwriteDoesNotWaitForCacheOfTheSize(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache := reader.addCache("file", false)
		appendAndCheck(t, file, cache)
		startTime := time.Now()
		require.NoError(t, writeAt(t, file, []byte{2}, 0))
		assert.Less(t, time.Since(startTime), refreshDuration)

		attributes, err := reader.SetAttributes(t.Context(), superuser, file.GetInode(), fs.AttributeChanges{Size: new(int64)})
		require.NoError(t, err)
		version, err := cache.set.Confirm(t.Context(), attributes.GetContentVersion(), false)
		require.NoError(t, err)
		cache.storeVersion(version)
		appendAndCheck(t, file, cache)
	})
}

func TestBriefCacheCostsNoRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.openClient()
		client.writeFile("file", nil)
		client.readFile("file")
		requestCount := cluster.countRequests(client)
		cache := client.addCache("file", true)
		time.Sleep(50 * time.Millisecond)
		cache.set.RemoveCache(cache)
		time.Sleep(time.Second)
		assert.Zero(t, requestCount.Load())
	})
}

func TestRegistrationEndsWithTheCacheOrTheSession(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(2)
		inode := clients[0].writeFile("file", nil)
		waitForRegistrations := func(expectedCount int) {
			cluster.WaitUntil("the number of registrations is as expected", func() bool {
				count := 0
				for _, key := range cluster.listKeys(inode) {
					if key == string(schema.SubscriberKey(schema.ParseTrailingID([]byte(key)))) {
						count++
					}
				}
				return count == expectedCount
			})
		}
		cache := clients[0].addCache("file", true)
		clients[1].addCache("file", true)
		waitForRegistrations(2)
		cache.set.RemoveCache(cache)
		waitForRegistrations(1)
		clients[1].process.Crash()
		waitForRegistrations(0)
	})
}

func TestWriteChangesKeepsConcurrentWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		clients := cluster.openClients(6)
		for _, runLength := range []int{1, 1000} {
			base, expected := makeRandomBytes(1, 12000), makeRandomBytes(2, 12000)
			clients[0].writeFile("file", base)
			runConcurrently(len(clients), func(index int) {
				data := bytes.Clone(base)
				for offset := index * runLength; offset < len(data); offset += len(clients) * runLength {
					copy(data[offset:], expected[offset:offset+runLength])
				}
				assert.NoError(t, clients[index].openFile("file").WriteChanges(t.Context(), superuser, data, base, 0))
			})
			assert.True(t, bytes.Equal(expected, clients[0].readFile("file")))
		}
	})
}

func TestPlannedChangesOfTheLeaderDoNotRestartTheWait(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		for _, delay := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
			file, reader := cluster.openClient().openFile(delay.String()), cluster.openClient()
			cache, inode := reader.addCache(delay.String(), true), file.GetInode()
			transfer := func() { cluster.TransferLeadership(inode, (cluster.WaitForLeader(inode)+1)%cluster.CountNodes()) }
			time.Sleep(5 * time.Second)
			cluster.Network.Isolate(reader.process.Name)
			var writer sync.WaitGroup
			writer.Go(func() { assert.Less(t, appendAndCheck(t, file, cache), 1750*time.Millisecond) })
			for _, changeLeader := range []func(){transfer, func() { cluster.SplitRange(inode) }, transfer} {
				time.Sleep(delay)
				changeLeader()
			}
			writer.Wait()
			transfer()
			assert.Less(t, appendAndCheck(t, file, cache), refreshDuration)
		}
	})
}

func TestFailoverAddsNoWaitForAnExpiredSubscriber(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache := reader.addCache("file", true)
		time.Sleep(5 * time.Second)
		cluster.Network.Isolate(reader.process.Name)
		time.Sleep(2500 * time.Millisecond)
		cluster.IsolateNode(cluster.WaitForLeader(file.GetInode()))
		assert.Less(t, appendAndCheck(t, file, cache), 1700*time.Millisecond)

		// The subscriber must have registered again, or the next leader would not wait for it.
		cluster.Heal()
		time.Sleep(5 * time.Second)
		require.False(t, cache.set.HasExpired())
		cluster.Network.Isolate(reader.process.Name)
		cluster.CrashNode(cluster.WaitForLeader(file.GetInode()))
		appendAndCheck(t, file, cache)
	})
}

func TestFailedMachineOfLeaderAndSubscriberStallsUnderTwoSeconds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, reader := cluster.openClient(), cluster.openClient()
		file, cache := writer.openFile("file"), reader.addCache("file", true)
		var durations []time.Duration
		for index := range 12 {
			time.Sleep(5*time.Second + time.Duration(index)*37*time.Millisecond)
			require.False(t, cache.set.HasExpired())
			// The subscriber still renews at the leader, until the lease of that leader ends.
			leaderIndex := cluster.WaitForLeader(file.GetInode())
			others := append(slices.Delete(cluster.ListAddresses(), leaderIndex, leaderIndex+1), writer.process.Name)
			cluster.Network.Partition([]string{cluster.GetNodeName(leaderIndex), reader.process.Name}, others)
			durations = append(durations, appendAndCheck(t, file, cache))
			cluster.Heal()
		}
		// A rare election needs a second candidate.
		slices.Sort(durations)
		assert.Less(t, durations[len(durations)-3], 2*time.Second)
	})
}

func TestFailoverDoesNotRestartTheWait(t *testing.T) {
	// A failover takes up to 0.9 s. One before the subscriber's first missed renewal still restarts the wait.
	for failureDelay, maxDuration := range map[time.Duration]time.Duration{
		200 * time.Millisecond: 2200 * time.Millisecond, 500 * time.Millisecond: 2 * time.Second, time.Second: 2 * time.Second, 1400 * time.Millisecond: 2400 * time.Millisecond,
	} {
		t.Run(failureDelay.String(), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				file, reader := cluster.openClient().openFile("file"), cluster.openClient()
				cache := reader.addCache("file", true)
				time.Sleep(5 * time.Second)
				cluster.Network.Isolate(reader.process.Name)
				leaderIndex := cluster.WaitForLeader(file.GetInode())
				defer time.AfterFunc(failureDelay, func() { cluster.IsolateNode(leaderIndex) }).Stop()
				assert.LessOrEqual(t, appendAndCheck(t, file, cache), maxDuration)
				cluster.Heal()
			})
		})
	}
}

func TestNextLeaderWaitsForASubscriberThatHasReturnedFromASuspension(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache := reader.addCache("file", true)
		time.Sleep(5 * time.Second)
		cluster.Network.Isolate(reader.process.Name)
		time.AfterFunc(550*time.Millisecond, cluster.Heal)
		appendAndCheck(t, file, cache)
		time.Sleep(3 * time.Second)
		require.Zero(t, cache.countExpiries())
		cluster.Network.Isolate(reader.process.Name)
		cluster.CrashNode(cluster.WaitForLeader(file.GetInode()))
		appendAndCheck(t, file, cache)
	})
}

func TestCachesAreCurrentOrDisabledAcrossHandovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		random, file, reader := rand.New(rand.NewPCG(2, 2)), cluster.openClient().openFile("file"), cluster.openClient()
		cache, inode := reader.addCache("file", true), file.GetInode()
		transferAfterDelays := func() {
			for range random.IntN(3) {
				time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)
				cluster.TransferLeadership(inode, random.IntN(cluster.CountNodes()))
			}
		}
		for range 30 {
			transferAfterDelays()
			cluster.Network.Isolate(reader.process.Name)
			transferAfterDelays()
			assert.Less(t, appendAndCheck(t, file, cache), 1750*time.Millisecond)
			cluster.Heal()
			cluster.WaitUntil("the subscription is renewed", func() bool { return !cache.set.HasExpired() })
		}
	})
}
