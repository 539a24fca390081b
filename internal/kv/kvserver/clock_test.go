package kvserver_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

const (
	year = 365 * 24 * time.Hour
	// maxTimeError exceeds what a request can add to the time.
	maxTimeError = 6 * time.Second
)

// requireCorrectTime commits a time in each of the first rangeCount groups, and returns the last timestamp.
func requireCorrectTime(t *testing.T, client *kvclient.Client, rangeCount int) (timestamp int64) {
	t.Helper()
	for index := range rangeCount {
		outcome := requireCommit(t, client, kvclient.Update(getGroup(index), []byte("time"), kvclient.SetFieldToTimestamp(0)).WithReturnedValue())
		require.WithinDuration(t, time.Now(), time.Unix(0, outcome.Values[0].GetField(0)), maxTimeError)
		require.Equal(t, outcome.Values[0].GetField(0), outcome.GetTime())
		require.Greater(t, outcome.Timestamp, timestamp)
		timestamp = outcome.Timestamp
	}
	return timestamp
}

func requireCorrectTimestamp(t *testing.T, client *kvclient.Client, rangeCount int) {
	t.Helper()
	require.WithinDuration(t, time.Now(), time.Unix(0, requireCorrectTime(t, client, rangeCount)), maxTimeError)
}

func TestOneWrongClockMovesNoTimestamp(t *testing.T) {
	for _, step := range []time.Duration{9 * time.Hour, -9 * time.Hour, 200 * year, 280 * year} {
		for name, applyStep := range map[string]func(cluster *testcluster.Cluster, index int){
			"leader": func(cluster *testcluster.Cluster, index int) { cluster.GetClock(index).StepWall(step) },
			"with a peer down": func(cluster *testcluster.Cluster, index int) {
				cluster.StopNode((index + 1) % cluster.CountNodes())
				time.Sleep(2 * time.Second)
				cluster.GetClock(index).StepWall(step)
			},
			"at a start without peers": func(cluster *testcluster.Cluster, index int) {
				cluster.StopNode(index)
				cluster.GetClock(index).StepWall(step)
				cluster.IsolateNode(index)
				cluster.RestartNode(index)
				time.Sleep(3 * time.Second)
				cluster.Heal()
			},
		} {
			t.Run(step.String()+" "+name, func(t *testing.T) {
				runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
					client, index := cluster.NewClient(), cluster.WaitForLeader(getGroup(0))
					applyStep(cluster, index)
					for range 10 {
						requireCorrectTimestamp(t, client, 2)
						time.Sleep(time.Second)
					}
					cluster.GetClock(index).StepWall(-step)
					requireCorrectTimestamp(t, cluster.NewClient(), 2)
				})
			})
		}
	}
}

func TestTimesAreCorrectAfterAllClocksWereAhead(t *testing.T) {
	for _, step := range []time.Duration{9 * time.Hour, 180 * year} {
		t.Run(step.String(), func(t *testing.T) {
			runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
				client := cluster.NewClient()
				stepClocks := func(step time.Duration) {
					for index := range cluster.CountNodes() {
						cluster.GetClock(index).StepWall(step)
					}
					time.Sleep(time.Second)
				}
				stepClocks(step)
				wrongTimestamp := requireCommit(t, client, newAddition(0, 1)).Timestamp
				require.Greater(t, wrongTimestamp, time.Now().Add(step-time.Minute).UnixNano())
				stepClocks(-step)
				require.Greater(t, requireCorrectTime(t, client, 2), wrongTimestamp)
				time.Sleep(time.Minute)
				requireCorrectTime(t, client, 2)

				cluster.CrashNode(0, 1, 2)
				time.Sleep(time.Minute)
				// A holder of a delegation counts the time of the outage too.
				client.NewTimestamp()
				for index := range cluster.CountNodes() {
					cluster.RestartNode(index)
				}
				requireCorrectTime(t, client, 2)
				requireCorrectTime(t, cluster.NewClient(), 2)
			})
		})
	}
}

