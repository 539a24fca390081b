package chunkclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Flow control for followers. A replicated write needs only a majority, so the copy
// to the last replica may outlive it. Such copies share maxOverdueBytes. Beyond
// that the writer waits, which keeps a healthy replica close. A replica that
// makes it wait for followerTimeout is left to backfill while it counts as slow.
const (
	maxOverdueBytes = 32 << 20
	// maxOverdueCheckpointBytes is the limit for the payloads of checkpoints, whose writes have already returned.
	maxOverdueCheckpointBytes = 4 << 20
	followerTimeout           = 500 * time.Millisecond
)

const (
	// checkInterval is the period in which a write examines its members.
	checkInterval = 50 * time.Millisecond
	// routeCheckInterval is the least time between two examinations of the route by one slow transfer.
	routeCheckInterval = 250 * time.Millisecond
	// maxRouteCheckInterval limits the doubling interval in which a write that lacks only acknowledgements refreshes its route.
	maxRouteCheckInterval = 4 * time.Second
)

// payloadWrite sends the bytes of a payload to the members of its range, and proposes its key. One goroutine uses it.
//
// Each part is sent as soon as its member grants a credit. If a member is saturated, the key is deferred until
// a write quorum has its parts under way, so that Raft sees no more proposals than the members can store.
// Otherwise the key is proposed at once, and its round trips hide those for the credits.
type payloadWrite struct {
	client    *Client
	operation *wire.Operation
	reference *wire.PayloadReference
	// parts holds the fragments, or only the payload.
	parts []*buffer.Buffer
	// avoidsOutlier lets a coded write fail instead of waiting for an outlier.
	avoidsOutlier bool
	// sequence orders the credits of the parts among those of the client's other writes.
	sequence  uint64
	transfers map[recipient]*transfer
	// progress is signaled when a transfer has got its credit or has finished.
	progress chan struct{}

	// keyResult is nil until the key is proposed, at keyTime.
	keyResult      chan error
	keyTime        time.Time
	isKeyCommitted bool
	startTime      time.Time
	// uploadProgressTime is the last progress that recordUploadProgress has seen.
	uploadProgressTime time.Time
	codedProgress
}

// CommitPayload applies operation, which must be an idempotent put, with data as its payload.
// It sends data to every replica directly, and borrows it. It returns once a majority has synced both.
func (c *Client) CommitPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer) error {
	return c.writePayload(ctx, operation, wire.NewPayloadReference(data.Bytes()), []*buffer.Buffer{data}, false)
}

func (c *Client) writePayload(ctx context.Context, operation *wire.Operation, reference *wire.PayloadReference, parts []*buffer.Buffer, avoidsOutlier bool) error {
	if operation.GetPut() == nil {
		return fmt.Errorf("%w: a payload needs a put operation", kvclient.ErrInvalidRequest)
	}
	if err := reference.Validate(); err != nil {
		return fmt.Errorf("%w: %w", kvclient.ErrInvalidRequest, err)
	}
	operation.GetPut().Payload = reference
	w := &payloadWrite{
		client: c, operation: operation, reference: reference, parts: parts, avoidsOutlier: avoidsOutlier, sequence: c.credits.NewSequence(),
		transfers: map[recipient]*transfer{}, progress: make(chan struct{}, 1), startTime: time.Now(),
	}
	err := w.collectAcknowledgements(ctx)
	overdueBytes := c.overdueBytes
	if operation.RepeatsRecords {
		overdueBytes = c.overdueCheckpointBytes
	}
	for target, transfer := range w.transfers {
		if err != nil {
			transfer.cancel()
		} else {
			c.finishTransfer(transfer, target.nodeID, overdueBytes, int64(buffer.GetCapacity(reference.GetStoredLength())))
		}
	}
	return err
}

// collectAcknowledgements returns nil once the key is committed and a write quorum has acknowledged one generation.
func (w *payloadWrite) collectAcknowledgements(ctx context.Context) error {
	c, group := w.client, w.operation.Group
	ctx, cancel := c.withTransferTimeout(ctx, group)
	defer cancel()
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for refreshTime := w.startTime.Add(routeCheckInterval); ; {
		route, err := c.router.FindRoute(ctx, group)
		if err != nil {
			return err
		}
		if isDone, err := w.advanceWrite(ctx, route); isDone || err != nil {
			return err
		}
		select {
		case <-w.progress:
		case err := <-w.keyResult:
			if w.isKeyCommitted = err == nil; err != nil {
				return err
			}
		case now := <-ticker.C:
			w.recordUploadProgress()
			if now.After(refreshTime) && !w.isQueued(route.Range) {
				refreshTime = now.Add(min(now.Sub(w.startTime), maxRouteCheckInterval))
				c.router.RefreshRouteInBackground(group)
			}
		case <-ctx.Done():
			return cmp.Or(w.waitForKey(), fmt.Errorf("%w: %w; too few replicas of group %#x stored the payload: %q", kvclient.ErrUnavailable, ctx.Err(), group, w.listFailures()))
		}
	}
}

