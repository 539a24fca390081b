package fs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// slowCache is a testCache whose expiry takes expiryDuration.
type slowCache struct {
	testCache
	expiryDuration time.Duration
}

func (c *slowCache) Expire() {
	time.Sleep(c.expiryDuration)
	c.testCache.Expire()
}

func (c *testClient) addSlowCache(path string, expiryDuration time.Duration) *slowCache {
	cache := &slowCache{expiryDuration: expiryDuration}
	cache.set = c.AddCache(c.openFile(path).GetInode(), cache)
	c.t.Cleanup(func() { cache.set.RemoveCache(cache) })
	_, err := cache.set.Confirm(c.t.Context(), fs.ContentVersion{}, true)
	require.NoError(c.t, err)
	cache.set.RequestExpiryMargin(expiryDuration)
	return cache
}

// T138
func TestWriterWaitsForTheExpiryMarginOfAnIsolatedCache(t *testing.T) {
	for _, margin := range []time.Duration{400 * time.Millisecond, 5 * time.Second} {
		for _, age := range []time.Duration{100 * time.Millisecond, idleDuration} {
			for _, crashesLeader := range []bool{false, true} {
				t.Run(fmt.Sprintf("margin=%v,age=%v,crashesLeader=%t", margin, age, crashesLeader), func(t *testing.T) {
					runWithCluster(t, func(t *testing.T, cluster *testCluster) {
						file, reader := cluster.openClient().openFile("file"), cluster.openClient()
						cache := reader.addSlowCache("file", margin)
						time.Sleep(age)
						cluster.Network.Isolate(reader.process.Name)
						if crashesLeader {
							cluster.CrashNode(cluster.WaitForLeader(file.GetInode()))
						}
						assert.Less(t, appendAndCheck(t, file, &cache.testCache), 2500*time.Millisecond+margin)
						cluster.Heal()
					})
				})
			}
		}
	}
}

func TestDeadSubscriberWithLoweredExpiryMarginDelaysAWriteByLessThanTwoSeconds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		file, reader := cluster.openClient().openFile("file"), cluster.openClient()
		cache := reader.addCache("file", true)
		for _, margin := range []time.Duration{time.Minute, 200 * time.Millisecond} {
			cache.set.RequestExpiryMargin(margin)
			time.Sleep(10 * time.Second)
			assert.Less(t, appendAndCheck(t, file, cache), 10*refreshDuration)
		}
		assert.Zero(t, cache.countExpiries())
		reader.process.Crash()
		assert.Less(t, appendAndCheck(t, file, cache), 2*time.Second)
	})
}
