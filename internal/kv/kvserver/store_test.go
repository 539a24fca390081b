package kvserver_test

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

var testKey = []byte("key")

// getGroup returns a metadata group that shares no locality with that of another index.
func getGroup(index int) uint64 {
	return wire.FirstMetadataGroup + uint64(index+1)<<wire.LocalityBits
}

// runCluster runs test on a cluster in which the first rangeCount groups are in separate ranges.
func runCluster(t *testing.T, config testcluster.Config, rangeCount int, test func(*testing.T, *testcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, config)
		for index := range rangeCount {
			cluster.SplitRange(getGroup(index))
		}
		test(t, cluster)
	})
}

func commit(ctx context.Context, client *kvclient.Client, operations ...*wire.Operation) (*wire.Outcome, error) {
	return client.Commit(ctx, &wire.Transaction{AnchorGroup: operations[0].Group, Operations: operations})
}

func requireCommit(t *testing.T, client *kvclient.Client, operations ...*wire.Operation) *wire.Outcome {
	outcome, err := commit(t.Context(), client, operations...)
	require.NoError(t, err)
	return outcome
}

func newAddition(groupIndex int, amount int64) *wire.Operation {
	return kvclient.Update(getGroup(groupIndex), testKey, kvclient.AddToField(0, amount))
}

func readCounter(t *testing.T, client *kvclient.Client, groupIndex int) int64 {
	value, err := client.Get(t.Context(), getGroup(groupIndex), testKey)
	require.NoError(t, err)
	return value.GetField(0)
}

// countRows counts the rows of table in the test's groups, on the leader of each of the first rangeCount.
func countRows(t *testing.T, cluster *testcluster.Cluster, table engine.Table, rangeCount int) (rowCount int) {
	for index := range rangeCount {
		reader := mvcc.NewReader(cluster.GetStore(cluster.WaitForLeader(getGroup(index))).GetEngine(), 0)
		for range reader.ScanEngine(engine.GetGroupSpan(table, getGroup(index), getGroup(index))) {
			rowCount++
		}
		require.NoError(t, reader.Err())
	}
	return rowCount
}

func TestFalseConditionInAnotherRangeChangesNothing(t *testing.T) {
	runCluster(t, testcluster.Config{}, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		_, err := commit(t.Context(), client, newAddition(0, 1), newAddition(1, 1), newAddition(2, 1).WithConditions(kvclient.IsAbsent(), kvclient.Exists()))
		require.Equal(t, &kvclient.ConditionError{OperationIndex: 2, ConditionIndex: 1}, err)
		_, err = client.Commit(t.Context(), &wire.Transaction{
			AnchorGroup: getGroup(0),
			Operations:  []*wire.Operation{newAddition(1, 1), newAddition(0, 1).WithConditions(kvclient.Exists())},
		})
		require.Equal(t, &kvclient.ConditionError{OperationIndex: 1}, err)
		for index := range 3 {
			require.Zero(t, readCounter(t, client, index))
		}
	})
}

func TestCrossingTransactionsDoNotDeadlock(t *testing.T) {
	runCluster(t, testcluster.Config{}, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Network.SetLatency(time.Millisecond, time.Millisecond)
		const workerCount, commitCount = 9, 10
		var workers sync.WaitGroup
		for workerIndex := range workerCount {
			client := cluster.NewClient()
			workers.Go(func() {
				for range commitCount {
					var operations []*wire.Operation
					for offset := range 3 {
						// The deletion takes a write lock.
						groupIndex := (workerIndex + offset) % 3
						operations = append(operations, newAddition(groupIndex, 1), kvclient.Delete(getGroup(groupIndex), nil))
					}
					_, err := commit(t.Context(), client, operations...)
					assert.NoError(t, err)
				}
			})
		}
		workers.Wait()
		for index := range 3 {
			require.EqualValues(t, workerCount*commitCount, readCounter(t, cluster.NewClient(), index))
		}
	})
}

