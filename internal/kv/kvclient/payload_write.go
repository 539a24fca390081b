package kvclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Flow control for followers. A replicated write needs only a majority, so the copy
// to the last replica may outlive it. Such copies share maxOverdueBytes. Beyond
// that the writer waits, which keeps a healthy replica close. A replica that
// makes it wait for followerTimeout is left to backfill for slowPeriod.
const (
	maxOverdueBytes = 32 << 20
	followerTimeout = 500 * time.Millisecond
	slowPeriod      = 5 * time.Second
)

// payloadWrite proposes the key of a payload while it sends the bytes to the members. One goroutine uses it.
type payloadWrite struct {
	client    *Client
	operation *wire.Operation
	reference *wire.PayloadReference
	// parts holds the fragments, or only the payload.
	parts     []*buffer.Buffer
	transfers map[recipient]*transfer
	// progress is signaled when a call has finished.
	progress chan struct{}

	isKeyCommitted bool
	// majorityTime is when more than half of the fragments were first durable, or zero.
	startTime, majorityTime time.Time
}

type recipient struct {
	nodeID uint64
	slot   uint32
}

// transfer is the latest call that stores a part at one recipient.
type transfer struct {
	cancel context.CancelFunc
	// The other fields are valid once finished is closed.
	finished chan struct{}
	response wire.StorePayloadResponse
	err      error
	endTime  time.Time
}

// isFinished accepts nil.
func (t *transfer) isFinished() bool {
	if t == nil {
		return false
	}
	select {
	case <-t.finished:
		return true
	default:
		return false
	}
}

func (t *transfer) hasStatus(status wire.StorePayloadResponse_Status) bool {
	return t.isFinished() && t.err == nil && t.response.Status == status
}

func (c *Client) writePayload(ctx context.Context, operation *wire.Operation, reference *wire.PayloadReference, parts []*buffer.Buffer) error {
	if operation.GetPut() == nil {
		return fmt.Errorf("%w: a payload needs a put operation", ErrInvalidRequest)
	}
	if err := reference.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	operation.GetPut().Payload = reference
	w := &payloadWrite{
		client: c, operation: operation, reference: reference, parts: parts,
		transfers: map[recipient]*transfer{}, progress: make(chan struct{}, 1), startTime: time.Now(),
	}
	err := w.collectAcknowledgements(ctx)
	for target, transfer := range w.transfers {
		if err != nil {
			transfer.cancel()
		} else {
			c.finishTransfer(transfer, target.nodeID, int64(reference.GetStoredLength()))
		}
	}
	return err
}

// collectAcknowledgements returns nil once the key is committed and a write quorum has acknowledged one generation.
func (w *payloadWrite) collectAcknowledgements(ctx context.Context) error {
	c, group := w.client, w.operation.Group
	ctx, cancel := c.withTransferTimeout(ctx, c.timeout)
	defer cancel()
	keyResult := make(chan error, 1)
	c.startBackground(func() { keyResult <- w.commitKey(ctx) })
	ticker := time.NewTicker(maxRetryDelay)
	defer ticker.Stop()
	for refreshTime := w.startTime; ; {
		route, err := c.findRoute(ctx, group)
		if err != nil {
			return err
		}
		descriptor := route.Range
		isAcknowledged := func(member *wire.ReplicaDescriptor) bool {
			transfer := w.findTransfer(member)
			return transfer.hasStatus(wire.StorePayloadResponse_DURABLE) && transfer.response.Generation == descriptor.Generation
		}
		if err := w.checkSpace(descriptor); err != nil {
			if !w.isKeyCommitted {
				err = cmp.Or(err, <-keyResult) // The caller may delete the key, which must not commit after that.
			}
			return err
		}
		if w.isKeyCommitted && descriptor.HasWriteQuorum(isAcknowledged) {
			return nil
		}
		if w.reference.Code != nil {
			if err := w.checkCodedProgress(descriptor); err != nil {
				return err
			}
		}
		for _, member := range descriptor.Replicas {
			if member.IsRecipient() && !isAcknowledged(member) {
				w.startTransfer(member, descriptor.Generation)
			}
		}
		select {
		case <-w.progress:
		case err := <-keyResult:
			if w.isKeyCommitted = err == nil; err != nil {
				return err
			}
		case now := <-ticker.C:
			if now.Sub(refreshTime) >= routeCheckInterval {
				refreshTime = now
				c.refreshRouteInBackground(group)
			}
		case <-ctx.Done():
			if !w.isKeyCommitted {
				err = <-keyResult
			}
			return cmp.Or(err, fmt.Errorf("%w: %w; too few replicas of group %#x stored the payload: %q", ErrUnavailable, ctx.Err(), group, w.listFailures()))
		}
	}
}

