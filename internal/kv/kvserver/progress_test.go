package kvserver_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/cluster/node"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs/errorfs"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// slowSyncCluster has three ranges. The node with each index leads the range of the group with that index. Its times are virtual.
type slowSyncCluster struct {
	*testcluster.Cluster
	t            *testing.T
	syncDuration atomic.Int64
}

// clientTimeout exceeds the timeout of a node's own requests, so a node that times out always makes its client repeat the request.
const clientTimeout = kvclient.DefaultTimeout + 5*time.Second

func runSlowSyncCluster(t *testing.T, test func(*testing.T, *slowSyncCluster)) {
	c := &slowSyncCluster{}
	delaySync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(c.syncDuration.Load()))
		}
		return nil
	})
	config := testcluster.Config{ConfigureNode: func(_ int, config *node.Config) { config.FS = errorfs.Wrap(config.FS, delaySync) }}
	config.ConfigureClient = func(config *kvclient.Config) { config.Timeout = clientTimeout }
	runCluster(t, config, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		c.Cluster, c.t = cluster, t
		for index := range 3 {
			cluster.TransferLeadership(getGroup(index), index)
		}
		defer c.syncDuration.Store(0)
		test(t, c)
	})
}

// dropRequests makes the range with destinationIndex unavailable to the node with sourceIndex.
func (c *slowSyncCluster) dropRequests(sourceIndex, destinationIndex int) {
	c.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, destination string, method rpc.Method) bool {
		return source == c.GetNodeName(sourceIndex) && destination == c.GetNodeName(destinationIndex) && method == kvclient.MethodExecute
	}})
	c.t.Cleanup(func() { c.Network.SetMessageFaults(memnet.MessageFaults{}) })
}

// startCommits keeps committing other keys in each range until stop. All disks are then equally slow, so no leadership moves.
func (c *slowSyncCluster) startCommits() (stop func()) {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	for index := range 3 {
		client := c.NewClient()
		workers.Go(func() {
			for !isStopped.Load() {
				_, err := commit(c.t.Context(), client, kvclient.Delete(getGroup(index)+1, testKey))
				assert.NoError(c.t, err)
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		workers.Wait()
	}
}

// requireReturn returns the error of call, which must return within maxDuration.
func requireReturn(t *testing.T, maxDuration time.Duration, call func() error) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-time.After(maxDuration):
		require.FailNow(t, "the call has not returned", "maxDuration is %v", maxDuration)
		return nil
	}
}

func TestTransactionOverSlowRangesNeedsOneAttempt(t *testing.T) {
	for _, syncDuration := range []time.Duration{2 * time.Second, 4500 * time.Millisecond} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			runSlowSyncCluster(t, func(t *testing.T, cluster *slowSyncCluster) {
				client := cluster.NewClient()
				cluster.syncDuration.Store(int64(syncDuration))
				defer cluster.startCommits()()
				const commitCount = 3
				for range commitCount {
					// The prepares and the commit each wait for a sync in progress and for their own.
					require.NoError(t, requireReturn(t, 4*syncDuration+time.Second, func() error {
						_, err := commit(t.Context(), client, newAddition(0, 1), newAddition(1, 1), newAddition(2, 1))
						return err
					}))
				}
				for index := range 3 {
					require.EqualValues(t, commitCount, readCounter(t, client, index))
				}
			})
		})
	}
}

func TestTransactionsWaitForEachOthersLocksInSlowRanges(t *testing.T) {
	runSlowSyncCluster(t, func(t *testing.T, cluster *slowSyncCluster) {
		const clientCount, syncDuration = 6, 4500 * time.Millisecond
		var workers sync.WaitGroup
		defer workers.Wait()
		var clients []*kvclient.Client
		for range clientCount {
			clients = append(clients, cluster.NewClient())
		}
		cluster.syncDuration.Store(int64(syncDuration))
		defer cluster.startCommits()()
		require.NoError(t, requireReturn(t, 12*clientCount*syncDuration, func() error {
			for index, client := range clients {
				workers.Go(func() {
					_, err := commit(t.Context(), client, newAddition(index%3, 1), kvclient.Delete(getGroup((index+1)%3), nil), kvclient.Delete(getGroup((index+2)%3), nil))
					assert.NoError(t, err)
				})
			}
			workers.Wait()
			return nil
		}))
		for index := range 3 {
			require.EqualValues(t, clientCount/3, readCounter(t, clients[0], index))
		}
	})
}

