package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// See journal/append-batching.md.
const (
	// maxSharedAppendLength keeps a batch from being limited by its bytes. Longer appends commit in parallel.
	maxSharedAppendLength = 4 << 10
	// batchTimeout bounds the wait for the callers of the last batch to append again.
	batchTimeout = time.Millisecond
)

// errBatchFailed means that a shared commit had no effect, and that each of its appends may succeed alone.
var errBatchFailed = errors.New("batch of appends did not commit")

// appendKey identifies the appends that may share a commit.
type appendKey struct {
	inode             uint64
	encodedOperations string
}

// appendTable joins the concurrent inline appends to one file into one extent
// and one commit. A range applies its commands one at a time, so their number
// limits the appends to a file.
type appendTable struct {
	mutex sync.Mutex
	// queues holds the queues that have an owner.
	queues map[appendKey]*appendQueue
}

// appendQueue has one owner at a time, which alone commits for it.
type appendQueue struct {
	operations []*wire.Operation
	// waiting has one element for each blocked caller.
	waiting []*queuedAppend
	// filled, if not nil, is closed when waiting has expectedCount elements.
	filled        chan struct{}
	expectedCount int
}

type queuedAppend struct {
	data []byte
	// requestID is set, under appendTable.mutex, when the append leaves the queue.
	requestID *wire.RequestID
	// result and err are valid once done is closed.
	done   chan struct{}
	result *Result
	err    error
}

// appendInline commits extent at once if its queue has no owner. Otherwise it
// shares the owner's next commit with the other appends that wait.
func (s *Store) appendInline(ctx context.Context, inode uint64, request WriteRequest, extent *wire.Extent) (*Result, error) {
	key := appendKey{inode, string(encodeMessage(&wire.Transaction{Operations: request.Operations}))}
	if queued := s.appends.admitAppend(key, extent.Data, request.Operations); queued == nil {
		defer s.passAppendQueue(key)
		if result, err := s.commitInline(ctx, buildSharedChange(inode, request, extent)); !errors.Is(err, ErrTooLarge) {
			return result, err
		}
	} else if result, err := s.waitForAppend(ctx, key, queued); !errors.Is(err, errBatchFailed) {
		return result, err
	}
	return s.commitInline(ctx, buildChange(inode, request, extent))
}

// buildSharedChange lets the leader join the append with those of other clients. Near the
// largest file size it fails with ErrTooLarge although the append alone may fit.
func buildSharedChange(inode uint64, request WriteRequest, extent *wire.Extent) change {
	write := buildChange(inode, request, extent)
	if !slices.ContainsFunc(request.Operations, func(operation *wire.Operation) bool { return operation.Group != inode }) {
		write.mayShareCommand, write.appendLength = true, wire.MaxSharedAppendLength
	}
	return write
}

// admitAppend returns nil if the caller has become the owner of the queue.
func (t *appendTable) admitAppend(key appendKey, data []byte, operations []*wire.Operation) *queuedAppend {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	if queue == nil {
		t.queues[key] = &appendQueue{operations: operations}
		return nil
	}
	queued := &queuedAppend{data: data, done: make(chan struct{})}
	if queue.waiting = append(queue.waiting, queued); queue.filled != nil && len(queue.waiting) >= queue.expectedCount {
		close(queue.filled)
		queue.filled = nil
	}
	return queued
}

// expectAppends returns a channel that is closed once appendCount more appends wait.
func (t *appendTable) expectAppends(key appendKey, appendCount int) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	queue.filled, queue.expectedCount = make(chan struct{}), len(queue.waiting)+appendCount
	return queue.filled
}

// releaseQueue ends the caller's ownership and returns true, unless an append waits.
func (t *appendTable) releaseQueue(key appendKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.queues[key].waiting) > 0 {
		return false
	}
	delete(t.queues, key)
	return true
}

// takeBatch assigns requestID to the oldest appends that fit in one inline extent. The caller owns the queue.
func (t *appendTable) takeBatch(key appendKey, requestID *wire.RequestID) (batch []*queuedAppend, operations []*wire.Operation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	batchLength := 0
	for _, queued := range queue.waiting {
		if batchLength += len(queued.data); batchLength > wire.MaxSharedAppendLength {
			break
		}
		queued.requestID, batch = requestID, append(batch, queued)
	}
	queue.waiting = slices.Delete(queue.waiting, 0, len(batch))
	return batch, queue.operations
}

// withdrawAppend removes queued if it still waits, and otherwise returns the ID of its commit, if any.
func (t *appendTable) withdrawAppend(key appendKey, queued *queuedAppend) *wire.RequestID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if queue := t.queues[key]; queue != nil {
		queue.waiting = slices.DeleteFunc(queue.waiting, func(other *queuedAppend) bool { return other == queued })
	}
	return queued.requestID
}

// passAppendQueue ends the caller's ownership, or continues it in the background until no append waits.
func (s *Store) passAppendQueue(key appendKey) {
	commitBatches := func() {
		for isReleased := false; !isReleased; isReleased = s.appends.releaseQueue(key) {
			s.commitBatch(key)
		}
	}
	if !s.appends.releaseQueue(key) && !s.tasks.StartTask(commitBatches) {
		commitBatches() // The store is closed, so each commit fails at once.
	}
}

// commitBatch uses no caller's context, because one cancellation must not fail the other appends.
func (s *Store) commitBatch(key appendKey) {
	ctx, cancel := context.WithTimeout(s.lifetime, s.kv.GetTimeout())
	defer cancel()
	requestID, err := s.kv.NewRequestID(ctx)
	batch, operations := s.appends.takeBatch(key, requestID)
	extent := &wire.Extent{}
	for _, queued := range batch {
		extent.Data = append(extent.Data, queued.data...)
	}
	extent.Length = int64(len(extent.Data))
	var result *Result
	if err == nil && len(batch) > 0 {
		request := WriteRequest{IsAppend: true, Length: extent.Length, Operations: operations}
		result, err = s.attemptInline(ctx, requestID, buildSharedChange(key.inode, request, extent))
	}
	if errors.Is(err, kvclient.ErrAborted) || errors.Is(err, errBacklog) || errors.Is(err, ErrTooLarge) {
		err = errBatchFailed
	}
	filled := s.appends.expectAppends(key, len(batch))
	followingLength := extent.Length
	for _, queued := range batch {
		if queued.err = err; err == nil {
			followingLength -= int64(len(queued.data))
			queued.result = &Result{Header: result.Header.CloneVT(), Values: result.Values}
			queued.result.Header.Fields[wire.ExtentFieldLength] -= followingLength
		}
		close(queued.done)
	}
	// Without this wait the callers would form two batches, each of which waits for the other.
	select {
	case <-filled:
	case <-time.After(batchTimeout):
	}
}

// waitForAppend ends like any commit when ctx ends: the client settles the
// request before its next call on the inode. That may abort the batch.
func (s *Store) waitForAppend(ctx context.Context, key appendKey, queued *queuedAppend) (*Result, error) {
	ctx, cancel := context.WithTimeout(ctx, s.kv.GetTimeout())
	defer cancel()
	select {
	case <-queued.done:
		return queued.result, queued.err
	case <-ctx.Done():
	}
	if requestID := s.appends.withdrawAppend(key, queued); requestID != nil {
		s.kv.SettleInBackground(&wire.Transaction{Id: requestID, AnchorGroup: key.inode, Operations: []*wire.Operation{buildTouch(key.inode)}})
	}
	return nil, fmt.Errorf("append to inode %#x: %w: %w", key.inode, kvclient.ErrUnavailable, ctx.Err())
}
