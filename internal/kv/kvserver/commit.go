package kvserver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/machine"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// commitTransaction decides a transaction whose anchor is in this range.
// attachment holds the bytes of its payload, if it has one.
func (r *rangeServer) commitTransaction(ctx context.Context, transaction *wire.Transaction, attachment *buffer.Buffer) (*wire.Outcome, error) {
	payloads, err := r.stagePayload(ctx, transaction, attachment)
	if err != nil {
		return nil, err
	}
	// Followers need their own attachment budgets to append the entry, so none is held while waiting for them.
	rpc.ReleaseAttachment(ctx)
	for {
		descriptor := r.replica.GetDescriptor()
		if !descriptor.ContainsGroup(transaction.AnchorGroup) {
			return nil, machine.ErrOutOfBounds
		}
		if !r.replica.IsLeader() {
			return nil, replication.ErrNotLeader
		}
		if err := r.store.checkSpace(descriptor, transaction); err != nil {
			return nil, err
		}
		var result *machine.Result
		if slices.ContainsFunc(transaction.Operations, func(operation *wire.Operation) bool { return !descriptor.ContainsGroup(operation.Group) }) {
			result, err = r.runAttempt(ctx, descriptor, transaction)
		} else {
			commit := &wire.CommitCommand{RequestId: transaction.Id, Operations: transaction.Operations}
			result, err = r.proposeUntilUnlocked(ctx, newCommitCommand(transaction, commit), nil, payloads...)
		}
		if err == nil {
			return result.Outcome, nil
		}
		if !errors.Is(err, machine.ErrAttemptAborted) {
			return nil, err
		}
	}
}

func newCommitCommand(transaction *wire.Transaction, commit *wire.CommitCommand) *wire.Command {
	return &wire.Command{Group: transaction.AnchorGroup, Body: &wire.Command_Commit{Commit: commit}}
}

// stagePayload stores the payload of transaction here, even on a follower, which then need not pull it.
func (r *rangeServer) stagePayload(ctx context.Context, transaction *wire.Transaction, attachment *buffer.Buffer) ([]*wire.PayloadReference, error) {
	if len(transaction.Operations) == 0 || transaction.Operations[0].GetPut().GetPayload() == nil {
		return nil, nil
	}
	reference := transaction.Operations[0].GetPut().Payload
	if length := len(attachment.Bytes()); length != int(reference.Length) {
		return nil, fmt.Errorf("%w: the attachment has %d bytes, expected %d", errInvalidRequest, length, reference.Length)
	}
	// Only this refusal tells a writer that a follower has moved. The new one
	// would otherwise wait for each of its payloads, and then pull it.
	for _, replica := range r.replica.GetDescriptor().Replicas {
		if len(transaction.PayloadNodeIds) > 0 && !slices.Contains(transaction.PayloadNodeIds, replica.NodeId) && r.replica.IsLeader() {
			return nil, fmt.Errorf("the payload is not sent to the replica on node %016x: %w", replica.NodeId, machine.ErrOutOfBounds)
		}
	}
	defer slowlog.BeginStep().End(ctx, "write the payload")
	return []*wire.PayloadReference{reference}, r.store.payloads.Stage(ctx, reference, attachment)
}
