package kvserver

import (
	"context"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxRunningAppendCount is the number of commands in progress for one queue. Fewer make
// larger batches, and make an append wait longer for the next. See journal/design/metadata-scale.md.
const maxRunningAppendCount = 3

// appendKey identifies the appends that may share a command.
type appendKey struct {
	group uint64
	// encodedOperations holds the header's key, and every operation after the first.
	encodedOperations string
}

// appendBatcher joins the appends of many clients to one extent map into one command and
// one extent. A range applies one command at a time, and later deletes one extent at a time.
type appendBatcher = concurrent.Batcher[appendKey, *wire.Transaction, *wire.Outcome]

type queuedAppend = concurrent.Queued[*wire.Transaction, *wire.Outcome]

func newAppendBatcher() *appendBatcher {
	return &appendBatcher{MaxSlotCount: maxRunningAppendCount, MaxBatchLength: wire.MaxSharedAppendLength}
}

func getAppendedData(transaction *wire.Transaction) []byte {
	return transaction.Operations[0].GetWriteExtent().GetExtent().GetData()
}

// commitSharedAppend is commitTransaction for a transaction with MayShareCommand.
func (r *rangeServer) commitSharedAppend(ctx context.Context, transaction *wire.Transaction) (*wire.Outcome, error) {
	shared := &wire.Transaction{Operations: append([]*wire.Operation{{Key: transaction.Operations[0].Key}}, transaction.Operations[1:]...)}
	encoded, err := shared.MarshalVT()
	if err != nil {
		return nil, err
	}
	key := appendKey{transaction.AnchorGroup, string(encoded)}
	queued := r.appends.Admit(key, transaction, len(getAppendedData(transaction)))
	if queued == nil {
		defer r.appends.PassSlot(key, r.store.tasks, func() { r.commitAppendBatch(key) })
		ctx, endRun := r.appends.BeginRun(ctx, key)
		outcome, err := r.commitTransaction(ctx, transaction)
		endRun(err == nil)
		return outcome, err
	}
	if err := r.waitForAppendBatch(ctx, queued); err != nil {
		return nil, err
	}
	if errors.Is(queued.Err, statemachine.ErrNotShared) {
		return r.commitTransaction(ctx, transaction)
	}
	return queued.Response, queued.Err
}

func (r *rangeServer) waitForAppendBatch(ctx context.Context, queued *queuedAppend) error {
	defer queued.BeginWait(ctx)()
	select {
	case <-queued.Done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.store.lifetime.Done():
		return errClosed
	}
}

func (r *rangeServer) commitAppendBatch(key appendKey) {
	batch := r.appends.TakeBatch(key, nil)
	if len(batch) == 0 {
		return
	}
	ctx, endRun := r.appends.BeginRun(r.store.lifetime, key)
	outcomes, err := r.proposeAppends(ctx, batch)
	if endRun(err == nil); err != nil {
		outcomes = make([]*wire.Outcome, len(batch))
	}
	for index, queued := range batch {
		queued.Complete(outcomes[index], err)
	}
}

func (r *rangeServer) proposeAppends(ctx context.Context, batch []*queuedAppend) ([]*wire.Outcome, error) {
	first, commit := batch[0].Request, &wire.CommitCommand{}
	var data []byte
	for _, queued := range batch {
		appended := getAppendedData(queued.Request)
		data = append(data, appended...)
		commit.SharedAppends = append(commit.SharedAppends, &wire.SharedAppend{RequestId: queued.Request.Id, Length: int64(len(appended))})
	}
	write := &wire.WriteExtent{Mode: wire.WriteExtent_APPEND, Extent: &wire.Extent{Length: int64(len(data)), Data: data}}
	commit.Operations = slices.Clone(first.Operations)
	commit.Operations[0] = kvclient.WriteExtent(first.AnchorGroup, first.Operations[0].Key, write)
	releaseSpace, err := r.admitTransaction(ctx, r.replica.GetDescriptor(), &wire.Transaction{AnchorGroup: first.AnchorGroup, Operations: commit.Operations})
	if err != nil {
		return nil, err
	}
	defer releaseSpace()
	// The command has no sender, so it recalls the leases of all clients.
	result, err := r.proposeCommand(ctx, newCommitCommand(first, commit))
	if err != nil {
		return nil, err
	}
	return result.SharedOutcomes, nil
}
