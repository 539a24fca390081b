package kvserver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func getNumberedKey(number int) []byte { return fmt.Appendf(nil, "n%d", number) }

func putNumberedKey(number int) *wire.Operation {
	return kvclient.Put(getGroup(0), getNumberedKey(number), &wire.Value{})
}

// findNumberedKey reports whether the key exists, and whether the cache answered.
func findNumberedKey(t *testing.T, client *kvclient.Client, number int) (exists, isCached bool) {
	startTime := time.Now()
	results, err := client.ReadCached(t.Context(), kvclient.ReadKey(getGroup(0), getNumberedKey(number)))
	require.NoError(t, err)
	return results[0].Value != nil, time.Since(startTime) == 0
}

// runWithFilter runs test while reader has a filter of the numbered keys, of which only 0 exists.
func runWithFilter(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client)) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		requireCommit(t, cluster.NewClient(), putNumberedKey(0))
		findNumberedKey(t, reader.KV, -1)
		findNumberedKey(t, reader.KV, -2)
		exists, isCached := findNumberedKey(t, reader.KV, -3)
		require.True(t, !exists && isCached)
		test(t, cluster, reader)
	})
}

func TestCommitRenewsLeaseAndOtherWriterRecallsIt(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		const writeCount = 10
		for index := range int64(writeCount) {
			requireCommit(t, reader.KV, newAddition(0, 1))
			counter, isCached := readCached(t, reader.KV, 0)
			require.Equal(t, index+1, counter)
			require.True(t, isCached)
			time.Sleep(200 * time.Millisecond)
		}
		requireCommit(t, cluster.NewClient(), newAddition(0, 1))
		requireCounter(t, reader, writeCount+1)
	})
}

func TestConcurrentOwnWritesLeaseNoOutdatedValue(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		cluster.Network.SetLatency(leaseLatency, 5*leaseLatency)
		for round := range int64(50) {
			results := make(chan error)
			for index := range 3 {
				go func() {
					time.Sleep(time.Duration(index) * time.Duration(round%10) * leaseLatency)
					addition := newAddition(0, 1)
					_, err := reader.KV.Commit(t.Context(), &wire.Transaction{AnchorGroup: getGroup(0), Operations: []*wire.Operation{addition}}, addition)
					results <- err
				}()
			}
			for range 3 {
				require.NoError(t, <-results)
			}
			requireCounter(t, reader, 3*(round+1))
		}
	})
}

func TestFilterFollowsOwnWritesBeyondOneLease(t *testing.T) {
	runWithFilter(t, func(t *testing.T, _ *testcluster.Cluster, reader *testcluster.Client) {
		for number := 1; number < 30; number++ {
			exists, isCached := findNumberedKey(t, reader.KV, number)
			require.True(t, !exists && isCached, "key %d", number)
			requireCommit(t, reader.KV, putNumberedKey(number))
			time.Sleep(100 * time.Millisecond)
		}
		for number := range 30 {
			exists, _ := findNumberedKey(t, reader.KV, number)
			require.True(t, exists, "key %d", number)
		}
	})
}

func TestFilterHidesNoKeyOfAnotherWriter(t *testing.T) {
	for name, write := range map[string]func(*testing.T, *testcluster.Cluster, *testcluster.Client){
		"at the anchor": func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
			requireCommit(t, cluster.NewClient(), putNumberedKey(1))
		},
		"at a participant": func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
			requireCommit(t, cluster.NewClient(), newAddition(1, 1), putNumberedKey(1))
		},
		"while a renewal is delayed": func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
			time.Sleep(100 * time.Millisecond)
			cluster.Network.Isolate(reader.Name)
			results := make(chan error)
			go func() {
				_, err := reader.KV.Commit(t.Context(), &wire.Transaction{AnchorGroup: getGroup(0), Operations: []*wire.Operation{putNumberedKey(2)}})
				results <- err
			}()
			requireCommit(t, cluster.NewClient(), putNumberedKey(1))
			time.Sleep(1100 * time.Millisecond)
			cluster.Network.Heal()
			require.NoError(t, <-results)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFilter(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
				write(t, cluster, reader)
				exists, _ := findNumberedKey(t, reader.KV, 1)
				require.True(t, exists)
			})
		})
	}
}

func TestPrefixWithManyKeysGetsNoFilter(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		const keyCount = 1100
		writer := cluster.NewClient()
		for firstNumber := 0; firstNumber < keyCount; firstNumber += 100 {
			var puts []*wire.Operation
			for offset := range 100 {
				puts = append(puts, putNumberedKey(firstNumber+offset))
			}
			requireCommit(t, writer, puts...)
		}
		for _, number := range []int{-1, -2, -3, 999} {
			exists, isCached := findNumberedKey(t, reader.KV, number)
			require.Equal(t, number >= 0, exists)
			require.False(t, isCached)
		}
	})
}

func TestWriteKeepsLeaseOnKeyThatEqualsItsPrefix(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		prefix := getNumberedKey(1)[:wire.HashedPrefixLength]
		_, err := reader.KV.ReadCached(t.Context(), kvclient.ReadKey(getGroup(0), prefix))
		require.NoError(t, err)
		requireCommit(t, cluster.NewClient(), putNumberedKey(1))
		require.True(t, reader.KV.GetLeased(getGroup(0), make([]*wire.Value, 1), prefix))
	})
}

// The resolution of a lock recalls nothing, so such a lease would hide that transaction.
func TestRetriedCommitReturnsNoLeaseOnLockedKey(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		client, group := cluster.NewClient(), getGroup(0)
		newID := func() *wire.RequestID {
			id, err := client.NewRequestID(t.Context())
			require.NoError(t, err)
			return id
		}
		execute := func(request *wire.RangeRequest) *wire.RangeResponse {
			response := &wire.RangeResponse{}
			_, err := cluster.Admin.Call(t.Context(), cluster.GetNodeName(cluster.WaitForLeader(group)), kvclient.MethodExecute, request, response, nil)
			require.NoError(t, err)
			require.Nil(t, response.Error)
			return response
		}
		operations := []*wire.Operation{newAddition(0, 1)}
		request := &wire.RangeRequest{
			Group: group, LeasedReads: []*wire.Read{kvclient.ReadKey(group, testKey)},
			Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Id: newID(), AnchorGroup: group, Operations: operations}},
		}
		time.Sleep(2 * time.Second)
		require.Positive(t, execute(request).ReadResults[0].LeaseNanoseconds)

		time.Sleep(2 * time.Second)
		prepare := &wire.PrepareRequest{AttemptId: newID(), RequestId: newID(), AnchorGroup: getGroup(1), Operations: operations}
		execute(&wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Prepare{Prepare: prepare}})
		retried := execute(request)
		require.Equal(t, wire.Outcome_COMMITTED, retried.Outcome.GetStatus())
		require.Empty(t, retried.ReadResults)
	})
}
