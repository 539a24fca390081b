package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// See journal/design/append-batching.md.
const (
	// maxSharedAppendLength keeps a batch from being limited by its bytes. Longer appends commit in parallel.
	maxSharedAppendLength = 4 << 10
	// batchTimeout without a new append ends the wait for the callers of the last batch.
	batchTimeout = time.Millisecond
)

// errBatchFailed means that a shared commit had no effect, and that each of its appends may succeed alone.
var errBatchFailed = errors.New("batch of appends did not commit")

// appendKey identifies the appends that may share a commit.
type appendKey struct {
	inode             uint64
	encodedOperations string
}

// appendBatcher joins the concurrent inline appends to one file into one extent
// and one commit. A range applies its commands one at a time, so their number
// limits the appends to a file.
type appendBatcher = concurrent.Batcher[appendKey, queuedAppend, *Result]

type queuedAppend struct {
	data []byte
	// requestID is set when a batch takes the append.
	requestID *wire.RequestID
}

// appendInline commits extent at once if no other append is in progress. Otherwise
// it shares the next commit with the other appends that wait.
func (s *Store) appendInline(ctx context.Context, inode uint64, request WriteRequest, extent *wire.Extent) (*Result, error) {
	key := appendKey{inode, string(encodeMessage(&wire.Transaction{Operations: request.Operations}))}
	if queued := s.appends.Admit(key, queuedAppend{data: extent.Data}, len(extent.Data)); queued == nil {
		defer s.appends.PassSlot(key, s.tasks, func() { s.commitBatch(key, request.Operations) })
		ctx, endRun := s.appends.BeginRun(ctx, key)
		result, err := s.commitInline(ctx, buildSharedChange(inode, request, extent))
		if endRun(err == nil); !errors.Is(err, ErrTooLarge) {
			return result, err
		}
	} else if result, err := s.waitForAppend(ctx, key, queued); !errors.Is(err, errBatchFailed) {
		return result, err
	}
	return s.commitInline(ctx, buildChange(inode, request, extent))
}

// buildSharedChange lets the leader join the append with the appends of other clients. Near the
// largest file size it fails with ErrTooLarge although the append alone may fit.
func buildSharedChange(inode uint64, request WriteRequest, extent *wire.Extent) change {
	write := buildChange(inode, request, extent)
	if !slices.ContainsFunc(request.Operations, func(operation *wire.Operation) bool { return operation.Group != inode }) {
		write.mayShareCommand, write.appendLength = true, wire.MaxSharedAppendLength
	}
	return write
}

// commitBatch uses no caller's context, because one cancellation must not fail the other appends.
func (s *Store) commitBatch(key appendKey, operations []*wire.Operation) {
	ctx, endRun := s.appends.BeginRun(s.lifetime, key)
	ctx, cancel := clock.WithCallTimeout(ctx, s.kv.GetTimeout())
	defer cancel()
	startTime := time.Now()
	requestID, err := s.kv.NewRequestID(ctx)
	batch := s.appends.TakeBatch(key, func(taken *queuedAppend) { taken.requestID = requestID })
	extent := &wire.Extent{}
	for _, queued := range batch {
		extent.Data = append(extent.Data, queued.Request.data...)
	}
	extent.Length = int64(len(extent.Data))
	var result *Result
	if err == nil && len(batch) > 0 {
		request := WriteRequest{IsAppend: true, Length: extent.Length, Operations: operations}
		result, err = s.attemptInline(ctx, requestID, buildSharedChange(key.inode, request, extent))
	}
	endRun(result != nil)
	if errors.Is(err, kvclient.ErrAborted) || errors.Is(err, errBacklog) || errors.Is(err, ErrTooLarge) {
		err = errBatchFailed
	}
	filled := s.appends.ExpectRequests(key, len(batch))
	followingLength := extent.Length
	for _, queued := range batch {
		var own *Result
		if err == nil {
			followingLength -= int64(len(queued.Request.data))
			own = &Result{Header: result.Header.CloneVT(), Values: result.Values}
			own.Header.Fields[wire.ExtentFieldLength] -= followingLength
		}
		queued.Complete(own, err)
	}
	s.waitForNextBatch(key, filled, time.Since(startTime))
}

// waitForNextBatch returns when filled is closed, when appends stop arriving, or about commitDuration later.
// A caller that misses the next batch waits for two commits, so the callers would otherwise form two batches.
func (s *Store) waitForNextBatch(key appendKey, filled <-chan struct{}, commitDuration time.Duration) {
	for startTime := time.Now(); ; {
		waitingCount := s.appends.CountWaiting(key)
		select {
		case <-filled:
			return
		case <-time.After(batchTimeout):
		}
		if s.appends.CountWaiting(key) <= waitingCount || time.Since(startTime) >= commitDuration {
			return
		}
	}
}

// waitForAppend ends like any commit when ctx ends: the client settles the
// request before its next call on the inode. That may abort the batch.
func (s *Store) waitForAppend(ctx context.Context, key appendKey, queued *concurrent.Queued[queuedAppend, *Result]) (*Result, error) {
	ctx, cancel := clock.WithCallTimeout(ctx, s.kv.GetTimeout())
	defer cancel()
	defer queued.BeginWait(ctx)()
	select {
	case <-queued.Done:
		return queued.Response, queued.Err
	case <-ctx.Done():
	}
	s.appends.Withdraw(key, queued)
	if requestID := queued.Request.requestID; requestID != nil {
		s.kv.SettleInBackground(&wire.Transaction{Id: requestID, AnchorGroup: key.inode, Operations: []*wire.Operation{buildTouch(key.inode)}})
	}
	return nil, fmt.Errorf("append to inode %#x: %w: %w", key.inode, kvclient.ErrUnavailable, ctx.Err())
}
