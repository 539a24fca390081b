package chunkclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/erasure"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// codeCheckInterval is the least time between two refreshes of routes that do not allow coding.
const codeCheckInterval = time.Second

func (c *Client) isReachable(nodeID uint64) bool {
	address, isKnown := c.router.GetAddress(nodeID)
	return !isKnown || c.router.RPC.IsReachable(address)
}

// isResponsive reports whether the member's node is reachable and has not just been late with a read.
func (c *Client) isResponsive(member *wire.ReplicaDescriptor) bool {
	return !c.lateNodes.hasRepeatedFault(member.NodeId) && c.isReachable(member.NodeId)
}

// hasWorkingQuorum reports whether a write quorum of descriptor is free of known failures. Slowness is none.
func (c *Client) hasWorkingQuorum(descriptor *wire.RangeDescriptor) bool {
	isAdvancing := func(member *wire.ReplicaDescriptor) bool { return !c.kv.GetPressure(member.NodeId).GetIsStalled() }
	// Disks that stall together share their cause, which no other choice of nodes avoids.
	isStallShared := !descriptor.HasMajority(isAdvancing)
	return descriptor.HasWriteQuorum(func(member *wire.ReplicaDescriptor) bool {
		isRunning := c.isPresumedOverloaded(member.NodeId) || c.isReachable(member.NodeId)
		return isRunning && !c.failingNodes.hasRepeatedFault(member.NodeId) && (isStallShared || isAdvancing(member))
	})
}

// CanCode reports whether CommitCodedPayload is likely to succeed in group, which is in the coded space.
func (c *Client) CanCode(ctx context.Context, group uint64) bool {
	return c.findUsableCode(ctx, group) != nil
}

// findUsableCode returns nil unless the range of group accepts payloads and none of its members has failed.
func (c *Client) findUsableCode(ctx context.Context, group uint64) *wire.ErasureCode {
	route := c.router.Routes.Find(group)
	if route == nil && c.router.RefreshRoute(ctx, group) == nil {
		route = c.router.Routes.Find(group)
	}
	if descriptor := route.GetRange(); descriptor.GetCode() != nil && !descriptor.IsSealed && c.hasWorkingQuorum(descriptor) {
		return descriptor.Code
	}
	if now, next := time.Since(c.startTime), c.nextCheckTime.Load(); int64(now) >= next && c.nextCheckTime.CompareAndSwap(next, int64(now+codeCheckInterval)) {
		c.router.RefreshRouteInBackground(group)
	}
	return nil
}

// getFirstSlot rotates the fragments by chunk, so that every member serves reads.
func getFirstSlot(prefix []byte, code *wire.ErasureCode) uint32 {
	return wire.ComputeChecksum(prefix) % uint32(code.GetFragmentCount())
}

// CommitCodedPayload is CommitPayload for the coded space. It returns once every member has synced its
// fragment. It fails with ErrNotCoded, and promptly, if the range has no code or no leader, or a member is down or full.
// It waits for a member that is only late, apart from the few writes that hedgeBudget allows.
func (c *Client) CommitCodedPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer) error {
	return c.writeCodedPayload(ctx, operation, data, false)
}

// AttemptCodedPayload is CommitCodedPayload for a caller that can store data in the replicated space instead.
// It also fails with ErrNotCoded if one member is far slower than the others, and those have spare capacity.
func (c *Client) AttemptCodedPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer) error {
	return c.writeCodedPayload(ctx, operation, data, true)
}

func (c *Client) writeCodedPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer, avoidsOutlier bool) error {
	code := c.findUsableCode(ctx, operation.Group)
	if code == nil {
		return fmt.Errorf("%w: the range of group %#x has no code, is sealed or lacks a member", ErrNotCoded, operation.Group)
	}
	reference, fragments, err := erasure.Encode(data, code)
	if err != nil {
		return fmt.Errorf("%w: %w", kvclient.ErrInvalidRequest, err)
	}
	defer erasure.ReleaseFragments(fragments)
	const offsetLength = 8
	reference.FirstSlot = getFirstSlot(operation.Key[:max(len(operation.Key)-offsetLength, 0)], code)
	if err = c.writePayload(ctx, operation, reference, fragments, avoidsOutlier); err != nil && ctx.Err() == nil {
		c.router.RefreshRouteInBackground(operation.Group) // The write may have ended before any member could report a newer route.
		if errors.Is(err, kvclient.ErrNoSpace) {
			return fmt.Errorf("%w: %w", ErrNotCoded, err)
		}
		return fmt.Errorf("%w: %s", ErrNotCoded, err.Error())
	}
	if err == nil {
		c.hedges.recordWrite(int64(reference.Length))
	}
	return err
}
