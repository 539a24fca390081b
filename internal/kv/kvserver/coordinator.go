package kvserver

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxParallelParticipants limits the requests that one attempt has in flight.
const maxParallelParticipants = 64

// attemptTimeout makes a coordinator that cannot reach one participant release the others. It restarts
// with each keepalive, so it ends no attempt that a leader is replicating, however slowly.
// Its round trips are the round trips of a new connection, a prepare and two replications.
var attemptTimeout = detector.Timeout{Base: 3 * time.Second, RoundTripCount: 6}

// participant is the part of a transaction in one group of another range.
type participant struct {
	group      uint64
	operations []*wire.Operation
	// indexes gives the index of each operation in the transaction.
	indexes []uint32
}

// stallHistory holds the steps in which attemptTimeout has ended the attempts of a request. A later attempt
// must not restart the client's timeout by repeating the steps that had already succeeded.
type stallHistory struct {
	// participant is the last one that has stalled, or nil. The next attempt prepares it first. It holds no lock meanwhile, and so needs no timeout.
	participant *participant
	// hasCommitStalled is true once the anchor's entry has stalled. That entry cannot come first, so no later attempt counts as progress.
	hasCommitStalled bool
}

func (h *stallHistory) isStalledParticipant(part *participant) bool {
	return h.participant != nil && h.participant.group == part.group
}

// participantError carries a participant's false condition through an errgroup.
type participantError struct {
	outcome *wire.Outcome
}

func (participantError) Error() string { return "a participant's condition is false" }

