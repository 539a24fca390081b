package kvserver_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// callLeader sends request once, as it is, to the leader of its group.
func callLeader(ctx context.Context, cluster *testcluster.Cluster, request *wire.RangeRequest) (*wire.RangeResponse, error) {
	response := &wire.RangeResponse{}
	_, err := cluster.Admin.Call(ctx, cluster.ListAddresses()[cluster.WaitForLeader(request.Group)], kvclient.MethodExecute, request, response, nil)
	return response, err
}

func requireRefusal(t *testing.T, cluster *testcluster.Cluster, request *wire.RangeRequest, expectedText string) {
	t.Helper()
	response, err := callLeader(t.Context(), cluster, request)
	require.NoError(t, err)
	require.Contains(t, response.Error.GetMessage(), expectedText)
}

func newReadRequest(read *wire.ReadRequest) *wire.RangeRequest {
	return &wire.RangeRequest{Group: getGroup(0), Body: &wire.RangeRequest_Read{Read: read}}
}

func TestReaderThatNeverAcknowledgesFailsNoWrite(t *testing.T) {
	for _, extension := range []time.Duration{0, wire.MaxSubscriptionExtension} {
		t.Run(extension.String(), func(t *testing.T) { checkReaderThatNeverAcknowledges(t, int64(extension)) })
	}
}

func checkReaderThatNeverAcknowledges(t *testing.T, extension int64) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 1))
		requireCommit(t, client, kvclient.Put(getGroup(0), wire.SubscriberPrefix(), &wire.Value{Fields: []int64{wire.SubscriberFieldExtension: extension}}))
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			// Each request has a new client ID.
			for clientID := uint64(1); clock.Sleep(ctx, 100*time.Millisecond); clientID++ {
				subscribe := &wire.Subscribe{RegistrationKey: wire.SubscriberPrefix(), ExtensionNanoseconds: extension}
				read := &wire.Read{Group: getGroup(0), Key: testKey, Selection: &wire.Read_Subscribe{Subscribe: subscribe}}
				_, _ = callLeader(ctx, cluster, newReadRequest(&wire.ReadRequest{Reads: []*wire.Read{read}, LeaseClientId: clientID, IsFromReader: true}))
			}
		}()
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err := commit(t.Context(), client, newAddition(0, 1).WithReturnedValue())
		cancel()
		<-stopped
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), wire.SubscriptionDuration, "the writer has not waited for the subscriber")
		require.Less(t, time.Since(startTime), 7*time.Second)
	})
}

func TestUncommittedChangeIsNotPublished(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		change := &wire.Change{Group: getGroup(0), Key: testKey, Timestamp: requireCommit(t, cluster.NewClient(), newAddition(0, 1)).Timestamp + int64(time.Hour)}
		requireRefusal(t, cluster, &wire.RangeRequest{Group: change.Group, Body: &wire.RangeRequest_Watch{Watch: &wire.WatchRequest{PendingChange: change}}}, "pending change")
	})
}

func TestReadsOfOneRequestAreLimitedButNotThoseOfOneCall(t *testing.T) {
	runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.NewClient()
		requireCommit(t, client, newAddition(0, 7))
		reads := slices.Repeat([]*wire.Read{kvclient.ReadKey(getGroup(0), testKey), kvclient.ReadKey(getGroup(0)+1, testKey), kvclient.ReadKey(getGroup(0)+1, nil)}, wire.MaxReadCount-1)
		requireRefusal(t, cluster, newReadRequest(&wire.ReadRequest{Reads: reads}), "the limit is 2048")
		results, err := client.Read(t.Context(), reads...)
		require.NoError(t, err)
		for index, result := range results {
			require.Equal(t, index%3 == 0, result.Value.GetField(0) == 7)
		}
	})
}

func TestSessionsAndPinsOfAReaderAreLimited(t *testing.T) {
	const maxKeyCount, readerID, otherReaderID = 32, 1 << 50, 2 << 50
	newIndexKey := func(id uint64) []byte { return schema.PinIndexKey(id, 1) }
	for _, newKey := range []func(uint64) []byte{schema.HeartbeatKey, schema.EndedSessionKey, newIndexKey, schema.PinKey, schema.SubscriberKey, schema.ViewLeaseKey} {
		runCluster(t, testcluster.Config{}, 1, func(t *testing.T, cluster *testcluster.Cluster) {
			client, group := cluster.NewClient(), getGroup(0)
			requireCommit(t, client, newAddition(0, 1))
			cluster.GetStore(cluster.WaitForLeader(group)).SetMaxReaderKeyCount(maxKeyCount)
			putKey := func(readerID, index uint64) *wire.RangeError {
				time.Sleep(time.Second)
				transaction := &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{kvclient.Put(group, newKey(readerID+index), &wire.Value{})}}
				response, err := callLeader(t.Context(), cluster, &wire.RangeRequest{Group: group, ReaderId: readerID, Body: &wire.RangeRequest_Transaction{Transaction: transaction}})
				require.NoError(t, err)
				return response.Error
			}
			var keyCount uint64
			for ; putKey(readerID, keyCount) == nil; keyCount++ {
				require.Less(t, keyCount, uint64(maxKeyCount))
			}
			// A scan can include the write that has started it, which then counts twice.
			require.GreaterOrEqual(t, keyCount, uint64(maxKeyCount-1))
			require.Nil(t, putKey(readerID, 0), "the heartbeat of an existing session")
			require.Nil(t, putKey(otherReaderID, 0))
			requireCommit(t, client, kvclient.Delete(group, newKey(readerID)))
			cluster.WaitUntil("the deletion has freed the quota", func() bool { return putKey(readerID, keyCount) == nil })
		})
	}
}
