package kvserver

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A read of a header revokes if the nodes of its log have not determined the tail after tailTimeout and minTailAttemptCount.
	// While all of those nodes are reachable, and so only slow, an attempt may last until slowTailTimeout.
	tailTimeout         = 500 * time.Millisecond
	slowTailTimeout     = 5 * time.Second
	minTailAttemptCount = 3
	// tailRetryDelay follows a read that a checkpoint or the end of a delegation has overtaken.
	tailRetryDelay = time.Millisecond
)

// delegatedReads holds the reads of one request that select a delegated header without revoking.
type delegatedReads struct {
	request *wire.ReadRequest
	// delegations holds, by the index of each such read, the delegation as of the snapshot.
	delegations map[int]*wire.Delegation
}

// isHeld reports whether the sender has the records of delegation.
func (d *delegatedReads) isHeld(delegation *wire.Delegation) bool {
	return slices.ContainsFunc(d.request.HeldDelegationIds, delegation.HasID)
}

// admitRead reports whether the read at index can be answered while delegation lasts. d may be nil.
func (d *delegatedReads) admitRead(index int, delegation *wire.Delegation) bool {
	if d == nil {
		return false
	}
	var isAdmitted bool
	switch selection := d.request.Reads[index].Selection.(type) {
	case nil:
		isAdmitted = true
	case *wire.Read_ExtentScan:
		isAdmitted = selection.ExtentScan.AcceptsCheckpoint || d.isHeld(delegation)
	case *wire.Read_Subscribe:
		isAdmitted = selection.Subscribe.IsCanceled || d.request.LeaseClientId == delegation.GetID().SenderId
	}
	if isAdmitted {
		if d.delegations == nil {
			d.delegations = map[int]*wire.Delegation{}
		}
		d.delegations[index] = delegation
	}
	return isAdmitted
}

// checkDelegations returns a *statemachine.DelegatedError if request needs a revocation. It runs under the replica's read lock.
func (r *rangeServer) checkDelegations(request readSnapshotRequest) error {
	// A hold has revoked the delegations that began before its timestamp.
	if request.timestamp != 0 {
		return nil
	}
	if request.delegated != nil {
		clear(request.delegated.delegations)
	}
	var conflicts []*wire.Delegation
	for index, span := range request.spans {
		for _, delegation := range r.FindDelegations(span) {
			if !request.delegated.admitRead(index, delegation) {
				conflicts = append(conflicts, delegation)
			}
		}
	}
	if len(conflicts) > 0 {
		return &statemachine.DelegatedError{Delegations: conflicts}
	}
	return nil
}

// readKeys answers request, and adds to each delegated header what its log holds.
func (r *rangeServer) readKeys(ctx context.Context, request *wire.ReadRequest) ([]*wire.ReadResult, error) {
	var startTime time.Time
	for attemptCount := 1; ; attemptCount++ {
		delegated := &delegatedReads{request: request}
		results, err := r.readStoredKeys(ctx, request, delegated)
		if err != nil || len(delegated.delegations) == 0 {
			return results, err
		}
		if attemptCount == 1 {
			startTime = time.Now()
		}
		unresolved := r.store.overlayLogTails(ctx, startTime, delegated, results)
		switch {
		case len(unresolved) == 0:
			return results, nil
		case !clock.Sleep(ctx, tailRetryDelay):
			return nil, ctx.Err()
		case time.Since(startTime) > tailTimeout && attemptCount >= minTailAttemptCount:
			if _, err := r.revokeConflicts(ctx, &statemachine.DelegatedError{Delegations: unresolved}, false); err != nil {
				return nil, err
			}
			attemptCount = 0
		}
	}
}

// labelResults marks the results of the holder, takes the leases from the results of
// other clients, and returns the indexes of the results that need their log's tail.
func (d *delegatedReads) labelResults(results []*wire.ReadResult) (incompleteIndexes []int) {
	for index, delegation := range d.delegations {
		read, result := d.request.Reads[index], results[index]
		// The timestamp of a checkpoint's entry can exceed the timestamps of later records.
		result.Value = &wire.Value{Timestamp: delegation.VersionTimestamp, Data: result.Value.GetData(), Fields: result.Value.GetFields()}
		switch {
		case read.GetSubscribe() != nil:
		case d.isHeld(delegation):
			result.DelegationId, result.CheckpointSequence = delegation.GetID(), delegation.CheckpointSequence
		default:
			if result.LeaseNanoseconds = 0; read.Selection == nil {
				incompleteIndexes = append(incompleteIndexes, index)
			}
		}
	}
	return incompleteIndexes
}

// overlayLogTails completes results, and returns the delegations for which it could not.
func (s *Store) overlayLogTails(ctx context.Context, startTime time.Time, delegated *delegatedReads, results []*wire.ReadResult) (unresolved []*wire.Delegation) {
	indexes := delegated.labelResults(results)
	if len(indexes) == 0 {
		return nil
	}
	logs := make([]*wire.LogDescriptor, len(indexes))
	for position, index := range indexes {
		logs[position] = delegated.delegations[index].Log
	}
	ctx, cancel := clock.WithSlidingTimeout(ctx, tailTimeout-time.Since(startTime), func() time.Time {
		if time.Since(startTime) >= slowTailTimeout || slices.ContainsFunc(logs, s.logClient.HasUnreachableNode) {
			return startTime
		}
		return time.Now().Add(tailTimeout / 10)
	})
	defer cancel()
	defer slowlog.BeginStep().End(ctx, "read the tails of logs")
	for position, tail := range s.logClient.ReadLogTails(ctx, logs) {
		delegation, result := delegated.delegations[indexes[position]], results[indexes[position]]
		switch {
		case tail != nil && tail.Sequence <= delegation.CheckpointSequence:
		case tail.GetTimestamp() == 0:
			unresolved = append(unresolved, delegation)
		default:
			s.clock.observeTimestamp(tail.Timestamp)
			result.Value = delegation.OverlayHeader(result.Value, tail, s.clock.wall.GetTimestampOffset())
		}
	}
	return unresolved
}
