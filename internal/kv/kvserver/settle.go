package kvserver

import (
	"context"
	"sync"
	"time"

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
	// finished is closed when the coordinator will propose no more commits for the attempt.
	finished chan struct{}
}

// attemptSet holds the running attempts of a node.
type attemptSet struct {
	senderID uint64
	mutex    sync.Mutex
	sequence uint64
	running  map[wire.RequestKey]*attempt
	// requestLocks maps the wire.RequestKey of a request to the channel that its unlock closes.
	requestLocks sync.Map
}

func (s *attemptSet) beginAttempt(requestID *wire.RequestID, timestamp int64, cancel context.CancelFunc) *attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence++
	id := &wire.RequestID{Timestamp: timestamp, SenderId: s.senderID, Sequence: s.sequence}
	started := &attempt{id: id, requestID: requestID, cancel: cancel, finished: make(chan struct{})}
	s.running[id.GetKey()] = started
	return started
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
	unlocked := make(chan struct{})
	for {
		otherUnlocked, isLocked := s.requestLocks.LoadOrStore(requestID.GetKey(), unlocked)
		if !isLocked {
			return func() {
				s.requestLocks.Delete(requestID.GetKey())
				close(unlocked)
			}, nil
		}
		select {
		case <-otherUnlocked.(chan struct{}):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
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
