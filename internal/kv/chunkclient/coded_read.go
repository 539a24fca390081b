package chunkclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/detector"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Decoding reads several bytes for each one, so a hot file would amplify its own overload. One read
// in earlyDecodePeriod may decode after earlyDecodeDelay, with bursts of earlyDecodeBurst. The others wait for maxFragmentWait.
const (
	earlyDecodeDelay  = 200 * time.Millisecond
	earlyDecodePeriod = 32
	earlyDecodeBurst  = 8
	maxFragmentWait   = 1200 * time.Millisecond
)

// conclusiveAttemptCount is the number of consecutive attempts after which WithoutDamageRetries ends a read.
const conclusiveAttemptCount = 2

type skipsDamageRetriesKey struct{}

// WithoutDamageRetries makes ReadBytes return ErrBytesDamaged as soon as every node has answered
// without the bytes, instead of waiting for a repair until its timeout.
func WithoutDamageRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, skipsDamageRetriesKey{}, true)
}

// readCodedBytes asks the members that have the bytes if their payload has the expected bounds.
func (c *Client) readCodedBytes(ctx context.Context, group uint64, prefix []byte, offset int64, length int) (*buffer.Buffer, error) {
	if offset < 0 || length <= 0 || length > wire.MaxPayloadSize {
		return nil, fmt.Errorf("%w: cannot read %d bytes at offset %d", kvclient.ErrInvalidRequest, length, offset)
	}
	route, err := c.router.FindRoute(ctx, group)
	if err != nil {
		return nil, err
	}
	bounds := c.layouts.guessBounds(group, prefix, offset)
	guess, start := &wire.PayloadReference{Length: bounds.length, Code: route.Range.Code}, bounds.offset
	intervals := payloadclient.SplitInterval(guess, int(offset-start), length)
	if !bounds.containsOffset(offset + int64(length) - 1) {
		intervals = []payloadclient.Interval{{Index: intervals[0].Index, Offset: intervals[0].Offset, Length: length}}
	}
	if guess.Code != nil {
		guess.FirstSlot = getFirstSlot(prefix, guess.Code)
	}
	return payloadclient.JoinSlices(intervals, func(interval payloadclient.Interval) (*buffer.Buffer, error) {
		read := &wire.ReadBytesRequest{Prefix: prefix, Offset: start + int64(interval.Index*guess.GetStoredLength()+interval.Offset), Length: uint32(interval.Length)}
		request := &wire.RangeRequest{Group: group, Body: &wire.RangeRequest_ReadBytes{ReadBytes: read}}
		if interval.Offset == 0 && interval.Length == guess.GetStoredLength() && c.lacksDataFragment(route.Range, guess) {
			if data := c.readFragmentInBatch(ctx, request, guess, interval.Index); data != nil {
				return data, nil
			}
		}
		for _, member := range route.Range.Replicas {
			if member.Role != wire.ReplicaDescriptor_LEARNER && guess.GetFragmentIndex(member.Slot) == interval.Index && c.isReadable(group, member) {
				return c.readFromOwner(ctx, request, member.NodeId)
			}
		}
		return c.assembleBytes(ctx, request, nil, 0)
	})
}

// readFromOwner asks the node whose fragment probably holds all the bytes of request.
func (c *Client) readFromOwner(ctx context.Context, request *wire.RangeRequest, nodeID uint64) (*buffer.Buffer, error) {
	debt := &c.decodeDebt
	if debt.Load() > 0 {
		debt.Add(-1)
	}
	attemptContext, cancel := context.WithCancel(ctx)
	startTime := time.Now()
	timer := time.AfterFunc(earlyDecodeDelay, func() {
		c.waitUntilDecodingHelps(attemptContext, request.Group, nodeID, startTime)
		cancel()
	})
	response, data, err := c.router.SendAttempt(rpc.WithoutSuspicion(attemptContext), nodeID, request)
	timer.Stop()
	cancel()
	if len(data.Bytes()) == int(request.GetReadBytes().Length) {
		return data, nil
	}
	data.Release()
	if response.GetError().GetCode() == wire.RangeError_MISROUTED {
		c.router.RefreshRouteInBackground(request.Group)
	}
	if err == nil {
		nodeID = 0
	}
	return c.assembleBytes(ctx, request, response.GetPayloadSlices(), nodeID)
}

// waitUntilDecodingHelps returns when a read that began at startTime should give up its owner nodeID, or when ctx ends.
func (c *Client) waitUntilDecodingHelps(ctx context.Context, group, nodeID uint64, startTime time.Time) {
	addsLoad := c.router.RPC.HasSlowLink() || c.isWaitingFaster(ctx, group, nodeID, startTime) || c.isQueuedEverywhere(c.router.Routes.Find(group).GetRange(), nodeID)
	if c.decodeDebt.Load() < earlyDecodeBurst*earlyDecodePeriod && !addsLoad {
		c.decodeDebt.Add(earlyDecodePeriod)
		return
	}
	for c.isReachable(nodeID) || c.isWaitingFaster(ctx, group, nodeID, startTime) {
		if time.Since(startTime) >= maxFragmentWait && c.checkHedge(ctx, group, nodeID, startTime) {
			c.lateNodes.recordFault(nodeID)
			c.router.MarkSlow(nodeID) // Requests for keys then avoid it too.
			return
		}
		if !clock.Sleep(ctx, detector.TickInterval) {
			return
		}
	}
}

