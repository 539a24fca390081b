package kvclient

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

// requestQueues distinguishes a request that waits behind the client's earlier requests to a node from one that is
// stuck. Later requests do not count, so a stuck request times out on a busy client too. The zero value is ready for use.
type requestQueues struct {
	// progress maps a node ID to the *transferProgress of its slow requests.
	progress sync.Map
}

// beginRequest extends the call timeouts of ctx whenever nodeID completes an earlier request, until endRequest.
func (q *requestQueues) beginRequest(ctx context.Context, nodeID uint64, timeout time.Duration) (endRequest func(hasSucceeded bool)) {
	startTime := time.Now()
	endWait := clock.BeginQueueWait(ctx, func() time.Time {
		if time.Since(startTime) < slowTransferDuration {
			return time.Time{}
		}
		return q.getProgress(nodeID).getLastEarlierEndTime(startTime)
	})
	return func(hasSucceeded bool) {
		if endWait(); hasSucceeded && time.Since(startTime) >= slowTransferDuration {
			q.getProgress(nodeID).recordTransfer(startTime, timeout)
		}
	}
}

func (q *requestQueues) getProgress(nodeID uint64) *transferProgress {
	progress, _ := q.progress.LoadOrStore(nodeID, &transferProgress{})
	return progress.(*transferProgress)
}
