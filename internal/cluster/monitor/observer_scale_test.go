package monitor

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/cluster/gossip"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/rpc/memnet"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// buildView returns a cluster in which range R is led by node R modulo nodeCount, and followed by the next two.
func buildView(nodeCount, rangeCount uint64) *wire.ClusterStatusResponse {
	view := &wire.ClusterStatusResponse{}
	for index := range nodeCount {
		record := &wire.NodeRecord{NodeId: index + 1, Address: fmt.Sprint("node", index)}
		view.Nodes = append(view.Nodes, &wire.ClusterStatusResponse_Node{Record: record, Liveness: uint32(gossip.Live)})
	}
	width := math.MaxUint64 / rangeCount
	for index := range rangeCount {
		descriptor := &wire.RangeDescriptor{RangeId: index, FirstGroup: index * width, LastGroup: (index+1)*width - 1}
		for offset := range uint64(3) {
			descriptor.Replicas = append(descriptor.Replicas, &wire.ReplicaDescriptor{NodeId: (index+offset)%nodeCount + 1})
		}
		view.Routes = append(view.Routes, &wire.Route{Range: descriptor, LeaderNodeId: index%nodeCount + 1})
	}
	view.Routes[rangeCount-1].Range.LastGroup = math.MaxUint64
	return view
}

// The nodes are stubs. Every tenth answers pings but no call, which is the slowest way to fail.
func TestStatusOfThousandNodesWaitsForOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, rangeCount = 1000, 90_000
		network, view := memnet.New(1), buildView(nodeCount, rangeCount)
		for index, node := range view.Nodes {
			server, err := rpc.NewServer(rpc.ServerConfig{Network: network.NewEndpoint(node.Record.Address), Address: node.Record.Address})
			require.NoError(t, err)
			defer server.Close()
			health := &wire.NodeHealthResponse{NodeId: node.Record.NodeId, SeesMajority: true, RangeSizeBytes: map[uint64]int64{}}
			for rangeID := uint64(index); rangeID < rangeCount; rangeID += nodeCount {
				health.RangeSizeBytes[rangeID] = 1 << 30
			}
			rpc.Handle(server, MethodGetClusterStatus, func(context.Context, *wire.ClusterStatusRequest, *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
				return view, nil, nil
			})
			rpc.Handle(server, MethodGetHealth, func(ctx context.Context, _ *wire.NodeHealthRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
				if index%10 == 9 {
					<-ctx.Done()
				}
				return health, nil, ctx.Err()
			})
			server.Start()
		}
		client := rpc.NewClient(rpc.ClientConfig{Network: network.NewEndpoint("client")})
		defer client.Close()

		startTime := time.Now()
		status, err := Observe(t.Context(), client, []string{"node0"})
		require.NoError(t, err)
		assert.Less(t, time.Since(startTime), reportTimeout+time.Second)
		require.Len(t, status.Ranges, rangeCount)
		assert.Zero(t, status.UnavailableRangeCount)
		unresponsiveCount, totalBytes := 0, int64(0)
		for _, node := range status.Nodes {
			require.Equal(t, []int{270, 90}, []int{node.ReplicaCount, node.LeaderCount})
			if totalBytes += node.RangeBytes; !node.HasAnswered {
				unresponsiveCount++
			}
		}
		assert.Equal(t, 100, unresponsiveCount)
		assert.EqualValues(t, 3*81_000<<30, totalBytes)
		t.Logf("the view has %d bytes", view.SizeVT())
	})
}
