package kvserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// pushDelay is how long a waiter expects a lock to be released without its help.
const pushDelay = 10 * time.Millisecond

var (
	// pushTimeout makes a waiter that cannot reach the anchor check that its own replica still leads.
	pushTimeout = detector.Timeout{Base: 2 * attemptWaitTimeout, RoundTripCount: 4}
	// probeTimeout bounds what an unreachable anchor adds to the wait of its prepare.
	probeTimeout = detector.Timeout{Base: 250 * time.Millisecond, RoundTripCount: 2}
)

var errAttemptFinished = errors.New("the attempt of the prepare is no longer running")

// youngestRequestID stands for a waiter that holds no lock, and so need not abort anyone.
var youngestRequestID = &wire.RequestID{Timestamp: math.MaxInt64}

// lockWaiter is one request that waits for locks. It calls finish when it has its result.
type lockWaiter struct {
	server *rangeServer
	// lockHolderID is the waiter's request if it holds locks, and otherwise nil.
	lockHolderID *wire.RequestID
	// prepare is nil unless the waiter is a prepare.
	prepare *wire.PrepareRequest
	// queued has an entry for each group on which the request has waited. With only the
	// last, new prepares would lock one group again while the request waits for another.
	queued map[uint64]*queuedWaiter
	// maxQueuedCount is the highest length of queued. Each rise restarts the request's timeouts, which its groups therefore bound.
	maxQueuedCount int
	// startTimestamp is the node's timestamp at the first wait. Only the requests from before it are ahead of the waiter.
	startTimestamp int64
}

func (w *lockWaiter) finish() {
	for _, queued := range w.queued {
		w.server.waiters.removeWaiter(queued)
	}
	w.queued = nil
}

// joinQueues adds the group of lock to w.queued, and gives all entries the priority of the wait for lock.
func (w *lockWaiter) joinQueues(ctx context.Context, lock *statemachine.Lock) {
	queued := map[uint64]*queuedWaiter{lock.Group: nil}
	maps.Copy(queued, w.queued)
	for group := range queued {
		queued[group] = w.server.waiters.addWaiter(ctx, group, cmp.Or(w.lockHolderID, lock.Prepare.RequestId), w.lockHolderID != nil)
	}
	w.finish()
	w.queued = queued
	if len(queued) > max(w.maxQueuedCount, 1) {
		w.maxQueuedCount = len(queued)
		clock.RecordProgress(ctx)
	}
}

// leaveOtherQueues removes all entries of w.queued except the one of group.
func (w *lockWaiter) leaveOtherQueues(group uint64) {
	for otherGroup, queued := range w.queued {
		if otherGroup != group {
			w.server.waiters.removeWaiter(queued)
			delete(w.queued, otherGroup)
		}
	}
}

// waitForLock returns when lock may be gone, or the replica does not lead. An earlier
// repetition of the waiter's command would achieve nothing, but count as progress in a slow range.
func (w *lockWaiter) waitForLock(ctx context.Context, lock *statemachine.Lock) error {
	defer slowlog.BeginStep().End(ctx, "wait for a lock")
	w.joinQueues(ctx, lock)
	if w.startTimestamp == 0 {
		w.startTimestamp = w.server.store.clock.getTimestamp()
	}
	for isHeld := true; isHeld; isHeld = w.server.isLockHeld(lock) {
		if err := w.pushHolder(ctx, lock); err != nil {
			return err
		}
		if !w.server.replica.IsLeader() {
			return nil
		}
	}
	if lock.Prepare.RequestId.GetTimestamp() <= w.startTimestamp {
		clock.RecordProgress(ctx)
	}
	return nil
}

func (r *rangeServer) isLockHeld(lock *statemachine.Lock) (isHeld bool) {
	err := r.replica.View(func(*wire.RangeDescriptor) error {
		isHeld = r.FindLock(lock.Group, lock.AttemptId) == lock
		return nil
	})
	return isHeld && err == nil
}