func (w *payloadWrite) commitKey(ctx context.Context) error {
	transaction := &wire.Transaction{AnchorGroup: w.operation.Group, Operations: []*wire.Operation{w.operation}}
	response, _, err := w.client.executeCall(ctx, rangeCall{request: newTransactionRequest(transaction)})
	if err != nil {
		return err
	}
	return getOutcomeError(response.Outcome)
}

// findTransfer returns nil before the first call to member.
func (w *payloadWrite) findTransfer(member *wire.ReplicaDescriptor) *transfer {
	return w.transfers[recipient{member.NodeId, member.Slot}]
}

func (w *payloadWrite) checkSpace(descriptor *wire.RangeDescriptor) error {
	for _, member := range descriptor.Replicas {
		if w.findTransfer(member).hasStatus(wire.StorePayloadResponse_NO_SPACE) {
			return fmt.Errorf("%w: the disk of node %016x is full", ErrNoSpace, member.NodeId)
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

// startTransfer asks member for an acknowledgement of generation, unless a call is running or has just failed.
func (w *payloadWrite) startTransfer(member *wire.ReplicaDescriptor, generation uint64) {
	c, previous := w.client, w.findTransfer(member)
	if previous != nil && (!previous.isFinished() || previous.err != nil && time.Since(previous.endTime) < maxRetryDelay/2) {
		return
	}
	address, isKnown := c.getAddress(member.NodeId)
	if !isKnown {
		c.startBackground(func() {
			_ = c.refreshRoute(c.lifetime, w.operation.Group) // The next tick repeats it.
			if _, isKnown := c.getAddress(member.NodeId); isKnown {
				w.signalProgress()
			}
		})
		return
	}
	var data *buffer.Buffer
	if previous == nil || previous.err != nil {
		data = w.parts[w.reference.GetFragmentIndex(member.Slot)].Retain()
	}
	request := &wire.StorePayloadRequest{
		NodeId: member.NodeId, Group: w.operation.Group, Key: w.operation.Key, Part: w.reference.GetStoredPart(member.Slot), Generation: generation,
	}
	ctx, cancel := c.withTransferTimeout(c.lifetime, c.timeout)
	started := &transfer{cancel: cancel, finished: make(chan struct{})}
	w.transfers[recipient{member.NodeId, member.Slot}] = started
	c.startBackground(func() {
		defer cancel()
		startTime := time.Now()
		if _, started.err = c.rpc.Call(ctx, address, payloadclient.MethodStore, request, &started.response, data); started.err == nil && data != nil {
			c.recordTransfer(startTime)
		}
		data.Release()
		if route := started.response.Route; route != nil {
			c.routes.Insert(route)
		}
		started.endTime = time.Now()
		close(started.finished)
		w.signalProgress()
	})
}

func (w *payloadWrite) signalProgress() {
	select {
	case w.progress <- struct{}{}:
	default:
	}
}

// finishTransfer applies flow control to a transfer that the write no longer needs.
func (c *Client) finishTransfer(transfer *transfer, nodeID uint64, length int64) {
	if transfer.isFinished() {
		return
	}
	if c.overdueBytes.TryAcquire(length) {
		c.startBackground(func() {
			<-transfer.finished
			c.overdueBytes.Release(length)
		})
		return
	}
	defer transfer.cancel()
	if c.isSlow(nodeID) {
		return
	}
	select {
	case <-transfer.finished:
	case <-time.After(followerTimeout):
		c.markSlow(nodeID)
	}
}
