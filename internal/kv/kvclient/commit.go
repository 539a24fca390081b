package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// HeartbeatInterval is the time between the heartbeats of a long transaction.
const HeartbeatInterval = 2 * time.Second

// commitHeartbeatInterval is the same for a slow commit. It leaves each heartbeat most of wire.OutcomeRetention to arrive.
const commitHeartbeatInterval = wire.OutcomeRetention * 3 / 8

// Commit applies transaction exactly once, and returns its outcome if it committed.
//
// If transaction.Id is nil, Commit uses a new ID. An ID may be passed to only one
// call. After any error but ErrUnavailable, the transaction has had no effect.
//
// The response renews the client's read leases on the keys that it changed, and brings leases on
// the keys of leasedOperations, which are mutations of transaction. A node may omit any of them.
func (c *Client) Commit(ctx context.Context, transaction *wire.Transaction, leasedOperations ...*wire.Operation) (*wire.Outcome, error) {
	if size := transaction.SizeVT(); size > wire.MaxTransactionSize {
		return nil, fmt.Errorf("%w: the transaction has %d bytes, and the limit is %d", ErrInvalidRequest, size, wire.MaxTransactionSize)
	}
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	for _, operation := range transaction.Operations {
		if err := c.unsettled.waitForGroup(ctx, operation.GetGroup()); err != nil {
			return nil, err
		}
	}
	if err := c.waitForHolders(ctx, transaction); err != nil {
		return nil, err
	}
	if transaction.Id != nil {
		return c.commitRequest(ctx, transaction, leasedOperations)
	}
	for {
		id, err := c.NewRequestID(ctx)
		if err != nil {
			return nil, err
		}
		identified := &wire.Transaction{
			Id: id, AnchorGroup: transaction.AnchorGroup, Operations: transaction.Operations,
			MayShareCommand: transaction.MayShareCommand, ReservationId: transaction.ReservationId,
		}
		if outcome, err := c.commitRequest(ctx, identified, leasedOperations); !errors.Is(err, ErrAborted) {
			return outcome, err
		}
	}
}

func (c *Client) commitRequest(ctx context.Context, transaction *wire.Transaction, leasedOperations []*wire.Operation) (*wire.Outcome, error) {
	write := c.cache.beginWrite(transaction, leasedOperations)
	defer write.end()
	call := rangeCall{request: newTransactionRequest(transaction), checkAttempt: findCommitCheck(ctx, transaction.Id)}
	if len(write.leasedReads) > 0 {
		call.request.LeasedReads, call.beforeAttempt = write.leasedReads, c.pollRecalls
	}
	mayHaveApplied := false
	call.afterFailure = func(refusal *wire.RangeError, err error) {
		mayHaveApplied = mayHaveApplied || !isWithoutEffect(transaction, refusal, err)
	}
	startTime, stopHeartbeats := clock.Now(), c.startCommitHeartbeats(ctx, transaction)
	response, _, err := c.executeCall(ctx, call)
	stopHeartbeats()
	if errors.Is(err, ErrAborted) && mayHaveApplied {
		err = fmt.Errorf("%w: an attempt has an unknown outcome, and its repetition was refused: %s", ErrUnavailable, err.Error())
	}
	if err != nil {
		return c.handleCommitError(ctx, transaction, err)
	}
	write.storeResults(response.ReadResults, startTime)
	if err := c.publishChanges(ctx, transaction.ListChanges(response.Outcome), response.PendingChanges); err != nil {
		return nil, err
	}
	// The elapsed time alone does not prove that no attempt has committed, because the clock of a frozen
	// machine omits the pause. It only excludes that a coordinator has repeated the last attempt for as long.
	if response.Outcome.GetStatus() == wire.Outcome_EXPIRED && !mayHaveApplied && clock.Now().Sub(startTime) < wire.OutcomeRetention*3/4 {
		return nil, ErrAborted
	}
	return response.Outcome, getOutcomeError(response.Outcome)
}

