package kvserver

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// activityTimeout is the least time without a heartbeat after which a request counts as abandoned.
	activityTimeout = 15 * time.Second
	// attemptWaitTimeout is how long a waiter's question is held before it is told to ask again.
	attemptWaitTimeout = time.Second
)

// attempt is one try at a multi-range transaction that this node coordinates.
type attempt struct {
	id        *wire.RequestID
	requestID *wire.RequestID
	// cancel stops the coordinator's waits. It decides nothing.
	cancel context.CancelFunc
	// progress is shared with the requests that wait for the attempt's locks.
	progress *clock.CallProgress
	// finished is closed when the coordinator will propose no more commits for the attempt.
	finished chan struct{}
}

// attemptSet holds the running attempts of a node.
type attemptSet struct {
	senderID uint64
	mutex    sync.Mutex
	sequence uint64
	running  map[wire.RequestKey]*attempt
	// requestLocks maps the wire.RequestKey of a request to its *requestLock.
	requestLocks sync.Map
}

// requestLock belongs to the copy of a request that is in an attempt.
type requestLock struct {
	unlocked chan struct{}
	progress *clock.CallProgress
}

// beginAttempt returns a context that ends with attempt.cancel, which the caller must also call.
func (s *attemptSet) beginAttempt(ctx context.Context, requestID *wire.RequestID, timestamp int64) (context.Context, *attempt) {
	ctx, progress := clock.WithCallProgress(ctx)
	ctx, cancel := context.WithCancel(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence++
	id := &wire.RequestID{Timestamp: timestamp, SenderId: s.senderID, Sequence: s.sequence}
	started := &attempt{id: id, requestID: requestID, cancel: cancel, progress: progress, finished: make(chan struct{})}
	s.running[id.GetKey()] = started
	return ctx, started
}

func (s *attemptSet) finishAttempt(finished *attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.running, finished.id.GetKey())
	close(finished.finished)
}

func (s *attemptSet) findAttempt(id *wire.RequestID) *attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.running[id.GetKey()]
}

// lockRequest waits until no other copy of requestID is in an attempt. Copies have the same age, so each would abort the other.
func (s *attemptSet) lockRequest(ctx context.Context, requestID *wire.RequestID) (unlock func(), err error) {
	_, progress := clock.WithCallProgress(ctx)
	lock := &requestLock{unlocked: make(chan struct{}), progress: progress}
	for {
		other, isLocked := s.requestLocks.LoadOrStore(requestID.GetKey(), lock)
		if !isLocked {
			return func() {
				s.requestLocks.Delete(requestID.GetKey())
				close(lock.unlocked)
			}, nil
		}
		if err := other.(*requestLock).waitForUnlock(ctx); err != nil {
			return nil, err
		}
	}
}

func (l *requestLock) waitForUnlock(ctx context.Context) error {
	defer clock.BeginCallWait(ctx, func() *clock.CallProgress { return l.progress })()
	select {
	case <-l.unlocked:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// probeAttempt needs no leader lease, because a wrong outcome only makes a coordinator repeat a prepare.
func (r *rangeServer) probeAttempt(group uint64, attemptID *wire.RequestID) (*wire.Outcome, error) {
	switch {
	case !r.replica.GetDescriptor().ContainsGroup(group):
		return nil, statemachine.ErrOutOfBounds
	case !r.replica.IsLeader():
		return nil, replication.ErrNotLeader
	case r.store.attempts.findAttempt(attemptID) == nil:
		return &wire.Outcome{Status: wire.Outcome_EXPIRED}, nil
	default:
		return &wire.Outcome{Status: wire.Outcome_IN_PROGRESS}, nil
	}
}

// settleRequest returns the outcome of a request or an attempt that is anchored at group.
func (r *rangeServer) settleRequest(ctx context.Context, group uint64, settle *wire.SettleRequest) (*wire.Outcome, error) {
	if settle.IsProbe {
		return r.probeAttempt(group, settle.Id)
	}
	if running := r.store.attempts.findAttempt(settle.Id); running != nil {
		if !settle.WaiterId.IsYoungerThan(running.requestID) {
			running.cancel()
		}
		defer clock.BeginCallWait(ctx, func() *clock.CallProgress { return running.progress })()
		select {
		case <-running.finished:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(attemptWaitTimeout):
			return &wire.Outcome{Status: wire.Outcome_IN_PROGRESS}, nil
		}
	}
	outcome, err := r.readOutcome(ctx, group, settle.Id)
	if err != nil || outcome.Status != wire.Outcome_IN_PROGRESS {
		return outcome, err
	}
	if settle.SparesActive {
		if isAbandoned, err := r.isAbandoned(ctx, group, settle.Id, outcome.Timestamp); err != nil || !isAbandoned {
			return outcome, err
		}
	}
	return r.proposeForOutcome(ctx, &wire.Command{Group: group, Body: &wire.Command_Abort{Abort: settle.Id}})
}

func (r *rangeServer) readOutcome(ctx context.Context, group uint64, id *wire.RequestID) (outcome *wire.Outcome, err error) {
	err = r.replica.Read(ctx, func(descriptor *wire.RangeDescriptor) (err error) {
		if !descriptor.ContainsGroup(group) {
			return statemachine.ErrOutOfBounds
		}
		outcome, err = r.GetOutcome(group, id)
		return err
	})
	if err != nil {
		return nil, err
	}
	r.store.clock.observeTimestamp(outcome.Timestamp)
	return outcome, nil
}
