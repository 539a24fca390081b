package kvserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/verify/testcluster"
)

func TestUnknownFieldIsRefusedBeforeItCanStopAReplica(t *testing.T) {
	runCluster(t, testcluster.Config{}, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		client, group, id := cluster.NewClient(), getGroup(0), &wire.RequestID{Timestamp: time.Now().UnixNano()}
		for _, request := range []*wire.RangeRequest{
			{},
			{Body: &wire.RangeRequest_Transaction{Transaction: &wire.Transaction{Id: id, AnchorGroup: group, Operations: []*wire.Operation{newAddition(0, 1), newAddition(1, 1)}}}},
			{Body: &wire.RangeRequest_Prepare{Prepare: &wire.PrepareRequest{AttemptId: id, RequestId: id, AnchorGroup: getGroup(1), Operations: []*wire.Operation{newAddition(0, 1)}}}},
			{Body: &wire.RangeRequest_Resolve{Resolve: &wire.ResolveRequest{AttemptId: id}}},
			{Body: &wire.RangeRequest_Settle{Settle: &wire.SettleRequest{Id: id}}},
			{Body: &wire.RangeRequest_Heartbeat{Heartbeat: &wire.HeartbeatRequest{Id: id}}},
			{Body: &wire.RangeRequest_Hold{Hold: &wire.HoldRequest{LastGroup: group}}},
		} {
			request.Group = group
			require.NoError(t, protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
				message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
				if !isMessage {
					return nil
				}
				message.SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nil))
				defer message.SetUnknown(nil)
				for _, address := range cluster.ListAddresses() {
					response := &wire.RangeResponse{}
					_, err := cluster.Admin.Call(t.Context(), address, kvclient.MethodExecute, request, response, nil)
					require.NoError(t, err)
					require.Equal(t, wire.RangeError_INVALID_REQUEST, response.Error.GetCode(), path.Path)
					require.Contains(t, response.Error.Message, "field 99 of "+message.Descriptor().FullName())
				}
				return nil
			}))
		}
		requireCommit(t, client, newAddition(0, 1))
		require.EqualValues(t, 1, readCounter(t, client, 0))
	})
}
