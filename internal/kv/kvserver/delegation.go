package kvserver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// regrantDelay is how long a group gets no delegation after a request has needed a revocation there.
	regrantDelay = 10 * time.Second
	// maxContendedGroupCount bounds the groups whose last revocation a node remembers.
	maxContendedGroupCount = 4096
	// maxParallelRevocations bounds the memory for the records of fenced logs.
	maxParallelRevocations = 16
)

// RevokeFunc fences the log of a delegation and commits its records. If it returns
// nil, the delegation has ended or has a later checkpoint than the argument.
type RevokeFunc func(context.Context, *wire.Delegation) error

// revocationSet holds the revocations of one node.
type revocationSet struct {
	revoke RevokeFunc
	calls  singleflight.Group
	slots  *semaphore.Weighted
	// progress maps the key of each revocation that has a slot to its *clock.CallProgress.
	progress sync.Map
	// lastAdmitted is the progress of the last revocation that got a slot.
	lastAdmitted atomic.Pointer[clock.CallProgress]
	// contentionTimes holds the time at which a request last met a delegation of each group.
	contentionTimes *lru.Cache[uint64, time.Time]
}

func newRevocationSet(revoke RevokeFunc) *revocationSet {
	contentionTimes, _ := lru.New[uint64, time.Time](maxContendedGroupCount) // Only a non-positive capacity fails.
	return &revocationSet{revoke: revoke, slots: semaphore.NewWeighted(maxParallelRevocations), contentionTimes: contentionTimes}
}

// findProgress returns the progress of the revocation of key, or of the queue in which it waits for a slot.
func (s *revocationSet) findProgress(key string) *clock.CallProgress {
	if progress, hasSlot := s.progress.Load(key); hasSlot {
		return progress.(*clock.CallProgress)
	}
	return s.lastAdmitted.Load()
}

func (s *revocationSet) runRevocation(ctx context.Context, key string, delegation *wire.Delegation) error {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.slots.Release(1)
	ctx, progress := clock.WithCallProgress(ctx)
	s.lastAdmitted.Store(progress)
	s.progress.Store(key, progress)
	defer s.progress.Delete(key)
	return s.revoke(ctx, delegation)
}

