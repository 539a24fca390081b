package kvserver_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// The long timeout stands for one that restarts while the request's queue advances.
func TestRequestDoesNotExpireWhileItsCoordinatorRepeatsIt(t *testing.T) {
	config := testcluster.Config{ConfigureClient: func(config *kvclient.Config) { config.Timeout = 10 * time.Minute }}
	runCluster(t, config, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.TransferLeadership(getGroup(0), 0)
		cluster.TransferLeadership(getGroup(1), 1)
		client := cluster.StartClient()
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			return source == cluster.GetNodeName(0) && method == kvclient.MethodExecute
		}})
		var commits sync.WaitGroup
		commits.Go(func() {
			_, err := commit(t.Context(), client.KV, newAddition(0, 1), newAddition(1, 1))
			assert.NoError(t, err)
		})
		for range 10 {
			time.Sleep(wire.OutcomeRetention / 3)
			requireCommit(t, client.KV, newAddition(0, 0)) // The floor of an idle range does not rise.
		}
		cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		commits.Wait()
		require.EqualValues(t, 1, readCounter(t, client.KV, 1))
		time.Sleep(3 * wire.OutcomeRetention)
		require.Zero(t, countRows(t, cluster, engine.TableRecord, 1))
	})
}

func TestMergeDoesNotExpireARunningRequest(t *testing.T) {
	config := testcluster.Config{ConfigureClient: func(config *kvclient.Config) { config.Timeout = 10 * time.Minute }}
	runCluster(t, config, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		for groupIndex, leaderIndex := range []int{0, 0, 1} {
			cluster.TransferLeadership(getGroup(groupIndex), leaderIndex)
		}
		client := cluster.NewClient()
		cluster.Network.SetMessageFaults(memnet.MessageFaults{DropRequestProbability: 1, Matches: func(source, _ string, method rpc.Method) bool {
			return source == cluster.GetNodeName(0) && method == kvclient.MethodExecute
		}})
		var commits sync.WaitGroup
		commits.Go(func() {
			_, err := commit(t.Context(), client, newAddition(0, 1), newAddition(2, 1))
			assert.NoError(t, err)
		})
		for range 10 {
			time.Sleep(wire.OutcomeRetention / 3)
			requireCommit(t, client, newAddition(1, 0)) // This raises the floor of the anchor's neighbor.
		}
		merger := cluster.GetStore(0).GetHost().GetMerger()
		assert.ErrorContains(t, merger.MergeRanges(t.Context(), getGroup(1)), "is working on a request")
		cluster.Network.SetMessageFaults(memnet.MessageFaults{})
		commits.Wait()
		require.EqualValues(t, 1, readCounter(t, client, 2))
		require.NoError(t, merger.MergeRanges(t.Context(), getGroup(1)))
	})
}

func TestRequestDoesNotExpireWhileItArrives(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		const bytesPerSecond, arrivalSeconds = 32 << 10, 120
		slowClient, otherClient := cluster.StartClient(), cluster.NewClient()
		requireCommit(t, slowClient.KV, newAddition(0, 1))
		cluster.Network.LimitBandwidth(slowClient.Name, bytesPerSecond)
		var puts []*wire.Operation
		for index := range arrivalSeconds {
			puts = append(puts, kvclient.Put(getGroup(0), []byte{byte(index)}, &wire.Value{Data: make([]byte, bytesPerSecond)}))
		}
		var commits sync.WaitGroup
		var commitErr error
		commits.Go(func() { _, commitErr = commit(t.Context(), slowClient.KV, puts...) })
		for range arrivalSeconds / 10 {
			time.Sleep(10 * time.Second)
			requireCommit(t, otherClient, newAddition(0, 1)) // The floor of an idle range does not rise.
		}
		commits.Wait()
		require.NoError(t, commitErr)
	})
}
