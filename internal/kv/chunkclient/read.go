package chunkclient

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// lateReadDelay is the time without progress after which a read of a copy also asks the other replicas.
const lateReadDelay = 1200 * time.Millisecond

// readProbeDelay is the age at which a read asks the members for their pressure, in time for the decision to hedge.
const readProbeDelay = 700 * time.Millisecond

// ReadBytes returns [offset, offset+length) of the byte stream under prefix,
// from any replica, or from the fragments in the coded space. The caller releases the buffer.
func (c *Client) ReadBytes(ctx context.Context, group uint64, prefix []byte, offset int64, length int) (*buffer.Buffer, error) {
	ctx, cancel := c.withReadTimeout(ctx, group)
	defer cancel()
	defer time.AfterFunc(readProbeDelay, func() { c.probeMembers(group) }).Stop()
	read, startTime := c.readReplicatedBytes, time.Now()
	if wire.GetSpace(group) == wire.SpaceCoded {
		read = c.readCodedBytes
	}
	data, err := read(ctx, group, prefix, offset, length)
	if err == nil {
		c.recordTransfer(startTime)
	}
	return data, err
}

// readReplicatedBytes asks one replica. If that is late, it also asks the others, and returns the first answer.
// A leader whose data drive stalls keeps its leadership, because its log can be on another device.
func (c *Client) readReplicatedBytes(ctx context.Context, group uint64, prefix []byte, offset int64, length int) (*buffer.Buffer, error) {
	newRequest := func() *wire.RangeRequest {
		body := &wire.RangeRequest_ReadBytes{ReadBytes: &wire.ReadBytesRequest{Prefix: prefix, Offset: offset, Length: uint32(length)}}
		return &wire.RangeRequest{Group: group, Body: body}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var askedNodeID atomic.Uint64
	hedgeResult := make(chan *buffer.Buffer, 1)
	startTime := time.Now()
	// A node that is answering earlier reads is only busy.
	lateContext, stopTimer := clock.WithSlidingTimeout(ctx, lateReadDelay, func() time.Time {
		return c.getNodeProgress(askedNodeID.Load()).GetLastEarlierEndTime(startTime).Add(lateReadDelay)
	})
	defer stopTimer()
	stopHedge := context.AfterFunc(lateContext, func() {
		c.waitUntilHedgeHelps(ctx, group, askedNodeID.Load(), startTime)
		lateNodeID := askedNodeID.Load()
		data, err := c.assembleBytes(ctx, newRequest(), nil, lateNodeID)
		if hedgeResult <- data; err == nil {
			c.router.MarkSlow(lateNodeID)
			cancel()
		}
	})
	data, err := c.readFromReplica(ctx, newRequest(), &askedNodeID)
	if stopHedge() {
		return data, err
	}
	cancel()
	if hedgeData := <-hedgeResult; hedgeData != nil {
		data.Release()
		return hedgeData, nil
	}
	return data, err
}

// readFromReplica stores the node of each attempt in askedNodeID.
func (c *Client) readFromReplica(ctx context.Context, request *wire.RangeRequest, askedNodeID *atomic.Uint64) (*buffer.Buffer, error) {
	length, startTime := int(request.GetReadBytes().Length), time.Now()
	response, data, err := c.router.ExecuteCall(ctx, kvclient.Call{
		Request: request, AcceptsFollower: true, BeforeAttempt: func(_ *wire.Route, nodeID uint64) { askedNodeID.Store(nodeID) },
	})
	if parts := response.GetPayloadSlices(); parts != nil {
		return c.assembleBytes(ctx, request, parts, 0)
	}
	if err == nil {
		c.getNodeProgress(askedNodeID.Load()).RecordTransfer(startTime, lateReadDelay)
	}
	if err == nil && len(data.Bytes()) != length {
		defer data.Release()
		return nil, fmt.Errorf("%w: the response has %d bytes, expected %d", kvclient.ErrUnavailable, len(data.Bytes()), length)
	}
	return data, err
}
