// The race detector needs gigabytes for the goroutines of this test.
//go:build !race

package kvserver_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestIdleWatchesOfOneClientStopNoOther(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		// A node has room for 32,768 calls of each kind.
		const watchCount = 32<<10 + 10
		idle, other := cluster.NewClient(), cluster.NewClient()
		require.Zero(t, readCounter(t, idle, 0))
		ctx, cancel := context.WithCancel(t.Context())
		var watches sync.WaitGroup
		defer watches.Wait()
		defer cancel()
		for range watchCount {
			watches.Go(func() { assert.ErrorIs(t, idle.Watch(ctx, getGroup(0), []byte("absent"), 0), context.Canceled) })
		}
		time.Sleep(time.Second)
		woken := make(chan error, 1)
		watches.Go(func() { woken <- other.Watch(ctx, getGroup(0), testKey, 0) })
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		requireCommit(t, other, newAddition(0, 1))
		require.NoError(t, <-woken)
		require.Less(t, time.Since(startTime), time.Second, "virtual time")
	})
}
