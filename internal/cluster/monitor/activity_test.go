package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestActivityOfLargeClusterIsSummed(t *testing.T) {
	nodes, responses := make([]*wire.NodeRecord, 1001), make([]*wire.ActivityResponse, 1001)
	for index := range nodes {
		nodes[index] = &wire.NodeRecord{NodeId: uint64(index + 1), Address: fmt.Sprint("host", index)}
	}
	for index := range 1000 {
		response := &wire.ActivityResponse{
			DurationNanoseconds: int64(2 * time.Second), ReadBytes: 100, WrittenBytes: 10,
			Operations: []*wire.ActivityResponse_Operation{
				{Name: "read", BucketCounts: []uint64{18}}, {Name: "commit", BucketCounts: []uint64{0, 0, 2}, ErrorCount: 1},
			},
			Ranges:  []*wire.ActivityResponse_Range{{RangeId: uint64(index / 2), FirstGroup: wire.FirstDataGroup, LeaderNodeId: 8, RequestCount: uint64(index)}},
			Clients: []*wire.ActivityResponse_Client{{Name: "busy\n", Host: "worker", RequestCount: 2, UploadedBytes: 1 << 20}},
		}
		for offset := range 127 {
			response.Clients = append(response.Clients, &wire.ActivityResponse_Client{Name: fmt.Sprint((index*127 + offset) % 2000), RequestCount: 1})
		}
		responses[index] = response
	}

	activity := SumActivity(nodes, responses, 10)
	assert.Equal(t, []int{1000, 1}, []int{activity.NodeCount, activity.UnresponsiveNodeCount})
	assert.Equal(t, []float64{10_000, 500, 50_000, 5000},
		[]float64{activity.RequestsPerSecond, activity.ErrorsPerSecond, activity.ReadBytesPerSecond, activity.WrittenBytesPerSecond})
	assert.InDelta(t, 60.8e-6, activity.P99Seconds, 1e-8)
	assert.InDelta(t, 48e-6, activity.Operations[1].P50Seconds, 1e-8)
	require.Len(t, activity.Ranges, 10)
	assert.Equal(t, RangeActivity{ID: 499, Space: "data", LeaderAddress: "host7", RequestsPerSecond: 998.5}, activity.Ranges[0])
	require.Len(t, activity.Clients, 10)
	assert.Equal(t, ClientActivity{Name: `"busy\n"`, Host: "worker", RequestsPerSecond: 1000, UploadedBytesPerSecond: 500 << 20}, activity.Clients[0])
}