// transferUnderFaults moves amounts between groups while messages are lost, late and duplicated,
// and leaders crash. Each commit also counts itself, so a repeated one is detected.
func transferUnderFaults(t *testing.T, cluster *testcluster.Cluster, seed uint64) {
	const groupCount, workerCount = 4, 4
	cluster.Network.SetLatency(200*time.Microsecond, time.Millisecond)
	cluster.Network.SetMessageFaults(memnet.MessageFaults{
		DropRequestProbability: 0.02, DropResponseProbability: 0.05, DelayProbability: 0.02, DuplicateProbability: 0.1, MaxDelay: 2 * time.Second,
		Matches: func(_, _ string, method rpc.Method) bool { return method == kvclient.MethodExecute },
	})
	deadline := time.Now().Add(12 * time.Second)
	var workers sync.WaitGroup
	commitCounts := make([]int64, workerCount)
	for workerIndex := range workerCount {
		client, random := cluster.NewClient(), rand.New(rand.NewPCG(seed, uint64(workerIndex)))
		workers.Go(func() {
			for time.Now().Before(deadline) {
				indexes, amount := random.Perm(groupCount), random.Int64N(100)
				_, err := commit(t.Context(), client, newAddition(indexes[0], -amount), newAddition(indexes[1], amount),
					kvclient.Update(getGroup(indexes[2]), testKey, kvclient.AddToField(1, 1)))
				assert.NoError(t, err)
				commitCounts[workerIndex]++
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	auditor := cluster.NewClient()
	sumFields := func() (balance, commitCount int64) {
		snapshot, err := auditor.Hold(t.Context(), getGroup(0), getGroup(groupCount-1))
		if !assert.NoError(t, err) {
			return 0, 0
		}
		defer snapshot.Release()
		for index := range groupCount {
			results, err := snapshot.Read(t.Context(), kvclient.ReadKey(getGroup(index), testKey))
			if assert.NoError(t, err) {
				balance, commitCount = balance+results[0].Value.GetField(0), commitCount+results[0].Value.GetField(1)
			}
		}
		return balance, commitCount
	}
	workers.Go(func() {
		for ; time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
			balance, _ := sumFields()
			assert.Zero(t, balance, "a snapshot saw part of a transaction")
		}
	})
	random := rand.New(rand.NewPCG(seed, math.MaxUint64))
	for time.Now().Before(deadline) {
		time.Sleep(time.Second)
		group := getGroup(random.IntN(groupCount))
		cluster.SplitRange(group)
		leaderIndex := cluster.WaitForLeader(group)
		cluster.CrashNode(leaderIndex)
		time.Sleep(2 * time.Second)
		cluster.GetClock(leaderIndex).StepWall(time.Duration(random.Int64N(400)-200) * time.Millisecond)
		cluster.RestartNode(leaderIndex)
	}
	workers.Wait()
	cluster.Network.SetMessageFaults(memnet.MessageFaults{})
	time.Sleep(10 * time.Second)
	require.Zero(t, countRows(t, cluster, engine.TableLock, groupCount), "locks and commit records are cleaned up without a waiter")
	balance, commitCount := sumFields()
	require.Zero(t, balance)
	for _, count := range commitCounts {
		commitCount -= count
	}
	require.Zero(t, commitCount, "a commit was lost or applied twice")
}

func TestTransfersAreAtomicAndExactlyOnceUnderFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			runCluster(t, testcluster.Config{Seed: seed}, 2, func(t *testing.T, cluster *testcluster.Cluster) { transferUnderFaults(t, cluster, seed) })
		})
	}
}

func TestOutcomesAndVersionsAreCollected(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		client, holder := cluster.NewClient(), cluster.StartClient()
		requireCommit(t, client, newAddition(0, 1), newAddition(1, 1))
		snapshot, err := holder.KV.Hold(t.Context(), getGroup(0), getGroup(1))
		require.NoError(t, err)
		requireCommit(t, client, newAddition(0, 1), newAddition(1, 1))

		time.Sleep(3 * wire.OutcomeRetention)
		require.Zero(t, countRows(t, cluster, engine.TableRecord, 2))
		results, err := snapshot.Read(t.Context(), kvclient.ReadKey(getGroup(1), testKey))
		require.NoError(t, err)
		require.EqualValues(t, 1, results[0].Value.GetField(0))

		holder.Crash()
		time.Sleep(3 * wire.OutcomeRetention)
		require.Zero(t, countRows(t, cluster, engine.TableHistory, 2), "the hold of a dead client expires")
	})
}

func TestTimedOutCommitNeverLandsAfterLaterCall(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 1))
		cluster.Network.SetMessageFaults(memnet.MessageFaults{
			DelayProbability: 1, MaxDelay: 20 * time.Second,
			Matches: func(_, _ string, method rpc.Method) bool { return method == kvclient.MethodExecute },
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go func() {
			time.Sleep(time.Microsecond)
			cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		}()
		_, err := commit(ctx, client, kvclient.Update(getGroup(0), testKey, kvclient.SetField(0, 100)))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		requireCommit(t, client, kvclient.Update(getGroup(0), testKey, kvclient.SetField(0, 2)))
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 2, readCounter(t, client, 0))
	})
}

