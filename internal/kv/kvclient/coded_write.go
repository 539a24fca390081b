package kvclient

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/quorum"
	"github.com/nereidfs/nereid/internal/net/erasure"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A coded write gives up once the last members have taken this long after the
	// majority, and also twice as long as the majority took.
	lateFragmentDelay = 400 * time.Millisecond
	// lateKeyDelay is how long a coded write waits for its key. It overlaps the elections after a failure.
	lateKeyDelay = time.Second
	// A node that is late again between minLateGap and maxLateGap after it was first late gets no coded write
	// for latePeriod, and is the last choice for a read. One pause must not triple the traffic of a saturated network.
	minLateGap = 200 * time.Millisecond
	maxLateGap = 4 * time.Second
	latePeriod = 2 * time.Second
	// codeCheckInterval is the least time between two refreshes of routes that do not allow coding.
	codeCheckInterval = time.Second
)

// codingState is what a client remembers between its calls on the coded space.
type codingState struct {
	// lateNodes maps a node ID to its lateness.
	lateNodes sync.Map
	// nextCheckTime is relative to Client.startTime.
	nextCheckTime atomic.Int64
	// decodeDebt is about the number of reads that must pass before a late one may decode early.
	decodeDebt atomic.Int64
	layouts    *layoutCache

	batchMutex sync.Mutex
	// openBatches holds the batches that further reads may join.
	openBatches map[fragmentBatchKey]*fragmentBatch
}

type lateness struct {
	time       time.Time
	isRepeated bool
}

func (c *Client) markLate(nodeID uint64) {
	gap := maxLateGap
	if previous, wasLate := c.coding.lateNodes.Load(nodeID); wasLate {
		gap = time.Since(previous.(lateness).time)
	}
	if gap >= minLateGap {
		c.coding.lateNodes.Store(nodeID, lateness{time.Now(), gap < maxLateGap})
	}
}

// isResponsive reports whether the member's node is reachable and has not just been late.
func (c *Client) isResponsive(member *wire.ReplicaDescriptor) bool {
	if late, wasLate := c.coding.lateNodes.Load(member.NodeId); wasLate && late.(lateness).isRepeated && time.Since(late.(lateness).time) < latePeriod {
		return false
	}
	address, isKnown := c.getAddress(member.NodeId)
	return !isKnown || c.rpc.IsReachable(address)
}

// CanCode reports whether CommitCodedPayload is likely to succeed in group, which is in the coded space.
func (c *Client) CanCode(ctx context.Context, group uint64) bool {
	return c.findUsableCode(ctx, group) != nil
}

// findUsableCode returns nil unless the range of group accepts payloads and all its members are responsive.
func (c *Client) findUsableCode(ctx context.Context, group uint64) *wire.ErasureCode {
	route := c.routes.Find(group)
	if route == nil && c.refreshRoute(ctx, group) == nil {
		route = c.routes.Find(group)
	}
	if descriptor := route.GetRange(); descriptor.GetCode() != nil && !descriptor.IsSealed && descriptor.HasWriteQuorum(c.isResponsive) {
		return descriptor.Code
	}
	if now, next := time.Since(c.startTime), c.coding.nextCheckTime.Load(); int64(now) >= next && c.coding.nextCheckTime.CompareAndSwap(next, int64(now+codeCheckInterval)) {
		c.refreshRouteInBackground(group)
	}
	return nil
}

// getFirstSlot rotates the fragments by chunk, so that every member serves reads.
func getFirstSlot(prefix []byte, code *wire.ErasureCode) uint32 {
	return wire.ComputeChecksum(prefix) % uint32(code.GetFragmentCount())
}

// CommitCodedPayload is CommitPayload for the coded space. It returns once every member has synced its
// fragment. It fails with ErrNotCoded, and promptly, if the range has no code or a member is down, late or full.
func (c *Client) CommitCodedPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer) error {
	code := c.findUsableCode(ctx, operation.Group)
	if code == nil {
		return fmt.Errorf("%w: the range of group %#x has no code, is sealed or lacks a member", ErrNotCoded, operation.Group)
	}
	reference, fragments, err := erasure.Encode(data, code)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	defer erasure.ReleaseFragments(fragments)
	const offsetLength = 8
	reference.FirstSlot = getFirstSlot(operation.Key[:max(len(operation.Key)-offsetLength, 0)], code)
	if err = c.writePayload(ctx, operation, reference, fragments); err != nil && ctx.Err() == nil {
		c.refreshRouteInBackground(operation.Group) // The write may have ended before any member could report a newer route.
		return fmt.Errorf("%w: %s", ErrNotCoded, err.Error())
	}
	return err
}

// checkCodedProgress returns the reason for which the write should use the replicated space instead, or nil.
func (w *payloadWrite) checkCodedProgress(descriptor *wire.RangeDescriptor) error {
	var pendingNodeIDs []uint64
	for _, member := range descriptor.Replicas {
		if transfer := w.findTransfer(member); member.IsRecipient() && !transfer.hasStatus(wire.StorePayloadResponse_DURABLE) {
			if pendingNodeIDs = append(pendingNodeIDs, member.NodeId); transfer.isFinished() && transfer.err != nil {
				w.client.markLate(member.NodeId)
				return transfer.err
			}
		}
	}
	if w.majorityTime.IsZero() && len(pendingNodeIDs) <= quorum.GetToleratedFailureCount(len(w.parts)) {
		w.majorityTime = time.Now()
	}
	switch {
	case !descriptor.AcceptsPayload(w.operation.Group, w.reference) || !descriptor.HasWriteQuorum(w.client.isResponsive):
		return fmt.Errorf("range %016x is sealed, or a member is down or late", descriptor.RangeId)
	case !w.isKeyCommitted && time.Since(w.startTime) >= lateKeyDelay:
		return fmt.Errorf("range %016x has not committed the key within %v", descriptor.RangeId, lateKeyDelay)
	case !w.majorityTime.IsZero() && time.Since(w.majorityTime) >= max(lateFragmentDelay, 2*w.majorityTime.Sub(w.startTime)):
		for _, nodeID := range pendingNodeIDs {
			w.client.markLate(nodeID)
		}
		return fmt.Errorf("the nodes %016x are late", pendingNodeIDs)
	}
	return nil
}