// runAttempt tries once to commit a transaction with groups outside descriptor.
// It returns statemachine.ErrAttemptAborted if another attempt may succeed.
func (r *rangeServer) runAttempt(
	ctx context.Context, descriptor *wire.RangeDescriptor, transaction *wire.Transaction, stalls *stallHistory,
) (*statemachine.Result, error) {
	commit, participants := partitionOperations(descriptor, transaction)
	// A deposed coordinator cannot commit, and its client may have no other way to learn that.
	ctx, stop := r.bindToLeadership(ctx)
	defer stop()
	if stalls.hasCommitStalled {
		ctx, _ = clock.WithSeparateCallProgress(ctx)
	}
	unlock, err := r.store.attempts.lockRequest(ctx, transaction.Id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	attemptContext, running := r.store.attempts.beginAttempt(ctx, transaction.Id, max(r.store.clock.getTimestamp(), transaction.Id.Timestamp))
	defer running.cancel()
	commit.AttemptId = running.id

	if index := slices.IndexFunc(participants, stalls.isStalledParticipant); index >= 0 {
		err = r.store.prepareParticipant(attemptContext, running, transaction.AnchorGroup, participants[index])
		participants = slices.Delete(participants, index, index+1)
	}
	attemptContext, cancel := clock.WithKeepaliveTimeout(attemptContext, r.store.getAttemptTimeout(commit, transaction.AnchorGroup))
	defer cancel()
	hasStalled := func() bool { return err != nil && errors.Is(attemptContext.Err(), context.DeadlineExceeded) }
	if err == nil {
		var failed *participant
		if failed, err = r.store.prepareParticipants(attemptContext, running, transaction.AnchorGroup, participants); hasStalled() {
			stalls.participant = failed
		}
	}
	if failure, isFailure := errors.AsType[participantError](err); isFailure {
		commit.Operations, commit.Failure, err = nil, failure.outcome, nil
	}
	var result *statemachine.Result
	if err == nil {
		if result, err = r.proposeUntilUnlocked(attemptContext, newCommitCommand(transaction, commit), transaction.Id); hasStalled() {
			stalls.hasCommitStalled = true
		}
	}
	r.store.attempts.finishAttempt(running)

	record := &wire.LockRow{Group: transaction.AnchorGroup, AttemptId: running.id, ParticipantGroups: commit.ParticipantGroups}
	if err == nil && result.IsAttemptCommitted {
		record.Timestamp = result.Outcome.Timestamp
	}
	isDecided := err == nil
	released := make(chan struct{})
	r.store.startTask(func(ctx context.Context) {
		defer close(released)
		if err := r.completeAttempt(ctx, record, isDecided); err != nil {
			r.store.logger.Debug("resolution is left to the sweep", "anchor_group", record.Group, "error", err)
		}
	})
	if err != nil && ctx.Err() == nil && attemptContext.Err() != nil {
		// The shared locks of the next attempt would coexist with the locks of this one.
		// The older transaction that wounded it would then never find its keys unlocked.
		select {
		case <-released:
		case <-ctx.Done():
		case <-time.After(attemptWaitTimeout):
		}
		return nil, statemachine.ErrAttemptAborted
	}
	if err != nil && errors.Is(context.Cause(ctx), replication.ErrNotLeader) {
		return nil, statemachine.ErrAttemptAborted
	}
	return result, err
}

// bindToLeadership returns a context that also ends, with the cause replication.ErrNotLeader, once the replica does not lead.
func (r *rangeServer) bindToLeadership(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	// Most attempts end before the timer, and so start no goroutine.
	timer := time.AfterFunc(pushDelay, func() {
		for changed := r.replica.WatchLeadership(); r.replica.IsLeader(); changed = r.replica.WatchLeadership() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		cancel(replication.ErrNotLeader)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

func partitionOperations(descriptor *wire.RangeDescriptor, transaction *wire.Transaction) (*wire.CommitCommand, []*participant) {
	commit := &wire.CommitCommand{RequestId: transaction.Id}
	var participants []*participant
	participantByGroup := map[uint64]*participant{}
	for index, operation := range transaction.Operations {
		if descriptor.ContainsGroup(operation.Group) {
			commit.Operations = append(commit.Operations, operation)
			commit.OperationIndexes = append(commit.OperationIndexes, uint32(index))
			continue
		}
		part := participantByGroup[operation.Group]
		if part == nil {
			part = &participant{group: operation.Group}
			participantByGroup[part.group] = part
			participants = append(participants, part)
			commit.ParticipantGroups = append(commit.ParticipantGroups, part.group)
		}
		part.operations = append(part.operations, operation)
		part.indexes = append(part.indexes, uint32(index))
	}
	return commit, participants
}

func (s *Store) getAttemptTimeout(commit *wire.CommitCommand, anchorGroup uint64) time.Duration {
	delay := s.router.GetRangeDelay(anchorGroup)
	for _, group := range commit.ParticipantGroups {
		delay = max(delay, s.router.GetRangeDelay(group))
	}
	return attemptTimeout.Scale(delay)
}

// prepareParticipants locks every participant, or returns the first that has failed.
func (s *Store) prepareParticipants(ctx context.Context, running *attempt, anchorGroup uint64, participants []*participant) (failed *participant, err error) {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelParticipants)
	var firstFailed atomic.Pointer[participant]
	for _, part := range participants {
		workers.Go(func() error {
			err := s.prepareParticipant(ctx, running, anchorGroup, part)
			if err != nil {
				firstFailed.CompareAndSwap(nil, part)
			}
			return err
		})
	}
	err = workers.Wait()
	return firstFailed.Load(), err
}

// prepareParticipant locks part, and raises the node's clock to the timestamp of the lock, so that the commit's timestamp exceeds it.
func (s *Store) prepareParticipant(ctx context.Context, running *attempt, anchorGroup uint64, part *participant) error {
	prepare := &wire.PrepareRequest{AttemptId: running.id, RequestId: running.requestID, AnchorGroup: anchorGroup, Operations: part.operations}
	outcome, err := s.router.Execute(ctx, &wire.RangeRequest{Group: part.group, Body: &wire.RangeRequest_Prepare{Prepare: prepare}})
	if err != nil {
		return err
	}
	s.clock.observeTimestamp(outcome.Timestamp)
	if outcome.Status == wire.Outcome_CONDITION_FAILED {
		outcome.FailedOperationIndex = part.indexes[outcome.FailedOperationIndex]
		return participantError{outcome}
	}
	return nil
}

// completeAttempt resolves the participants of a finished attempt.
//
// With isDecided, the anchor's log has decided the request, so the attempt
// committed at record.Timestamp or never will. Otherwise the attempt is settled first.
func (r *rangeServer) completeAttempt(ctx context.Context, record *wire.LockRow, isDecided bool) error {
	commitTimestamp := record.Timestamp
	if !isDecided {
		outcome, err := r.store.router.Settle(ctx, record.Group, record.AttemptId, false)
		if err != nil {
			return err
		}
		commitTimestamp = getCommitTimestamp(outcome)
	}
	var workers errgroup.Group
	workers.SetLimit(maxParallelParticipants)
	for _, group := range record.ParticipantGroups {
		workers.Go(func() error { return r.store.resolveGroup(ctx, group, record.AttemptId, commitTimestamp) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	if commitTimestamp != 0 {
		r.maintenance.addResolvedAttempt(record.AttemptId)
	}
	return nil
}
