package kvserver_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// Each transaction writes at its anchor, and holds a shared lock on the key that the other writes.
func TestWoundedTransactionDoesNotStarveOlderOne(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		const latency, commitCount = time.Millisecond, 20
		cluster.Network.SetLatency(latency, latency)
		clients := []*kvclient.Client{cluster.NewClient(), cluster.NewClient()}
		for range commitCount {
			start := time.Now()
			var workers sync.WaitGroup
			for index, client := range clients {
				workers.Go(func() {
					_, err := commit(t.Context(), client, newAddition(index, 1), kvclient.Check(getGroup(1-index), testKey, kvclient.IsAbsent()))
					if err != nil {
						assert.ErrorAs(t, err, new(*kvclient.ConditionError))
					}
				})
			}
			workers.Wait()
			require.Less(t, time.Since(start), 1000*latency, "virtual time")
			requireCommit(t, clients[0], kvclient.Delete(getGroup(0), testKey), kvclient.Delete(getGroup(1), testKey))
		}
	})
}

// A round trip exceeds maxPrepareDelay here, as it does on a saturated machine.
func TestStreamOfSharedLocksStarvesNoWriter(t *testing.T) {
	writes := map[string][]*wire.Operation{
		"one range":  {kvclient.Delete(getGroup(1), testKey)},
		"two ranges": {newAddition(0, 1), kvclient.Delete(getGroup(1), testKey)},
	}
	for name, operations := range writes {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
				const latency = 20 * time.Millisecond
				cluster.Network.SetLatency(latency/2, latency)
				var workers sync.WaitGroup
				var isFinished atomic.Bool
				defer workers.Wait()
				defer isFinished.Store(true)
				for range 8 {
					client := cluster.NewClient()
					workers.Go(func() {
						for !isFinished.Load() {
							_, err := commit(t.Context(), client, newAddition(0, 1), kvclient.Check(getGroup(1), testKey, kvclient.IsAbsent()))
							assert.NoError(t, err)
						}
					})
				}
				writer := cluster.NewClient()
				for range 20 {
					time.Sleep(10 * latency)
					start := time.Now()
					requireCommit(t, writer, operations...)
					t.Log(time.Since(start))
					require.Less(t, time.Since(start), 50*latency, "virtual time")
				}
			})
		})
	}
}

// The client still reaches the old coordinator, so only that node can end its wait.
func TestCoordinatorThatIsCutOffFromItsPeersReleasesItsClient(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 1), newAddition(1, 1))
		leaderIndex := cluster.WaitForLeader(getGroup(0))
		for index := range cluster.CountNodes() {
			if index != leaderIndex {
				cluster.Network.Partition([]string{cluster.GetNodeName(leaderIndex)}, []string{cluster.GetNodeName(index)})
			}
		}
		start := time.Now()
		requireCommit(t, client, newAddition(0, 1), newAddition(1, 1))
		t.Log(time.Since(start))
		assert.Less(t, time.Since(start), 2*time.Second, "virtual time")
	})
}

// The writer needs several groups of its anchor's range, and a stream of transactions locks each of them.
// With a slow disk, wounding one holder after the other also takes longer than the timeout of an attempt.
func TestWriterOfManyLockedGroupsIsNotStarved(t *testing.T) {
	for _, syncDuration := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			var isContended atomic.Bool
			delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isContended.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
					time.Sleep(syncDuration)
				}
				return nil
			})
			config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.FS = errorfs.Wrap(config.FS, delaySync) }}
			runCluster(t, config, 2, func(t *testing.T, cluster *testcluster.Cluster) {
				var workers sync.WaitGroup
				defer workers.Wait()
				isContended.Store(true)
				defer isContended.Store(false)
				var deletions []*wire.Operation
				for index := range uint64(8) {
					client, group := cluster.NewClient(), getGroup(1)+index
					deletions = append(deletions, kvclient.Delete(group, testKey))
					workers.Go(func() {
						for isContended.Load() {
							_, err := commit(t.Context(), client, kvclient.Delete(getGroup(0)+1+index, testKey), kvclient.Check(group, testKey, kvclient.IsAbsent()))
							assert.NoError(t, err)
						}
					})
					time.Sleep(syncDuration)
				}
				writer := cluster.NewClient()
				coordinated := append(slices.Clone(deletions), newAddition(0, 1))
				for _, operations := range [][]*wire.Operation{coordinated, deletions, coordinated, deletions} {
					time.Sleep(5 * syncDuration)
					startTime := time.Now()
					requireCommit(t, writer, operations...)
					t.Log(time.Since(startTime))
					require.Less(t, time.Since(startTime), 150*syncDuration, "virtual time")
				}
			})
		})
	}
}
