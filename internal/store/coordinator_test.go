package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv"
	"github.com/nereidfs/nereid/internal/testcluster"
)

// Each transaction writes at its anchor, and holds a shared lock on the key that the other writes.
func TestWoundedTransactionDoesNotStarveOlderOne(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		const latency, commitCount = time.Millisecond, 20
		cluster.Network.SetLatency(latency, latency)
		clients := []*kv.Client{cluster.NewClient(), cluster.NewClient()}
		for range commitCount {
			start := time.Now()
			var workers sync.WaitGroup
			for index, client := range clients {
				workers.Go(func() {
					_, err := commit(t.Context(), client, newAddition(index, 1), kv.Check(getGroup(1-index), testKey, kv.IsAbsent()))
					if err != nil {
						assert.ErrorAs(t, err, new(*kv.ConditionError))
					}
				})
			}
			workers.Wait()
			require.Less(t, time.Since(start), 1000*latency, "virtual time")
			requireCommit(t, clients[0], kv.Delete(getGroup(0), testKey), kv.Delete(getGroup(1), testKey))
		}
	})
}
