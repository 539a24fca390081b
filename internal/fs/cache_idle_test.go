package fs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

func TestIdleCachesBeyondTheLimitLapseUntilTheirNextUse(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const maxCount = 6
		writer, reader := cluster.openClient(), cluster.openClient()
		reader.process.KV.SetMaxSubscriptionCount(maxCount)
		pages := reader.addCache("pages", true)
		var sizes []*testCache
		for index := range 2 * maxCount {
			sizes = append(sizes, reader.addCache(fmt.Sprint(index), false))
		}
		time.Sleep(5 * time.Second)
		require.Zero(t, pages.countExpiries())
		cluster.Network.Isolate(reader.process.Name)
		time.Sleep(20 * time.Second)
		cluster.Heal()
		time.Sleep(10 * time.Second)
		require.False(t, pages.set.HasExpired())
		for _, cache := range sizes {
			require.True(t, cache.set.HasExpired())
			require.Equal(t, 1, cache.countExpiries())
		}

		used, file := sizes[0], writer.openFile("0")
		require.Less(t, appendAndCheck(t, file, used), refreshDuration)
		version, err := used.set.Confirm(t.Context(), fs.ContentVersion{}, false)
		require.NoError(t, err)
		require.EqualValues(t, 1, version.Length)
		used.storeVersion(version)
		require.GreaterOrEqual(t, appendAndCheck(t, file, used), refreshDuration)

		time.Sleep(5 * time.Second)
		require.True(t, used.set.HasExpired())
		for _, cache := range sizes[2:] {
			cache.set.RemoveCache(cache)
		}
		time.Sleep(5 * time.Second)
		require.False(t, sizes[0].set.HasExpired() || sizes[1].set.HasExpired())
	})
}

func TestIdlePageCachesBeyondTheLimitAreNotRenewed(t *testing.T) {
	const maxCount = 6
	renewedCount := 0
	runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
		reader := cluster.openClient()
		reader.process.KV.SetMaxSubscriptionCount(maxCount)
		var caches []*testCache
		for index := range 2 * maxCount {
			caches = append(caches, reader.addCache(fmt.Sprint(index), true))
		}
		time.Sleep(idleDuration)
		for _, cache := range caches {
			if !cache.set.HasExpired() {
				renewedCount++
			}
		}
	})
	knownbug.ExpectFailure(t, "U6", func() error {
		if renewedCount > maxCount {
			return fmt.Errorf("%d idle subscriptions are renewed, and the limit is %d", renewedCount, maxCount)
		}
		return nil
	})
}