// Earlier versions stored any timestamp, so this test proposes one directly.
func TestClusterWithAStoredExtremeTimestampServes(t *testing.T) {
	for _, timestamp := range []int64{3 << 61, 7e18, 9e18} {
		runCluster(t, testcluster.Config{NodeCount: 6}, 4, func(t *testing.T, cluster *testcluster.Cluster) {
			encoded, err := (&wire.Command{Group: getGroup(0), Timestamp: timestamp, Body: &wire.Command_Forget{Forget: &wire.ForgetCommand{}}}).MarshalVT()
			require.NoError(t, err)
			cluster.WaitForLeader(getGroup(0))
			leader, _ := cluster.FindLeader(getGroup(0))
			_, err = leader.Propose(t.Context(), encoded, false)
			require.NoError(t, err)
			client := cluster.NewClient()
			for range 3 {
				require.Greater(t, requireCorrectTime(t, client, 4), timestamp)
				requireCommit(t, client, newAddition(3, 1), newAddition(1, 1))
				time.Sleep(10 * time.Second)
			}
		})
	}
}

func TestNoRequestMovesTheClockFarAhead(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		sendRequests := func(timestamp int64) {
			id, ordinaryID := &wire.RequestID{Timestamp: timestamp}, &wire.RequestID{Timestamp: 1}
			for _, request := range []*wire.RangeRequest{
				{ObservedTimestamp: timestamp},
				{ObservedTimestamp: timestamp, Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{}}},
				{ObservedTimestamp: timestamp, Body: &wire.RangeRequest_Settle{Settle: &wire.SettleRequest{Id: ordinaryID}}},
				{Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{Timestamp: timestamp}}},
				{Body: &wire.RangeRequest_Settle{Settle: &wire.SettleRequest{Id: id, SparesActive: true}}},
				{Body: &wire.RangeRequest_Resolve{Resolve: &wire.ResolveRequest{AttemptId: ordinaryID, CommitTimestamp: timestamp}}},
				{Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Id: id, AnchorGroup: getGroup(0), Operations: []*wire.Operation{newAddition(1, 1)}}}},
			} {
				request.Group = getGroup(0)
				_, err := callLeader(t.Context(), cluster, request)
				require.NoError(t, err)
			}
		}
		for _, timestamp := range []int64{3 << 61, 7e18, math.MaxInt64} {
			sendRequests(timestamp)
			requireCorrectTimestamp(t, client, 2)
		}
		// Small steps must not add up either.
		for range 10 {
			sendRequests(requireCorrectTime(t, client, 2) + int64(3*time.Second))
		}
		requireCorrectTimestamp(t, client, 2)
	})
}

func TestLeasedReadWithASelectionIsRefused(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, kvclient.Put(getGroup(0), testKey, &wire.Value{}), kvclient.Put(getGroup(0), append(testKey[:1:1], 'x'), &wire.Value{}))
		id, err := client.NewRequestID(t.Context())
		require.NoError(t, err)
		requireRefusal(t, cluster, &wire.RangeRequest{
			Group: getGroup(0),
			Body:  &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Id: id, AnchorGroup: getGroup(0)}},
			LeasedReads: []*wire.Read{
				kvclient.ReadKey(getGroup(0), testKey[:2]),
				{Group: getGroup(0), Key: testKey[:1], Selection: &wire.Read_KeyHashScan{KeyHashScan: &wire.KeyHashScan{KeyLimit: 10}}},
			},
		}, "leased read 1 has a selection")
	})
}

func TestStoredTimestampsDecideBetweenTwoClocks(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		requireCorrectTimestamp(t, cluster.NewClient(), 2)
		cluster.CrashNode(0, 1, 2)
		cluster.GetClock(0).StepWall(-9 * time.Hour)
		time.Sleep(time.Minute)
		cluster.RestartNode(0)
		cluster.RestartNode(1)
		client := cluster.NewClient()
		for range 3 {
			requireCorrectTimestamp(t, client, 2)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestSuccessiveEqualClockStepsMoveNoTimestamp(t *testing.T) {
	for _, step := range []time.Duration{9 * time.Hour, -9 * time.Hour} {
		runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
			client := cluster.NewClient()
			cluster.Network.SetLatency(60*time.Millisecond, 0)
			for round := range 2 * cluster.CountNodes() {
				index := round % cluster.CountNodes()
				cluster.GetClock(index).StepWall(step)
				for range 100 {
					time.Sleep(10 * time.Millisecond)
					require.WithinDuration(t, time.Now(), time.Unix(0, cluster.GetStore(index).GetHost().ReadWallTime()), time.Second)
				}
				cluster.GetClock(index).StepWall(-step)
			}
			requireCorrectTimestamp(t, client, 2)
		})
	}
}
