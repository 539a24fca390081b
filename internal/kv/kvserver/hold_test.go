package kvserver_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func sendHoldRequest(t *testing.T, client *kvclient.Client, action wire.HoldRequest_Action, holdID uint64) error {
	hold := &wire.HoldRequest{Action: action, HoldId: holdID, LastGroup: getGroup(0)}
	_, err := client.Execute(t.Context(), &wire.RangeRequest{Group: getGroup(0), Body: &wire.RangeRequest_Hold{Hold: hold}})
	return err
}

func TestListingsOfManyClientsShareAHold(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		const abandonedCount = 4200
		client := cluster.NewClient()
		// These stand for the listings of clients that die.
		var acquisitions sync.WaitGroup
		for range abandonedCount {
			acquisitions.Go(func() {
				holdID := wire.MakeShareableHoldID(rand.Uint64(), client.GetObservedTimestamp())
				assert.NoError(t, sendHoldRequest(t, client, wire.HoldRequest_ACQUIRE, holdID))
			})
		}
		acquisitions.Wait()
		var snapshots []*kvclient.ReadSnapshot
		for range 3 {
			requireCommit(t, client, newAddition(0, 1))
			snapshot, err := cluster.NewClient().HoldShared(t.Context(), getGroup(0))
			require.NoError(t, err)
			snapshots = append(snapshots, snapshot)
		}
		requireCommit(t, client, newAddition(0, 1))
		snapshots[0].Release()
		commonID, _ := (&wire.HoldRequest{}).FindCommonHoldID(getGroup(0))
		require.ErrorIs(t, sendHoldRequest(t, client, wire.HoldRequest_RELEASE, commonID), kvclient.ErrInvalidRequest)

		time.Sleep(3 * time.Minute)
		require.Equal(t, 1, cluster.CountHolds(getGroup(0)))
		for index, snapshot := range snapshots[1:] {
			results, err := snapshot.Read(t.Context(), kvclient.ReadKey(getGroup(0), testKey))
			require.NoError(t, err)
			require.EqualValues(t, index+2, results[0].Value.GetField(0))
			snapshot.Release()
		}
		cluster.WaitUntil("the common hold has expired", func() bool { return cluster.CountHolds(getGroup(0)) == 0 })
	})
}
