package kvclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// startScriptedNode returns a client of a node that gives its transactions the responses in order, and commits all later ones.
func startScriptedNode(t *testing.T, responses ...*wire.RangeResponse) (*kvclient.Client, *atomic.Int64) {
	const address, nodeID = "node:1", 1
	network, transactionCount := memnet.New(1), &atomic.Int64{}
	server, err := rpc.NewServer(rpc.ServerConfig{Network: network.NewEndpoint("node"), Address: address})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	rpc.Handle(server, kvclient.MethodLocate, func(context.Context, *wire.LocateRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		route := &wire.Route{Range: &wire.RangeDescriptor{LastGroup: 99, Replicas: []*wire.ReplicaDescriptor{{NodeId: nodeID}}}, LeaderNodeId: nodeID}
		return &wire.LocateResponse{Routes: []*wire.Route{route}, Addresses: []*wire.NodeAddress{{NodeId: nodeID, Address: address}}}, nil, nil
	})
	rpc.Handle(server, kvclient.MethodExecute, func(_ context.Context, request *wire.RangeRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
		if request.GetTransaction() != nil {
			if index := transactionCount.Add(1) - 1; index < int64(len(responses)) {
				return responses[index], nil, nil
			}
		}
		return &wire.RangeResponse{Timestamp: 1, Outcome: &wire.Outcome{Status: wire.Outcome_COMMITTED}}, nil, nil
	})
	server.Start()
	rpcClient := rpc.NewClient(rpc.ClientConfig{Network: network.NewEndpoint("client")})
	t.Cleanup(rpcClient.Close)
	client := kvclient.New(kvclient.Config{RPC: rpcClient, SeedAddresses: []string{address}})
	t.Cleanup(client.Close)
	return client, transactionCount
}

// A machine that was frozen between two attempts sees what the client sees here: the outcome has expired, and no time has passed.
func TestExpiredRequestIsRepeatedOnlyIfNoAttemptCanHaveCommitted(t *testing.T) {
	expired := &wire.RangeResponse{Outcome: &wire.Outcome{Status: wire.Outcome_EXPIRED}}
	unavailable, misrouted := &wire.RangeResponse{Error: &wire.RangeError{}}, &wire.RangeResponse{Error: &wire.RangeError{Code: wire.RangeError_MISROUTED}}
	for name, test := range map[string]struct {
		responses  []*wire.RangeResponse
		otherGroup uint64
		isRepeated bool
	}{
		"first attempt":             {responses: []*wire.RangeResponse{expired}, isRepeated: true},
		"after a wrong route":       {responses: []*wire.RangeResponse{misrouted, expired}, isRepeated: true},
		"after an unknown outcome":  {responses: []*wire.RangeResponse{unavailable, misrouted, expired}},
		"after another coordinator": {responses: []*wire.RangeResponse{misrouted, expired}, otherGroup: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, transactionCount := startScriptedNode(t, test.responses...)
				_, err := client.Commit(t.Context(), &wire.Transaction{Operations: []*wire.Operation{kvclient.Delete(0, nil), kvclient.Delete(test.otherGroup, nil)}})
				if test.isRepeated {
					require.NoError(t, err)
					require.EqualValues(t, len(test.responses)+1, transactionCount.Load())
				} else {
					require.ErrorIs(t, err, kvclient.ErrUnavailable)
					require.EqualValues(t, len(test.responses), transactionCount.Load())
				}
			})
		})
	}
}
