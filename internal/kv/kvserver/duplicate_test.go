package kvserver_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	wideGroupCount = 17
	wideRangeCount = 4
)

// buildWideOperations counts the transaction in its anchor, and takes a write lock in each other group.
func buildWideOperations() []*wire.Operation {
	operations := []*wire.Operation{newAddition(0, 1)}
	for index := 1; index < wideGroupCount; index++ {
		operations = append(operations, kvclient.Delete(getGroup(index), testKey))
	}
	return operations
}

// limitRequests applies faults to the store's requests. Above maxRequestCount requests, it fails the test and cancels the result.
func limitRequests(t *testing.T, cluster *testcluster.Cluster, faults memnet.MessageFaults, maxRequestCount int64) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	var requestCount atomic.Int64
	faults.Matches = func(_, _ string, method rpc.Method) bool {
		if method == kvclient.MethodExecute && requestCount.Add(1) > maxRequestCount {
			cancel()
		}
		return method == kvclient.MethodExecute && ctx.Err() == nil
	}
	cluster.Network.SetLatency(time.Millisecond, 2*time.Millisecond)
	cluster.Network.SetMessageFaults(faults)
	t.Cleanup(func() {
		t.Log("requests:", requestCount.Load())
		assert.LessOrEqual(t, requestCount.Load(), maxRequestCount)
	})
	return ctx
}

// A late prepare has the age of its request. If it aborted a running attempt, the next attempt would cause 16 more.
func TestLatePreparesOfWideTransactionsDoNotMultiply(t *testing.T) {
	runCluster(t, testcluster.Config{}, wideRangeCount, func(t *testing.T, cluster *testcluster.Cluster) {
		const commitCount = 20
		client := cluster.NewClient()
		ctx := limitRequests(t, cluster, memnet.MessageFaults{DuplicateProbability: 1, MaxDelay: 500 * time.Millisecond}, 40*commitCount*wideGroupCount)
		for range commitCount {
			_, err := commit(ctx, client, buildWideOperations()...)
			require.NoError(t, err)
		}
		require.EqualValues(t, commitCount, readCounter(t, client, 0))
	})
}

// A client repeats a request whose connection has failed, and the coordinator may still run the first copy.
func TestConcurrentCopiesOfOneRequestDoNotAbortEachOther(t *testing.T) {
	runCluster(t, testcluster.Config{}, wideRangeCount, func(t *testing.T, cluster *testcluster.Cluster) {
		const copyCount = 6
		client := cluster.NewClient()
		id, err := client.NewRequestID(t.Context())
		require.NoError(t, err)
		ctx := limitRequests(t, cluster, memnet.MessageFaults{}, 5*copyCount*wideGroupCount)
		var workers sync.WaitGroup
		for range copyCount {
			workers.Go(func() {
				transaction := &wire.Transaction{Id: id, AnchorGroup: getGroup(0), Operations: buildWideOperations()}
				outcome, err := client.Execute(ctx, &wire.RangeRequest{Group: getGroup(0), Body: &wire.RangeRequest_Transaction{Transaction: transaction}})
				assert.NoError(t, err)
				assert.Equal(t, wire.Outcome_COMMITTED, outcome.GetStatus())
			})
		}
		workers.Wait()
		require.EqualValues(t, 1, readCounter(t, client, 0))
	})
}