func TestCallFailsWithoutMajority(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 1))
		leaderIndex := cluster.WaitForLeader(getGroup(0))
		cluster.CrashNode((leaderIndex+1)%3, (leaderIndex+2)%3)
		time.Sleep(2 * time.Second)
		_, err := client.Get(t.Context(), getGroup(0), testKey)
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		cluster.RestartNode((leaderIndex + 1) % 3)
		require.EqualValues(t, 1, readCounter(t, client, 0))
	})
}

func TestClientCutOffFromLeaderIsServedThroughFollower(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.StartClient()
		requireCommit(t, client.KV, newAddition(0, 1))
		cluster.TransferLeadership(wire.FirstDataGroup, cluster.WaitForLeader(getGroup(0)))
		cluster.Network.Partition([]string{client.Name}, []string{cluster.GetNodeName(cluster.WaitForLeader(getGroup(0)))})

		startTime := time.Now()
		requireCommit(t, client.KV, newAddition(0, 1))
		counter, _ := readCached(t, client.KV, 0)
		require.EqualValues(t, 2, counter)
		data := buffer.Allocate(len(testKey))
		copy(data.Bytes(), testKey)
		put := kvclient.Put(wire.FirstDataGroup, wire.AppendOffset(nil, int64(len(testKey))), &wire.Value{})
		require.NoError(t, client.Chunks.CommitPayload(t.Context(), put, data))
		stored, err := client.Chunks.ReadBytes(t.Context(), wire.FirstDataGroup, nil, 0, len(testKey))
		require.NoError(t, err)
		require.Equal(t, testKey, stored.Bytes())
		requireCommit(t, cluster.NewClient(), newAddition(0, 1))
		require.Less(t, time.Since(startTime), time.Second, "virtual time")
	})
}

func TestSettleSparesRequestWithHeartbeats(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		id, err := client.NewRequestID(t.Context())
		require.NoError(t, err)
		settle := func() wire.Outcome_Status {
			outcome, err := client.Settle(t.Context(), getGroup(0), id, true)
			require.NoError(t, err)
			return outcome.Status
		}
		for range 3 * wire.OutcomeRetention / kvclient.HeartbeatInterval {
			time.Sleep(kvclient.HeartbeatInterval)
			require.Equal(t, wire.Outcome_IN_PROGRESS, settle())
			require.NoError(t, client.Heartbeat(t.Context(), getGroup(0), id))
		}
		time.Sleep(20 * time.Second)
		require.Equal(t, wire.Outcome_ABORTED, settle())
		_, err = client.Commit(t.Context(), &wire.Transaction{Id: id, AnchorGroup: getGroup(0), Operations: []*wire.Operation{newAddition(0, 1)}})
		require.ErrorIs(t, err, kvclient.ErrAborted)
	})
}

func TestWatchSurvivesFailover(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		watcher, finished := cluster.NewClient(), make(chan error, 1)
		go func() { finished <- watcher.Watch(t.Context(), getGroup(0), testKey, 0) }()
		time.Sleep(time.Second)
		cluster.IsolateNode(cluster.WaitForLeader(getGroup(0)))
		time.Sleep(2 * kvclient.DefaultTimeout)
		require.Empty(t, finished)
		requireCommit(t, cluster.NewClient(), newAddition(0, 1))
		synctest.Wait()
		require.Len(t, finished, 1)
		require.NoError(t, <-finished)
	})
}

func TestWatchLeavesLeaderThatOnlyClientsReach(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		watcher, finished := cluster.NewClient(), make(chan error, 1)
		go func() { finished <- watcher.Watch(t.Context(), getGroup(0), testKey, 0) }()
		time.Sleep(time.Minute)
		leader := cluster.WaitForLeader(getGroup(0))
		cluster.Network.Partition([]string{cluster.GetNodeName(leader)}, []string{cluster.GetNodeName((leader + 1) % 3), cluster.GetNodeName((leader + 2) % 3)})
		requireCommit(t, cluster.NewClient(), newAddition(0, 1))
		time.Sleep(time.Second)
		require.Len(t, finished, 1)
		require.NoError(t, <-finished)
	})
}