// pushHolder returns when lock may be gone, its anchor has answered that the attempt is running, or pushTimeout has passed.
func (w *lockWaiter) pushHolder(ctx context.Context, lock *statemachine.Lock) error {
	waiterID := cmp.Or(w.lockHolderID, youngestRequestID)
	select {
	case <-lock.Released():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pushDelay):
	}
	if w.prepare != nil && lock.Continuation == nil && !waiterID.IsYoungerThan(lock.Prepare.RequestId) && w.isAttemptFinished(ctx) {
		return errAttemptFinished
	}
	router := w.server.store.router
	delay := max(router.GetRangeDelay(lock.Group), router.GetRangeDelay(lock.Prepare.GetAnchorGroup()))
	pushContext, cancel := clock.WithKeepaliveTimeout(ctx, pushTimeout.Scale(delay))
	defer cancel()
	// A waiter that finished its push first would lose the keys to the next attempt of the transaction that it wounded.
	go func() {
		select {
		case <-lock.Released():
			cancel()
		case <-pushContext.Done():
		}
	}()
	if err := w.server.store.pushLock(pushContext, lock, waiterID); pushContext.Err() == nil {
		return err
	}
	if errors.Is(pushContext.Err(), context.DeadlineExceeded) {
		w.leaveOtherQueues(lock.Group) // A lock whose anchor is unavailable must block no further group.
	}
	return ctx.Err()
}

// isAttemptFinished reports whether the prepare has arrived late, and is false if its anchor does not answer.
// Such a prepare must abort no attempt, because each retry can cause another in every participant. See journal/design/late-prepares.md.
func (w *lockWaiter) isAttemptFinished(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout.Scale(w.server.store.router.GetRangeDelay(w.prepare.AnchorGroup)))
	defer cancel()
	probe := &wire.SettleRequest{Id: w.prepare.AttemptId, IsProbe: true}
	outcome, err := w.server.store.router.Execute(ctx, &wire.RangeRequest{Group: w.prepare.AnchorGroup, Body: &wire.RangeRequest_Settle{Settle: probe}})
	return err == nil && outcome.Status == wire.Outcome_EXPIRED
}

// pushLock asks the anchor of lock for the outcome, and resolves the lock if there is one.
func (s *Store) pushLock(ctx context.Context, lock *statemachine.Lock, waiterID *wire.RequestID) error {
	if lock.Continuation != nil {
		return s.resolveGroup(ctx, lock.Group, lock.AttemptId, 0)
	}
	settle := &wire.SettleRequest{Id: lock.AttemptId, WaiterId: waiterID}
	outcome, err := s.router.Execute(ctx, &wire.RangeRequest{Group: lock.Prepare.AnchorGroup, Body: &wire.RangeRequest_Settle{Settle: settle}})
	if err != nil {
		return fmt.Errorf("wait for a lock on group %#x: %w", lock.Group, err)
	}
	if outcome.Status == wire.Outcome_IN_PROGRESS {
		return nil
	}
	select {
	case <-lock.Released():
		return nil
	default:
		return s.resolveGroup(ctx, lock.Group, lock.AttemptId, getCommitTimestamp(outcome))
	}
}

// getCommitTimestamp returns the argument with which to resolve an attempt that has outcome.
// An EXPIRED attempt has no commit record, so it never committed or is already resolved.
func getCommitTimestamp(outcome *wire.Outcome) int64 {
	if outcome.Status != wire.Outcome_COMMITTED {
		return 0
	}
	return outcome.Timestamp
}

func (s *Store) resolveGroup(ctx context.Context, group uint64, attemptID *wire.RequestID, commitTimestamp int64) error {
	resolve := &wire.ResolveRequest{AttemptId: attemptID, CommitTimestamp: commitTimestamp}
	_, err := s.router.Execute(ctx, &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_Resolve{Resolve: resolve}})
	return err
}

func (r *rangeServer) prepareGroup(ctx context.Context, group uint64, prepare *wire.PrepareRequest) (*wire.Outcome, error) {
	result, err := r.proposeUntilUnlocked(ctx, &wire.Command{Group: group, Body: &wire.Command_Prepare{Prepare: prepare}}, prepare.RequestId)
	if err != nil {
		return nil, err
	}
	return result.Outcome, nil
}