func TestTransactionWithAnUnavailableParticipantFailsBesideSlowRanges(t *testing.T) {
	runSlowSyncCluster(t, func(t *testing.T, cluster *slowSyncCluster) {
		const syncDuration = 1500 * time.Millisecond
		client, reader := cluster.NewClient(), cluster.NewClient()
		cluster.dropRequests(0, 2)
		cluster.syncDuration.Store(int64(syncDuration))
		defer cluster.startCommits()()
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() {
			time.Sleep(kvclient.DefaultTimeout * 2 / 3)
			for startTime := time.Now(); time.Since(startTime) < kvclient.DefaultTimeout/3; time.Sleep(100 * time.Millisecond) {
				readTime := time.Now()
				_, err := reader.Get(t.Context(), getGroup(1), testKey)
				assert.NoError(t, err)
				assert.Less(t, time.Since(readTime), syncDuration, "the available participant is still locked")
			}
		})
		require.ErrorIs(t, requireReturn(t, clientTimeout+4*syncDuration, func() error {
			_, err := commit(t.Context(), client, newAddition(0, 1), newAddition(1, 1), newAddition(2, 1))
			return err
		}), kvclient.ErrUnavailable)
		cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		for index := range 3 {
			require.Zero(t, readCounter(t, client, index))
		}
	})
}

func TestWaitForALockWithAnUnavailableAnchorFailsInASlowRange(t *testing.T) {
	deletion := kvclient.Delete(getGroup(1), testKey)
	for name, operations := range map[string][]*wire.Operation{
		"read": nil, "one range": {deletion}, "prepare": {newAddition(0, 1), deletion}, "coordinated commit": {deletion, newAddition(0, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowSyncCluster(t, func(t *testing.T, cluster *slowSyncCluster) {
				const syncDuration = 1500 * time.Millisecond
				client := cluster.NewClient()
				cluster.dropRequests(1, 2)
				id, err := client.NewRequestID(t.Context())
				require.NoError(t, err)
				prepare := &wire.PrepareRequest{AttemptId: id, RequestId: id, AnchorGroup: getGroup(2), Operations: []*wire.Operation{newAddition(1, 1)}}
				_, err = client.Execute(t.Context(), &wire.RangeRequest{Group: getGroup(1), Body: &wire.RangeRequest_Prepare{Prepare: prepare}})
				require.NoError(t, err)
				cluster.syncDuration.Store(int64(syncDuration))
				defer cluster.startCommits()()
				// The longest case completes a step in its first attempt, and again in its second.
				require.ErrorIs(t, requireReturn(t, clientTimeout+10*syncDuration, func() (err error) {
					if operations == nil {
						_, err = client.Get(t.Context(), getGroup(1), testKey)
					} else {
						_, err = commit(t.Context(), client, operations...)
					}
					return err
				}), kvclient.ErrUnavailable)
			})
		})
	}
}

func TestReservationsWaitWhileTheirQueueAdvances(t *testing.T) {
	const reservationDuration = time.Second
	for name, turnDuration := range map[string]time.Duration{"released": reservationDuration * 3 / 4, "expired": 2 * reservationDuration} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
				const clientCount = 60
				var workers sync.WaitGroup
				startTime := time.Now()
				for range clientCount {
					client := cluster.NewClient()
					workers.Go(func() {
						reservation, err := client.Reserve(t.Context(), getGroup(0), testKey, reservationDuration)
						if assert.NoError(t, err) {
							time.Sleep(turnDuration)
							_, err = client.Commit(t.Context(), &wire.Transaction{AnchorGroup: getGroup(0), Operations: []*wire.Operation{newAddition(0, 1)}, ReservationId: reservation.GetID()})
							assert.NoError(t, err)
						}
					})
				}
				workers.Wait()
				require.EqualValues(t, clientCount, readCounter(t, cluster.NewClient(), 0))
				require.Greater(t, time.Since(startTime), kvclient.DefaultTimeout)
			})
		})
	}
}

func TestSharedAppendsBehindASlowLinkDoNotExpire(t *testing.T) {
	runCluster(t, testcluster.Config{}, 0, func(t *testing.T, cluster *testcluster.Cluster) {
		const appendCount = 36
		client, leaderIndex, startTime := cluster.NewClient(), cluster.WaitForLeader(appendGroup), time.Now()
		cluster.IsolateNode((leaderIndex + 1) % 3)
		defer cluster.Heal()
		cluster.Network.LimitBandwidth(cluster.GetNodeName((leaderIndex+2)%3), 20_000)
		defer cluster.Network.LimitBandwidth(cluster.GetNodeName((leaderIndex+2)%3), 0)
		var appenders sync.WaitGroup
		for range appendCount {
			appenders.Go(func() {
				_, err := client.Commit(t.Context(), buildSharedAppend(make([]byte, wire.MaxSharedAppendLength/2+1)))
				assert.NoError(t, err)
			})
		}
		appenders.Wait()
		header, err := client.Get(t.Context(), appendGroup, headerKey)
		require.NoError(t, err)
		require.EqualValues(t, appendCount*(wire.MaxSharedAppendLength/2+1), header.GetField(wire.ExtentFieldLength))
		require.Greater(t, time.Since(startTime), 2*wire.OutcomeRetention)
	})
}
