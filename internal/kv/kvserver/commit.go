package kvserver

import (
	"context"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// serveTransaction returns the complete outcome of a transaction whose anchor is in this range.
func (r *rangeServer) serveTransaction(ctx context.Context, transaction *wire.Transaction) (outcome *wire.Outcome, err error) {
	r.maintenance.requests.beginRequest(transaction.Id)
	defer func() { r.maintenance.requests.endRequest(transaction.Id, err == nil) }()
	if transaction.MayShareCommand {
		outcome, err = r.commitSharedAppend(ctx, transaction)
	} else {
		outcome, err = r.commitWithinInlineLimit(ctx, transaction)
	}
	if err != nil {
		return nil, err
	}
	return r.completeOutcome(ctx, transaction.AnchorGroup, transaction.Id, outcome)
}

// commitTransaction decides a transaction whose anchor is in this range.
func (r *rangeServer) commitTransaction(ctx context.Context, transaction *wire.Transaction) (*wire.Outcome, error) {
	if err := r.reservations.waitForReservations(ctx, transaction); err != nil {
		return nil, err
	}
	var stalls stallHistory
	for {
		descriptor := r.replica.GetDescriptor()
		if !descriptor.ContainsGroup(transaction.AnchorGroup) {
			return nil, statemachine.ErrOutOfBounds
		}
		if !r.replica.IsLeader() {
			return nil, replication.ErrNotLeader
		}
		releaseSpace, err := r.admitTransaction(ctx, descriptor, transaction)
		if err != nil {
			return nil, err
		}
		var result *statemachine.Result
		if slices.ContainsFunc(transaction.Operations, func(operation *wire.Operation) bool { return !descriptor.ContainsGroup(operation.Group) }) {
			result, err = r.runAttempt(ctx, descriptor, transaction, &stalls)
		} else {
			commit := &wire.CommitCommand{RequestId: transaction.Id, Operations: transaction.Operations}
			r.fairQueue.beginCommit(transaction.Id.GetSenderId())
			result, err = r.proposeUntilUnlocked(ctx, newCommitCommand(transaction, commit), nil)
			r.fairQueue.endCommit(transaction.Id.GetSenderId())
		}
		if releaseSpace(); err == nil {
			return result.Outcome, nil
		}
		if !errors.Is(err, statemachine.ErrAttemptAborted) {
			return nil, err
		}
	}
}

func newCommitCommand(transaction *wire.Transaction, commit *wire.CommitCommand) *wire.Command {
	return &wire.Command{Group: transaction.AnchorGroup, Body: &wire.Command_Commit{Commit: commit}}
}