// startCommitHeartbeats keeps the ID of transaction from expiring while the call of ctx advances, until stop.
// The leader protects only a request that has arrived. The heartbeats bypass the connection on which it may still be queued.
func (c *Client) startCommitHeartbeats(ctx context.Context, transaction *wire.Transaction) (stop func()) {
	ctx, progress := clock.WithCallProgress(ctx)
	ctx, cancel := context.WithCancel(ctx)
	anchorGroup, id := transaction.AnchorGroup, transaction.Id
	timer := time.AfterFunc(commitHeartbeatInterval, func() {
		heartbeatContext, _ := clock.WithSeparateCallProgress(WithUrgency(ctx))
		for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, commitHeartbeatInterval) {
			if time.Since(progress.GetLastTime()) < c.timeout {
				_ = c.Heartbeat(heartbeatContext, anchorGroup, id) // The commit reports the outcome.
			}
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// isWithoutEffect reports whether an attempt of transaction that has failed with refusal and err cannot have committed.
func isWithoutEffect(transaction *wire.Transaction, refusal *wire.RangeError, err error) bool {
	// A deposed coordinator sends the client to its successor even if it has proposed the commit.
	isCoordinated := slices.ContainsFunc(transaction.Operations, func(operation *wire.Operation) bool { return operation.Group != transaction.AnchorGroup })
	return errors.Is(err, rpc.ErrNotSent) || refusal.GetCode() == wire.RangeError_MISROUTED && !isCoordinated
}

// handleCommitError makes sure that no attempt of a failed commit takes effect later.
func (c *Client) handleCommitError(ctx context.Context, transaction *wire.Transaction, commitError error) (*wire.Outcome, error) {
	if errors.Is(commitError, ErrInvalidRequest) {
		return nil, commitError
	}
	// One node's refusal does not exclude that another node applied an earlier attempt.
	if errors.Is(commitError, ErrNoSpace) {
		outcome, err := c.Settle(ctx, transaction.AnchorGroup, transaction.Id, false)
		if err == nil && outcome.Status == wire.Outcome_ABORTED {
			return nil, commitError
		} else if err == nil {
			changes := transaction.ListChanges(outcome)
			return outcome, cmp.Or(getOutcomeError(outcome), c.publishChanges(ctx, changes, changes))
		}
		commitError = err
	}
	c.SettleInBackground(transaction)
	return nil, commitError
}

// CommitIdempotent applies operations of one group at least once, and stores no outcome.
// A repetition at any later time must be harmless.
func (c *Client) CommitIdempotent(ctx context.Context, operations ...*wire.Operation) (*wire.Outcome, error) {
	if len(operations) == 0 {
		return nil, fmt.Errorf("%w: the transaction has no operation", ErrInvalidRequest)
	}
	transaction := &wire.Transaction{AnchorGroup: operations[0].GetGroup(), Operations: operations}
	response, err := c.executeRequest(ctx, newTransactionRequest(transaction))
	if err != nil {
		return nil, err
	}
	return response.Outcome, getOutcomeError(response.Outcome)
}

// CommitInBackground starts a CommitIdempotent whose failure is harmless.
func (c *Client) CommitInBackground(operations ...*wire.Operation) {
	c.startBackground(func() { _, _ = c.CommitIdempotent(c.lifetime, operations...) })
}

func newTransactionRequest(transaction *wire.Transaction) *wire.RangeRequest {
	return &wire.RangeRequest{Group: transaction.AnchorGroup, Body: &wire.RangeRequest_Transaction{Transaction: transaction}}
}

// Heartbeat keeps id able to commit at anchorGroup. It returns ErrAborted if id no longer can.
func (c *Client) Heartbeat(ctx context.Context, anchorGroup uint64, id *wire.RequestID) error {
	body := &wire.RangeRequest_Heartbeat{Heartbeat: &wire.HeartbeatRequest{Id: id}}
	response, err := c.executeRequest(ctx, &wire.RangeRequest{Group: anchorGroup, Body: body})
	if err != nil {
		return err
	}
	if status := response.Outcome.GetStatus(); status == wire.Outcome_ABORTED || status == wire.Outcome_EXPIRED {
		return ErrAborted
	}
	return nil
}

// Settle returns the outcome of id, and aborts it durably if it has none. With
// sparesActive, the outcome of a recently active request is IN_PROGRESS instead.
func (c *Client) Settle(ctx context.Context, anchorGroup uint64, id *wire.RequestID, sparesActive bool) (*wire.Outcome, error) {
	body := &wire.RangeRequest_Settle{Settle: &wire.SettleRequest{Id: id, SparesActive: sparesActive}}
	return c.Execute(ctx, &wire.RangeRequest{Group: anchorGroup, Body: body})
}

// Execute sends a request of the commit protocol to the leader of its range, and returns the outcome.
func (c *Client) Execute(ctx context.Context, request *wire.RangeRequest) (*wire.Outcome, error) {
	response, err := c.executeRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	if response.Outcome == nil {
		return nil, fmt.Errorf("%w: the response for group %#x has no outcome", ErrUnavailable, request.Group)
	}
	return response.Outcome, nil
}
