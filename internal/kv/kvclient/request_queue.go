package kvclient

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// leaderCheckInterval is the period in which a slow request compares its node with the cached leader.
const leaderCheckInterval = 250 * time.Millisecond

// sendQueuedAttempt is sendAttempt for a request that may wait behind others on the connection to nodeID. That wait
// causes no timeout. It ends if the cached route gets another leader, as it does when an earlier request is refused.
func (c *Client) sendQueuedAttempt(ctx context.Context, route *wire.Route, nodeID uint64, request *wire.RangeRequest) (*wire.RangeResponse, *buffer.Buffer, error) {
	if getMethod(request) != MethodExecute {
		return c.sendAttempt(ctx, nodeID, request) // A watch waits for an event, and a read of bytes reports its own progress.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if group, needsLeader := request.Group, request.GetChecksum() == nil; needsLeader && nodeID == route.LeaderNodeId {
		defer time.AfterFunc(leaderCheckInterval, func() {
			for isWaiting := true; isWaiting; isWaiting = clock.Sleep(ctx, leaderCheckInterval) {
				if leaderNodeID := c.routes.Find(group).GetLeaderNodeId(); leaderNodeID != 0 && leaderNodeID != nodeID {
					cancel()
				}
			}
		}).Stop()
	}
	endRequest := c.requestQueues.beginRequest(ctx, nodeID, c.timeout)
	response, attachment, err := c.sendAttempt(ctx, nodeID, request)
	endRequest(err == nil)
	return response, attachment, err
}

// requestQueues distinguishes a request that waits behind the client's earlier requests to a node from one that is
// stuck. Later requests do not count, so a stuck request times out on a busy client too. The zero value is ready for use.
type requestQueues struct {
	// progress maps a node ID to the *clock.TransferProgress of its slow requests.
	progress sync.Map
}

// beginRequest extends the call timeouts of ctx whenever nodeID completes an earlier request, until endRequest.
func (q *requestQueues) beginRequest(ctx context.Context, nodeID uint64, timeout time.Duration) (endRequest func(hasSucceeded bool)) {
	startTime := time.Now()
	endWait := clock.BeginQueueWait(ctx, func() time.Time {
		if time.Since(startTime) < clock.SlowTransferDuration {
			return time.Time{}
		}
		return q.getProgress(nodeID).GetLastEarlierEndTime(startTime)
	})
	return func(hasSucceeded bool) {
		if endWait(); hasSucceeded && time.Since(startTime) >= clock.SlowTransferDuration {
			q.getProgress(nodeID).RecordTransfer(startTime, timeout)
		}
	}
}

func (q *requestQueues) getProgress(nodeID uint64) *clock.TransferProgress {
	progress, _ := q.progress.LoadOrStore(nodeID, &clock.TransferProgress{})
	return progress.(*clock.TransferProgress)
}
