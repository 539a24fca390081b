package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/kv/kvserver"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A node reports at most this many ranges, and this many clients by calls and again by bytes.
	maxReportedRangeCount  = 64
	maxReportedClientCount = 64
)

// handleMeasureActivity subtracts the counters at the start of the call from the counters at its
// end, so the node keeps no state for an observer and does no work without one.
func (i *instance) handleMeasureActivity(ctx context.Context, request *wire.ActivityRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	m, duration := i.services.Load(), time.Duration(request.DurationNanoseconds)
	if m == nil {
		return nil, nil, errNotMember
	}
	if duration <= 0 || duration > monitor.MaxActivityDuration {
		return nil, nil, fmt.Errorf("duration is %v, expected a positive one of at most %v", duration, monitor.MaxActivityDuration)
	}
	startRanges := m.store.ListRanges()
	startTime, start := time.Now(), readRequestCounters(m.store)
	clients := i.server.MeasureClients(func() { clock.Sleep(ctx, duration) })
	response := readRequestCounters(m.store)
	response.DurationNanoseconds = int64(time.Since(startTime))
	subtractRequestCounters(response, start)
	response.Ranges, response.Clients = listBusiestRanges(startRanges, m.store.ListRanges()), listBusiestClients(clients)
	return response, nil, ctx.Err()
}

func readRequestCounters(localStore *kvserver.Store) *wire.ActivityResponse {
	measured := localStore.GetRequestMetrics()
	counters := &wire.ActivityResponse{ReadBytes: measured.ReadBytes.Load(), WrittenBytes: measured.WrittenBytes.Load()}
	for kind := range kvserver.RequestKindCount {
		if operation := &measured.Operations[kind]; kind != kvserver.KindWatch {
			distribution := operation.Durations.GetDistribution()
			counters.Operations = append(counters.Operations, &wire.ActivityResponse_Operation{
				Name: kind.String(), BucketCounts: distribution[:], ErrorCount: operation.ErrorCount.Load(),
			})
		}
	}
	return counters
}

func subtractRequestCounters(end, start *wire.ActivityResponse) {
	end.ReadBytes -= start.ReadBytes
	end.WrittenBytes -= start.WrittenBytes
	for index, operation := range start.Operations {
		end.Operations[index].ErrorCount -= operation.ErrorCount
		for bucketIndex, count := range operation.BucketCounts {
			end.Operations[index].BucketCounts[bucketIndex] -= count
		}
	}
}

func listBusiestRanges(start, end []kvserver.RangeStatus) (ranges []*wire.ActivityResponse_Range) {
	startCounts := map[uint64]uint64{}
	for _, status := range start {
		startCounts[status.Replica.GetDescriptor().RangeId] = status.RequestCount
	}
	for _, status := range end {
		route := status.Replica.GetRoute()
		if startCount := startCounts[route.Range.RangeId]; status.RequestCount > startCount {
			ranges = append(ranges, &wire.ActivityResponse_Range{
				RangeId: route.Range.RangeId, FirstGroup: route.Range.FirstGroup, LeaderNodeId: route.LeaderNodeId, RequestCount: status.RequestCount - startCount,
			})
		}
	}
	slices.SortFunc(ranges, func(a, b *wire.ActivityResponse_Range) int { return cmp.Compare(b.RequestCount, a.RequestCount) })
	return ranges[:min(len(ranges), maxReportedRangeCount)]
}

func listBusiestClients(trafficByClient map[rpc.ClientID]rpc.Traffic) (clients []*wire.ActivityResponse_Client) {
	for clientID, traffic := range trafficByClient {
		clients = append(clients, &wire.ActivityResponse_Client{
			Name: clientID.Name, Host: clientID.Host, RequestCount: traffic.CallCount, UploadedBytes: traffic.ReceivedBytes, DownloadedBytes: traffic.SentBytes,
		})
	}
	if len(clients) <= 2*maxReportedClientCount {
		return clients
	}
	slices.SortFunc(clients, func(a, b *wire.ActivityResponse_Client) int { return cmp.Compare(b.RequestCount, a.RequestCount) })
	slices.SortFunc(clients[maxReportedClientCount:], func(a, b *wire.ActivityResponse_Client) int {
		return cmp.Compare(b.UploadedBytes+b.DownloadedBytes, a.UploadedBytes+a.DownloadedBytes)
	})
	return clients[:2*maxReportedClientCount]
}