func TestRangesSplitOnSizeAndPayloadsStayReadable(t *testing.T) {
	const payloadSize, groupCount = 100_000, 16
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.SplitBytes = 3 * payloadSize }}
	runCluster(t, config, 0, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.StartClient().Chunks
		content := make([]byte, 2*payloadSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		for index := range uint64(groupCount) {
			for offset := 0; offset < len(content); offset += payloadSize {
				data := buffer.Allocate(payloadSize)
				copy(data.Bytes(), content[offset:])
				put := kvclient.Put(wire.FirstDataGroup+index, wire.AppendOffset(testKey, int64(offset+payloadSize)), &wire.Value{})
				require.NoError(t, client.CommitPayload(t.Context(), put, data))
			}
		}
		cluster.WaitUntil("each group is in its own range", func() bool {
			for index := range uint64(groupCount - 1) {
				if leader, _ := cluster.FindLeader(wire.FirstDataGroup + index); leader == nil || leader.GetDescriptor().LastGroup != wire.FirstDataGroup+index {
					return false
				}
			}
			return true
		})
		for index := range uint64(groupCount) {
			data, err := client.ReadBytes(t.Context(), wire.FirstDataGroup+index, testKey, 5, payloadSize+10)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[5:payloadSize+15], data.Bytes()))
		}
		_, err := client.ReadBytes(t.Context(), wire.FirstDataGroup, testKey, payloadSize, payloadSize+1)
		require.ErrorIs(t, err, kvclient.ErrBytesMissing)
	})
}

func TestCompareReplicasFindsDivergentRow(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 1), newAddition(1, 1))
		snapshot, err := client.Hold(t.Context(), 0, math.MaxUint64)
		require.NoError(t, err)
		requireCommit(t, client, newAddition(0, 1))
		differences, err := snapshot.CompareReplicas(t.Context(), 4)
		require.NoError(t, err)
		require.Empty(t, differences)

		require.NoError(t, cluster.GetStore(1).GetEngine().Delete(engine.EncodeKey(engine.TableLatest, getGroup(1), testKey), engine.Sync))
		differences, err = snapshot.CompareReplicas(t.Context(), 4)
		require.NoError(t, err)
		require.NotEmpty(t, differences)
	})
}

func TestCompareReplicasWaitsOnceForAReplacedDisk(t *testing.T) {
	const rangeCount = 16
	runCluster(t, testcluster.Config{}, rangeCount, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.CrashNode(1)
		cluster.WipeDisk(1)
		cluster.RestartNode(1)
		snapshot, err := cluster.NewClient().Hold(t.Context(), getGroup(0), getGroup(rangeCount-1))
		require.NoError(t, err)

		startTime := time.Now()
		differences, err := snapshot.CompareReplicas(t.Context(), 1)
		require.NoError(t, err)
		require.Len(t, differences, rangeCount)
		for _, difference := range differences {
			require.ErrorContains(t, difference.Err, "node has no replica of the range")
		}
		require.Less(t, time.Since(startTime), 10*time.Second, "virtual time; the retries for one range take about 2 s")
	})
}

func TestCompareReplicasFailsInAnOutage(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		snapshot, err := cluster.NewClient().Hold(t.Context(), 0, math.MaxUint64)
		require.NoError(t, err)
		cluster.CrashNode(0, 1, 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = snapshot.CompareReplicas(ctx, 4)
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		require.NoError(t, ctx.Err(), "the client's timeout must end the comparison")
	})
}

func TestMalformedRequestsAreRefusedWithTheCause(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client, group := cluster.NewClient(), getGroup(0)
		for cause, operation := range map[string]*wire.Operation{
			"field index 99":        kvclient.Update(group, testKey, kvclient.AddToField(99, 1)),
			"extent is absent":      kvclient.WriteExtent(group, testKey, &wire.WriteExtent{}),
			"out of bounds":         kvclient.WriteExtent(group, testKey, &wire.WriteExtent{Extent: &wire.Extent{Offset: math.MaxInt64, Length: 1, SourceId: 1}}),
			"the key has 65537":     kvclient.Delete(group, make([]byte, wire.MaxKeySize+1)),
			"must be the only":      kvclient.Put(group, testKey, &wire.Value{Payload: wire.NewPayloadReference(testKey)}),
			"limited to the anchor": newAddition(1, 1).WithReturnedValue(),
			"condition kind 77":     kvclient.Check(group, testKey, &wire.Condition{Kind: 77}),
			"the limit is 4194304":  kvclient.Put(group, testKey, &wire.Value{Data: make([]byte, wire.MaxTransactionSize)}),
			"clip offset -1":        kvclient.ClipExtents(group, testKey, -1, 0),
		} {
			_, err := commit(t.Context(), client, newAddition(0, 1), operation)
			require.ErrorIs(t, err, kvclient.ErrInvalidRequest, cause)
			require.ErrorContains(t, err, cause)
		}
		require.Zero(t, readCounter(t, client, 0))
	})
}