// advanceWrite starts the calls that route requires.
func (w *payloadWrite) advanceWrite(ctx context.Context, route *wire.Route) (isDone bool, err error) {
	descriptor := route.Range
	isAcknowledged := func(member *wire.ReplicaDescriptor) bool {
		transfer := w.findTransfer(member)
		return transfer.hasStatus(wire.StorePayloadResponse_DURABLE) && transfer.response.Generation == descriptor.Generation
	}
	if err := w.checkSpace(descriptor); err != nil {
		_ = w.waitForKey() // The caller may delete the key, which must not commit after that.
		return false, err
	}
	if w.isKeyCommitted && descriptor.HasWriteQuorum(isAcknowledged) {
		return true, nil
	}
	if w.reference.Code != nil {
		if err := w.checkCodedProgress(route); err != nil {
			return false, err
		}
	}
	if w.keyResult == nil && !w.isQueued(descriptor) {
		w.keyResult, w.keyTime = make(chan error, 1), time.Now()
		w.client.router.StartBackground(func() { w.keyResult <- w.commitKey(ctx) })
	}
	for _, member := range descriptor.Replicas {
		if member.IsRecipient() && !isAcknowledged(member) {
			w.startTransfer(member, descriptor.Generation)
		}
	}
	return false, nil
}

// isQueued reports whether the write cannot complete without a credit for which it waits at a saturated member.
func (w *payloadWrite) isQueued(descriptor *wire.RangeDescriptor) bool {
	isAdmitted := func(member *wire.ReplicaDescriptor) bool {
		return w.findTransfer(member).hasCredit() || !w.client.kv.GetPressure(member.NodeId).IsSaturated()
	}
	return !descriptor.HasWriteQuorum(isAdmitted) && descriptor.HasWriteQuorum(func(*wire.ReplicaDescriptor) bool { return true })
}

// waitForKey returns the result of the proposal that is in progress, if there is one.
func (w *payloadWrite) waitForKey() error {
	if w.keyResult == nil || w.isKeyCommitted {
		return nil
	}
	return <-w.keyResult
}

func (w *payloadWrite) commitKey(ctx context.Context) error {
	transaction := &wire.Transaction{AnchorGroup: w.operation.Group, Operations: []*wire.Operation{w.operation}}
	c, failureCount := w.client, 0
	var rangeID uint64
	response, _, err := c.router.ExecuteCall(ctx, kvclient.Call{
		Request:       &wire.RangeRequest{Group: transaction.AnchorGroup, Body: &wire.RangeRequest_Transaction{Transaction: transaction}},
		BeforeAttempt: func(route *wire.Route, _ uint64) { rangeID = route.Range.RangeId },
		AfterFailure: func(*wire.RangeError, error) {
			if failureCount++; failureCount >= leaderlessFailureCount {
				c.leaderless.markRange(rangeID, c.kv.GetTimeout())
			}
		},
	})
	if err != nil {
		if failureCount >= leaderlessFailureCount {
			c.leaderless.markRange(rangeID, leaderlessMemory)
		}
		return err
	}
	c.leaderless.expiries.Delete(rangeID)
	return kvclient.GetOutcomeError(response.Outcome)
}

// findTransfer returns nil before the first call to member.
func (w *payloadWrite) findTransfer(member *wire.ReplicaDescriptor) *transfer {
	return w.transfers[recipient{member.NodeId, member.Slot}]
}

func (w *payloadWrite) checkSpace(descriptor *wire.RangeDescriptor) error {
	for _, member := range descriptor.Replicas {
		if w.findTransfer(member).hasStatus(wire.StorePayloadResponse_NO_SPACE) {
			w.client.fullTimes.Store(member.NodeId, time.Now())
			return fmt.Errorf("%w: the disk of node %016x is full", kvclient.ErrNoSpace, member.NodeId)
		}
	}
	return nil
}

func (w *payloadWrite) listFailures() (failures []error) {
	for _, transfer := range w.transfers {
		if transfer.isFinished() && transfer.err != nil {
			failures = append(failures, transfer.err)
		}
	}
	return failures
}

func (w *payloadWrite) signalProgress() {
	select {
	case w.progress <- struct{}{}:
	default:
	}
}

// finishTransfer applies flow control to a transfer that the write no longer needs.
func (c *Client) finishTransfer(transfer *transfer, nodeID uint64, overdueBytes *semaphore.Weighted, length int64) {
	if transfer.isFinished() {
		return
	}
	if overdueBytes.TryAcquire(length) {
		c.router.StartBackground(func() {
			<-transfer.finished
			overdueBytes.Release(length)
		})
		return
	}
	defer transfer.cancel()
	if c.router.IsSlow(nodeID) {
		return
	}
	select {
	case <-transfer.finished:
	case <-time.After(followerTimeout):
		c.router.MarkSlow(nodeID)
	}
}