// revokeDelegation is a RevokeFunc that shares the work of concurrent callers, and that outlasts ctx.
func (s *Store) revokeDelegation(ctx context.Context, delegation *wire.Delegation) error {
	encodedID := delegation.GetID().GetKey()
	key := string(encodedID[:])
	defer clock.BeginCallWait(ctx, func() *clock.CallProgress { return s.revocations.findProgress(key) })()
	finished := s.revocations.calls.DoChan(key, func() (any, error) {
		if !s.tasks.BeginTask() {
			return nil, errClosed
		}
		defer s.tasks.EndTask()
		return nil, s.revocations.runRevocation(s.lifetime, key, delegation)
	})
	select {
	case result := <-finished:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// revokeConflicts returns true if cause is a *statemachine.DelegatedError and its request
// may be repeated now. Otherwise it returns cause, or the error of a revocation. isContention starts regrantDelay.
func (r *rangeServer) revokeConflicts(ctx context.Context, cause error, isContention bool) (mayRepeat bool, err error) {
	conflict, isConflict := errors.AsType[*statemachine.DelegatedError](cause)
	if !isConflict {
		return false, cause
	}
	defer slowlog.BeginStep().End(ctx, "revoke a write delegation")
	// A node that has lost the leadership for its slow link would finish long after its successor.
	ctx, stop := r.bindToLeadership(ctx)
	defer stop()
	s := r.store
	err = cmp.Or(concurrent.Map(conflict.Delegations, maxParallelRevocations, func(delegation *wire.Delegation) error {
		if isContention {
			s.revocations.contentionTimes.Add(delegation.GetGroup(), time.Now())
		}
		return s.revokeDelegation(ctx, delegation)
	})...)
	if err != nil {
		return false, fmt.Errorf("revoke a write delegation: %w", cmp.Or(context.Cause(ctx), err))
	}
	return true, nil
}

// commitWithDelegation is commitTransaction for a transaction that may have a grant, a checkpoint or both.
func (r *rangeServer) commitWithDelegation(ctx context.Context, transaction *wire.Transaction) (*wire.Outcome, error) {
	if grant := wire.FindGrant(transaction.Operations); grant != nil {
		return r.commitWithGrant(ctx, transaction, grant)
	}
	if checkpoint := wire.FindCheckpoint(transaction.Operations); checkpoint != nil && !checkpoint.EndsDelegation {
		return r.commitCheckpoint(ctx, transaction, checkpoint)
	}
	return r.commitTransaction(ctx, transaction)
}

// commitWithGrant sets the buffer limit of grant, or commits transaction without grant.
func (r *rangeServer) commitWithGrant(ctx context.Context, transaction *wire.Transaction, grant *wire.Delegation) (*wire.Outcome, error) {
	s := r.store
	if contentionTime, isContended := s.revocations.contentionTimes.Peek(grant.GetGroup()); isContended && time.Since(contentionTime) < regrantDelay {
		return r.commitWithoutGrant(ctx, transaction, wire.GrantRefusal_REFUSED_FOR_CONTENTION)
	}
	if r.mayHaveOtherSubscribers(ctx, grant) {
		return r.commitWithoutGrant(ctx, transaction, wire.GrantRefusal_REFUSED_FOR_SUBSCRIBER)
	}
	bufferLimit, finishPromise := s.space.delegations.promiseBuffer(grant.GetID(), s.findLeastRowBytes(ctx, r.replica.GetDescriptor()))
	defer finishPromise()
	if grant.BufferBytes = bufferLimit; bufferLimit == 0 {
		return r.commitWithoutGrant(ctx, transaction, wire.GrantRefusal_REFUSED_FOR_SPACE)
	}
	outcome, err := r.commitTransaction(ctx, transaction)
	// Records notify nobody. A client that subscribes after this test reads the header, and so revokes.
	if outcome.GetIsDelegated() && r.mayHaveOtherSubscribers(ctx, grant) {
		return withRefusal(outcome, wire.GrantRefusal_REFUSED_FOR_SUBSCRIBER), nil
	}
	return outcome, err
}

func (r *rangeServer) commitWithoutGrant(ctx context.Context, transaction *wire.Transaction, refusal wire.GrantRefusal) (*wire.Outcome, error) {
	operations := transaction.Operations[:len(transaction.Operations)-1]
	outcome, err := r.commitTransaction(ctx, &wire.Transaction{Id: transaction.Id, AnchorGroup: transaction.AnchorGroup, Operations: operations})
	if err != nil {
		return nil, err
	}
	return withRefusal(outcome, refusal), nil
}

// withRefusal returns a copy of outcome without a delegation. The client settles a refused delegation, which ends it if it was granted.
func withRefusal(outcome *wire.Outcome, refusal wire.GrantRefusal) *wire.Outcome {
	outcome = outcome.CloneVT()
	outcome.IsDelegated, outcome.GrantRefusal = false, refusal
	return outcome
}

// commitCheckpoint raises the buffer limit if the space permits, and tells the holder whether it may write further records.
func (r *rangeServer) commitCheckpoint(ctx context.Context, transaction *wire.Transaction, checkpoint *wire.Checkpoint) (*wire.Outcome, error) {
	s := r.store
	bufferLimit, finishPromise := s.space.delegations.promiseBuffer(checkpoint.DelegationId, s.findLeastRowBytes(ctx, r.replica.GetDescriptor()))
	defer finishPromise()
	checkpoint.BufferBytes = bufferLimit
	outcome, err := r.commitTransaction(ctx, transaction)
	if outcome.GetStatus() == wire.Outcome_COMMITTED {
		outcome = outcome.CloneVT()
		outcome.IsDelegated = s.space.delegations.canKeepDelegations(outcome.BufferBytes, s.findLeastRowBytes(ctx, r.replica.GetDescriptor()))
	}
	return outcome, err
}

func (r *rangeServer) mayHaveOtherSubscribers(ctx context.Context, grant *wire.Delegation) bool {
	return r.inheritSubscribers(ctx, &wire.Change{Group: grant.GetGroup(), Key: grant.HeaderKey}) != nil ||
		r.store.leases.HasSubscribers(grant.GetID().SenderId, readlease.Key{Group: grant.GetGroup(), Key: string(grant.HeaderKey)})
}

// planRevocations returns the tasks that end the delegations without a log, and without a checkpoint since abandonedTimestamp.
func (r *rangeServer) planRevocations(abandonedTimestamp int64) (tasks []sweepTask) {
	for row := range r.ListDelegations() {
		if row.Timestamp < abandonedTimestamp && len(tasks) < maxRecoveryCount {
			tasks = append(tasks, func(ctx context.Context) error {
				// An unavailable log must not delay the other work of the range.
				ctx, cancel := context.WithTimeout(ctx, sweepInterval)
				defer cancel()
				// The holder of an open log is only slow, or else the leader of the log's range ends the delegation.
				if log, err := r.store.logClient.FindLog(ctx, row.Delegation.Log); err != nil || log != nil {
					return err
				}
				return r.store.revokeDelegation(ctx, row.Delegation)
			})
		}
	}
	return tasks
}

// validateDelegationChange checks the operation at index of transaction, if it is a grant or a checkpoint.
func validateDelegationChange(transaction *wire.Transaction, index int) error {
	operation := transaction.Operations[index]
	grant, checkpoint := operation.GetDelegate(), operation.GetCheckpoint()
	switch {
	case grant == nil && checkpoint == nil:
		return nil
	case transaction.Id == nil || transaction.MayShareCommand || len(operation.Guards) > 0 ||
		slices.ContainsFunc(transaction.Operations, func(other *wire.Operation) bool { return other.Group != transaction.AnchorGroup }):
		return errors.New("a grant or a checkpoint needs an unshared transaction with an ID and one group, and takes no guard")
	case checkpoint != nil && (index > 0 || checkpoint.Sequence < checkpoint.BaseSequence):
		return errors.New("a checkpoint must be the first operation, and its sequence must be at least its base_sequence")
	case checkpoint != nil:
		return validateID(checkpoint.DelegationId)
	case index < len(transaction.Operations)-1 || grant.GetGroup() != operation.Group || !bytes.Equal(grant.HeaderKey, operation.Key):
		return errors.New("a grant must be the last operation, and must name the group and the key of that operation")
	case slices.ContainsFunc(grant.TimestampFieldIndexes, func(fieldIndex uint32) bool { return fieldIndex >= wire.MaxFieldCount }):
		return fmt.Errorf("the timestamp field indexes %v of a grant are not all below %d", grant.TimestampFieldIndexes, wire.MaxFieldCount)
	case slices.ContainsFunc(grant.Requirements, func(requirement *wire.Operation) bool {
		return requirement.Group != operation.Group || requirement.IsMutation()
	}):
		return errors.New("the requirements of a grant may only test keys of its group")
	}
	return validateID(grant.GetID())
}
