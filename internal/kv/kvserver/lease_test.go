package kvserver_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const leaseLatency = time.Millisecond

// readCached returns the counter of a group, and whether the cache answered, which takes no virtual time.
func readCached(t *testing.T, client *kvclient.Client, groupIndex int) (counter int64, isCached bool) {
	startTime := time.Now()
	results, err := client.ReadCached(t.Context(), kvclient.ReadKey(getGroup(groupIndex), testKey))
	require.NoError(t, err)
	return results[0].Value.GetField(0), time.Since(startTime) == 0
}

// runWithLease runs test while reader holds a lease on the absent counter of group 0.
func runWithLease(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client)) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Network.SetLatency(leaseLatency, 0)
		reader := cluster.StartClient()
		cluster.WaitUntil("the reader has a lease", func() bool {
			_, isCached := readCached(t, reader.KV, 0)
			return isCached
		})
		test(t, cluster, reader)
	})
}

func requireCounter(t *testing.T, reader *testcluster.Client, expected int64) {
	counter, _ := readCached(t, reader.KV, 0)
	require.Equal(t, expected, counter)
}

func TestWriteRecallsLeaseWithoutWaitingForExpiry(t *testing.T) {
	for name, operations := range map[string][]*wire.Operation{
		"at the anchor":    {newAddition(0, 1)},
		"at a participant": {newAddition(1, 1), newAddition(0, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
				startTime := time.Now()
				requireCommit(t, cluster.NewClient(), operations...)
				require.Less(t, time.Since(startTime), 100*leaseLatency)
				requireCounter(t, reader, 1)
			})
		})
	}
}

func TestOwnWriteIsVisibleThroughCache(t *testing.T) {
	runWithLease(t, func(t *testing.T, _ *testcluster.Cluster, reader *testcluster.Client) {
		for expected := range int64(3) {
			requireCounter(t, reader, expected)
			requireCommit(t, reader.KV, newAddition(0, 1))
		}
	})
}

func TestIsolatedReaderDelaysWriterByOneLeaseAndServesNothingStale(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		cluster.Network.Isolate(reader.Name)
		startTime := time.Now()
		requireCommit(t, cluster.NewClient(), newAddition(0, 1))
		require.Less(t, time.Since(startTime), time.Second)
		_, err := reader.KV.ReadCached(t.Context(), kvclient.ReadKey(getGroup(0), testKey))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
	})
}

func TestLeaseDoesNotOutliveItsLeader(t *testing.T) {
	for name, replaceLeader := range map[string]func(*testcluster.Cluster, int){
		"isolation": func(cluster *testcluster.Cluster, index int) { cluster.IsolateNode(index) },
		"restart": func(cluster *testcluster.Cluster, index int) {
			cluster.CrashNode(index)
			cluster.RestartNode(index)
		},
		"transfer": func(cluster *testcluster.Cluster, index int) { cluster.TransferLeadership(getGroup(0), (index+1)%3) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
				replaceLeader(cluster, cluster.WaitForLeader(getGroup(0)))
				requireCommit(t, cluster.NewClient(), newAddition(0, 1))
				requireCounter(t, reader, 1)
			})
		})
	}
}

func TestLostRecallsOnlyDelayWriter(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DropResponseProbability: 0.5, DuplicateProbability: 0.5, MaxDelay: 3 * time.Second,
			Matches: func(_, _ string, method rpc.Method) bool { return method == kvclient.MethodPollRecalls },
		})
		writer := cluster.NewClient()
		for expected := range int64(20) {
			requireCounter(t, reader, expected)
			requireCommit(t, writer, newAddition(0, 1))
			requireCounter(t, reader, expected+1)
			time.Sleep(1100 * time.Millisecond)
		}
	})
}

func TestOftenWrittenKeyGetsNoLease(t *testing.T) {
	runWithLease(t, func(t *testing.T, cluster *testcluster.Cluster, reader *testcluster.Client) {
		writer := cluster.NewClient()
		for range 30 {
			requireCommit(t, writer, newAddition(0, 1))
			readCached(t, reader.KV, 0)
			_, isCached := readCached(t, reader.KV, 0)
			require.False(t, isCached)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestCachedExtentScansEqualUncachedOnes(t *testing.T) {
	runWithLease(t, func(t *testing.T, _ *testcluster.Cluster, reader *testcluster.Client) {
		var writes []*wire.Operation
		for index := range int64(200) {
			extent := &wire.Extent{Offset: index * 10, Length: 7, SourceId: uint64(index % 2)}
			if extent.SourceId == 0 {
				extent.Data = []byte("abcdefg")
			}
			writes = append(writes, kvclient.WriteExtent(getGroup(0), testKey, &wire.WriteExtent{Extent: extent}))
		}
		requireCommit(t, reader.KV, writes...)
		missCount := 0
		for offset := int64(0); offset < 2100; offset += 13 {
			read := kvclient.ScanExtents(getGroup(0), testKey, &wire.ExtentScan{Offset: offset, EndOffset: offset + 13})
			if offset == 2093 {
				read.GetExtentScan().Offset, read.GetExtentScan().EndOffset = 0, math.MaxInt64
			}
			startTime := time.Now()
			results, err := reader.KV.ReadCached(t.Context(), read)
			require.NoError(t, err)
			if time.Since(startTime) > 0 {
				missCount++
			}
			expected, err := reader.KV.Read(t.Context(), read)
			require.NoError(t, err)
			require.Equal(t, expected[0].Extents, results[0].Extents)
		}
		require.Less(t, missCount, 10)
	})
}
