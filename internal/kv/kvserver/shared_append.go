package kvserver

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/machine"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxRunningAppendCount is the number of commands in progress for one queue. Fewer make
// larger batches, and make an append wait longer for the next. See journal/metadata-scale.md.
const maxRunningAppendCount = 3

// appendKey identifies the appends that may share a command.
type appendKey struct {
	group uint64
	// encodedOperations holds the header's key, and every operation after the first.
	encodedOperations string
}

// appendTable joins the appends of many clients to one extent map into one command and
// one extent. A range applies one command at a time, and later deletes one extent at a time.
type appendTable struct {
	mutex sync.Mutex
	// queues holds the queues that have a running command.
	queues map[appendKey]*appendQueue
}

type appendQueue struct {
	runningCount int
	waiting      []*queuedAppend
}

type queuedAppend struct {
	transaction *wire.Transaction
	// outcome and err are valid once done is closed.
	done    chan struct{}
	outcome *wire.Outcome
	err     error
}

func getAppendedData(transaction *wire.Transaction) []byte {
	return transaction.Operations[0].GetWriteExtent().GetExtent().GetData()
}

// admitAppend returns nil if the caller has a running slot, which it must pass to takeBatch.
func (t *appendTable) admitAppend(key appendKey, transaction *wire.Transaction) *queuedAppend {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues = map[appendKey]*appendQueue{}
	}
	queue := t.queues[key]
	if queue == nil {
		queue = &appendQueue{}
		t.queues[key] = queue
	}
	if queue.runningCount < maxRunningAppendCount {
		queue.runningCount++
		return nil
	}
	queued := &queuedAppend{transaction: transaction, done: make(chan struct{})}
	queue.waiting = append(queue.waiting, queued)
	return queued
}

// takeBatch returns the oldest appends that fit in one extent. If none waits, it releases the caller's slot.
func (t *appendTable) takeBatch(key appendKey) (batch []*queuedAppend) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue, length := t.queues[key], 0
	for _, queued := range queue.waiting {
		if length += len(getAppendedData(queued.transaction)); length > wire.MaxSharedAppendLength {
			break
		}
		batch = append(batch, queued)
	}
	if queue.waiting = slices.Delete(queue.waiting, 0, len(batch)); len(batch) == 0 {
		if queue.runningCount--; queue.runningCount == 0 {
			delete(t.queues, key)
		}
	}
	return batch
}

// commitSharedAppend is commitTransaction for a transaction with MayShareCommand.
func (r *rangeServer) commitSharedAppend(ctx context.Context, transaction *wire.Transaction) (*wire.Outcome, error) {
	shared := &wire.Transaction{Operations: append([]*wire.Operation{{Key: transaction.Operations[0].Key}}, transaction.Operations[1:]...)}
	encoded, err := shared.MarshalVT()
	if err != nil {
		return nil, err
	}
	key := appendKey{transaction.AnchorGroup, string(encoded)}
	queued := r.appends.admitAppend(key, transaction)
	if queued == nil {
		defer r.passAppendSlot(key)
		return r.commitTransaction(ctx, transaction, nil)
	}
	select {
	case <-queued.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.store.lifetime.Done():
		return nil, errClosed
	}
	if errors.Is(queued.err, machine.ErrNotShared) {
		return r.commitTransaction(ctx, transaction, nil)
	}
	return queued.outcome, queued.err
}

// passAppendSlot uses the caller's slot for the waiting appends, in the background, until none is left.
func (r *rangeServer) passAppendSlot(key appendKey) {
	if batch := r.appends.takeBatch(key); len(batch) > 0 {
		r.store.startTask(func(ctx context.Context) {
			for ; len(batch) > 0; batch = r.appends.takeBatch(key) {
				outcomes, err := r.proposeAppends(ctx, batch)
				for index, queued := range batch {
					if queued.err = err; err == nil {
						queued.outcome = outcomes[index]
					}
					close(queued.done)
				}
			}
		})
	}
}

func (r *rangeServer) proposeAppends(ctx context.Context, batch []*queuedAppend) ([]*wire.Outcome, error) {
	first, commit := batch[0].transaction, &wire.CommitCommand{}
	if err := r.store.checkSpace(r.replica.GetDescriptor(), first); err != nil {
		return nil, err
	}
	var data []byte
	for _, queued := range batch {
		appended := getAppendedData(queued.transaction)
		data = append(data, appended...)
		commit.SharedAppends = append(commit.SharedAppends, &wire.SharedAppend{RequestId: queued.transaction.Id, Length: int64(len(appended))})
	}
	write := &wire.WriteExtent{Mode: wire.WriteExtent_APPEND, Extent: &wire.Extent{Length: int64(len(data)), Data: data}}
	commit.Operations = slices.Clone(first.Operations)
	commit.Operations[0] = kvclient.WriteExtent(first.AnchorGroup, first.Operations[0].Key, write)
	// The command has no sender, so it recalls the leases of all clients.
	result, err := r.proposeCommand(ctx, newCommitCommand(first, commit))
	if err != nil {
		return nil, err
	}
	return result.SharedOutcomes, nil
}
