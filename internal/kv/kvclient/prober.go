package kvclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A prober adds slowProbeDelay to its retries once the range has been unavailable for longer than a failover.
	failoverDuration = 2 * time.Second
	slowProbeDelay   = 200 * time.Millisecond
	// followerRetryInterval limits the wait of a call that a follower can answer without a leader.
	followerRetryInterval = 500 * time.Millisecond
)

// proberTable limits the retries of a client to one sequence for each unavailable range, whatever the number of calls.
//
// A prober repeats an empty read until a leader answers, and the range's calls wait for the answer. None of
// those calls can be the probe, because the leader may hold a call for a lock or a watch.
type proberTable struct {
	client *Client
	mutex  sync.Mutex
	// probers maps a range ID to its running prober.
	probers map[uint64]*prober
}

type prober struct {
	cancel   context.CancelFunc
	finished chan struct{}
	progress *clock.CallProgress
	// proberTable.mutex guards these fields.
	waiterCount int
	lastError   error
}

func newProberTable(client *Client) *proberTable {
	return &proberTable{client: client, probers: map[uint64]*prober{}}
}

// isRangeFailure reports whether a failed attempt has reached no leader, so that any other request would have failed too.
func isRangeFailure(refusal *wire.RangeError, err error) bool {
	isTransportFailure := errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrUnreachable)
	dependsOnRequest := errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, rpc.ErrTooLarge)
	return refusal.GetCode() == wire.RangeError_MISROUTED || isTransportFailure && !dependsOnRequest
}

// waitForLeader returns once call should be retried or ctx has ended. Its result is the error of the last probe that failed, or nil.
func (t *proberTable) waitForLeader(ctx context.Context, descriptor *wire.RangeDescriptor, call rangeCall) error {
	var followerRetry <-chan time.Time
	if call.acceptsFollower || call.request.GetReadBytes() != nil {
		followerRetry = time.After(followerRetryInterval)
	}
	running := t.addWaiter(descriptor, call.request.Group)
	defer clock.BeginCallWait(ctx, func() *clock.CallProgress { return running.progress })()
	select {
	case <-running.finished:
	case <-followerRetry:
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if running.waiterCount--; running.waiterCount == 0 {
		// Reads that retry at a follower return soon. A new prober would count its attempts from 0, and delay HasBlockedCall.
		time.AfterFunc(followerRetryInterval/2, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if running.waiterCount == 0 {
				t.removeProberLocked(descriptor.RangeId, running)
			}
		})
	}
	return running.lastError
}

// addWaiter starts a prober for group unless the range has one.
func (t *proberTable) addWaiter(descriptor *wire.RangeDescriptor, group uint64) *prober {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	running := t.probers[descriptor.RangeId]
	if running == nil {
		ctx, cancel := context.WithCancel(t.client.lifetime)
		ctx, progress := clock.WithCallProgress(ctx)
		running = &prober{cancel: cancel, progress: progress, finished: make(chan struct{})}
		t.probers[descriptor.RangeId] = running
		t.client.startBackground(func() {
			t.sendProbes(ctx, running, descriptor, group)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.removeProberLocked(descriptor.RangeId, running)
			close(running.finished)
		})
	}
	running.waiterCount++
	return running
}

func (t *proberTable) removeProberLocked(rangeID uint64, running *prober) {
	running.cancel()
	if t.probers[rangeID] == running {
		delete(t.probers, rangeID)
	}
}

// sendProbes returns once a leader has answered, the range has split or no retry can succeed. The waiters' next attempts find out which.
func (t *proberTable) sendProbes(ctx context.Context, running *prober, descriptor *wire.RangeDescriptor, group uint64) {
	startTime := time.Now()
	_, _, _ = t.client.executeCall(ctx, rangeCall{
		request: &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{}}},
		isProbe: true,
		checkAttempt: func(context.Context) error {
			if current := t.client.routes.Find(group).GetRange(); current.GetFirstGroup() != descriptor.FirstGroup || current.GetLastGroup() != descriptor.LastGroup {
				return errRangeSplit
			}
			return nil
		},
		afterFailure: func(_ *wire.RangeError, err error) {
			t.mutex.Lock()
			running.lastError = err
			t.mutex.Unlock()
			if time.Since(startTime) >= failoverDuration {
				clock.Sleep(ctx, slowProbeDelay)
			}
		},
	})
}
