package kvserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

// FuzzRequest sends a request to every node, and expects that they all keep serving.
func FuzzRequest(f *testing.F) {
	group, id := getGroup(0), &wire.RequestID{Timestamp: time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC).UnixNano(), SenderId: 1, Sequence: 1}
	write := kvclient.WriteExtent(group, testKey, &wire.WriteExtent{Extent: &wire.Extent{Length: 1, Data: []byte{1}}})
	for _, request := range []*wire.RangeRequest{
		{Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Id: id, AnchorGroup: group, Operations: []*wire.Operation{write, newAddition(1, 1)}}}},
		{Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{Reads: []*wire.Read{{Group: group, Key: testKey}}}}},
		{Body: &wire.RangeRequest_ReadBytes{ReadBytes: &wire.ReadBytesRequest{Prefix: testKey, Length: 1}}},
		{Body: &wire.RangeRequest_Watch{Watch: &wire.WatchRequest{Key: testKey}}},
		{Body: &wire.RangeRequest_Settle{Settle: &wire.SettleRequest{Id: id}}},
		{Body: &wire.RangeRequest_Heartbeat{Heartbeat: &wire.HeartbeatRequest{Id: id}}},
		{Body: &wire.RangeRequest_Hold{Hold: &wire.HoldRequest{LastGroup: group}}},
		{Body: &wire.RangeRequest_Prepare{Prepare: &wire.PrepareRequest{AttemptId: id, RequestId: id, AnchorGroup: getGroup(1), Operations: []*wire.Operation{write}}}},
		{Body: &wire.RangeRequest_Resolve{Resolve: &wire.ResolveRequest{AttemptId: id, CommitTimestamp: id.Timestamp}}},
		{Body: &wire.RangeRequest_Checksum{Checksum: &wire.ChecksumRequest{Timestamp: 1}}},
	} {
		request.Group = group
		encoded, err := request.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request := &wire.RangeRequest{}
		if request.UnmarshalVT(encoded) != nil {
			return
		}
		runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
			client := cluster.NewClient()
			requireCommit(t, client, newAddition(0, 1))
			for _, address := range cluster.ListAddresses() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, _ = cluster.Admin.Call(ctx, address, kvclient.MethodExecute, request, &wire.RangeResponse{}, nil) // Any answer is correct.
				cancel()
			}
			requireCommit(t, client, kvclient.Put(group, testKey, &wire.Value{Fields: []int64{7}}))
			require.EqualValues(t, 7, readCounter(t, client, 0))
		})
	})
}