// assembleBytes answers request from fragments, at first without the node failedNodeID. It asks for parts if that is nil.
func (c *Client) assembleBytes(ctx context.Context, request *wire.RangeRequest, parts []*wire.PayloadSlice, failedNodeID uint64) (_ *buffer.Buffer, err error) {
	request.GetReadBytes().OmitsFragment = true
	// The timeout can interrupt any step, so damageErr keeps the result of the last complete attempt.
	var damageErr error
	var conclusiveCount int
	defer func() {
		if damageErr != nil && errors.Is(err, kvclient.ErrUnavailable) {
			err = fmt.Errorf("group %#x: %w: %w: %w", request.Group, kvclient.ErrUnavailable, ErrBytesDamaged, damageErr)
		}
	}()
	for retry := c.router.NewRetry(); ; parts, failedNodeID = nil, 0 {
		if err := retry.Wait(ctx); err != nil {
			return nil, fmt.Errorf("group %#x: %w", request.Group, err)
		}
		if parts == nil {
			// A follower may still have a key whose fragments the others have freed, so a repetition asks the leader.
			response, _, err := c.router.ExecuteCall(ctx, kvclient.Call{Request: request, AcceptsFollower: retry.GetAttemptCount() == 1, AvoidedNodeID: failedNodeID})
			if err != nil {
				return nil, err
			}
			parts = response.PayloadSlices
		}
		route, err := c.router.FindRoute(ctx, request.Group)
		if err != nil {
			return nil, err
		}
		members := slices.DeleteFunc(slices.Concat(route.Range.Replicas, route.Range.FormerReplicas), func(member *wire.ReplicaDescriptor) bool {
			return member.NodeId == failedNodeID || retry.GetAttemptCount() == 1 && !c.isResponsive(member)
		})
		c.sortByReadDelay(members)
		data, err := payloadclient.JoinSlices(parts, func(part *wire.PayloadSlice) (*buffer.Buffer, error) {
			if err := validateSlice(part); err != nil {
				return nil, err
			}
			sources := c.listSources(members, part.Reference)
			data, err := c.restoreSlice(ctx, sources, part)
			if retry.GetAttemptCount() > 1 && errors.Is(err, payloadclient.ErrNotRestorable) {
				if hasMajorityResponded, _ := c.assessVoterResponses(route.Range, err); hasMajorityResponded {
					return c.restoreFromAllNodes(ctx, sources, part, err)
				}
			}
			return data, err
		})
		if length := request.GetReadBytes().Length; err == nil && len(data.Bytes()) != int(length) {
			data.Release()
			err = fmt.Errorf("the slices of the response do not have %d bytes", length)
		}
		if err == nil {
			c.layouts.recordSlices(request.Group, request.GetReadBytes(), parts)
			return data, nil
		}
		hasMajorityResponded, haveAllResponded := c.assessVoterResponses(route.Range, err)
		if retry.GetAttemptCount() > 1 && ctx.Err() == nil {
			damageErr = nil
			if hasMajorityResponded {
				damageErr = err
			}
		}
		refreshErr := c.router.RefreshRoute(ctx, request.Group)
		retry.RecordError(refreshErr)
		retry.RecordError(err)
		isRouteCurrent := refreshErr == nil && c.router.Routes.Find(request.Group).GetRange().GetGeneration() == route.Range.Generation
		if conclusiveCount++; damageErr == nil || !haveAllResponded || errors.Is(err, ErrSourcesUnreachable) || !isRouteCurrent {
			conclusiveCount = 0
		}
		if conclusiveCount == conclusiveAttemptCount && ctx.Value(skipsDamageRetriesKey{}) != nil {
			return nil, kvclient.ErrUnavailable
		}
	}
}

// assessVoterResponses reports which voters answered during the attempt that ended with restoreErr.
func (c *Client) assessVoterResponses(descriptor *wire.RangeDescriptor, restoreErr error) (hasMajorityResponded, haveAllResponded bool) {
	unreachableAddresses := listUnreachableAddresses(restoreErr)
	hasResponded := func(member *wire.ReplicaDescriptor) bool {
		address, isKnown := c.router.GetAddress(member.NodeId)
		return isKnown && !slices.Contains(unreachableAddresses, address)
	}
	isUnresponsiveVoter := func(member *wire.ReplicaDescriptor) bool {
		return member.Role != wire.ReplicaDescriptor_LEARNER && !hasResponded(member)
	}
	return descriptor.HasMajority(hasResponded), !slices.ContainsFunc(descriptor.Replicas, isUnresponsiveVoter)
}

func validateSlice(part *wire.PayloadSlice) error {
	reference := part.Reference
	if err := reference.Validate(); err != nil || uint64(part.Offset)+uint64(part.Length) > uint64(reference.Length) {
		return cmp.Or(err, fmt.Errorf("%d bytes at offset %d are outside a payload of %d bytes", part.Length, part.Offset, reference.GetLength()))
	}
	return nil
}

func (c *Client) restoreSlice(ctx context.Context, sources []payloadclient.Source, part *wire.PayloadSlice) (*buffer.Buffer, error) {
	reference := part.Reference
	return payloadclient.JoinSlices(payloadclient.SplitInterval(reference, int(part.Offset), int(part.Length)), func(interval payloadclient.Interval) (*buffer.Buffer, error) {
		return payloadclient.Restore(ctx, c.router.RPC, reference, sources, interval)
	})
}

func (c *Client) listSources(members []*wire.ReplicaDescriptor, reference *wire.PayloadReference) (sources []payloadclient.Source) {
	for _, member := range members {
		if address, isKnown := c.router.GetAddress(member.NodeId); isKnown {
			sources = append(sources, payloadclient.Source{Address: address, Index: reference.GetFragmentIndex(member.Slot)})
		}
	}
	return sources
}
