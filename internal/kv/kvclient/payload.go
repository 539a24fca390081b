package kvclient

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// CommitPayload applies operation, which must be an idempotent put, with data as its payload.
// It sends data to every replica directly, and borrows it. It returns once a majority has synced both.
func (c *Client) CommitPayload(ctx context.Context, operation *wire.Operation, data *buffer.Buffer) error {
	return c.writePayload(ctx, operation, wire.NewPayloadReference(data.Bytes()), []*buffer.Buffer{data})
}

// ReadBytes returns [offset, offset+length) of the byte stream under prefix,
// from any replica, or from the fragments in the coded space. The caller releases the buffer.
func (c *Client) ReadBytes(ctx context.Context, group uint64, prefix []byte, offset int64, length int) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if wire.GetSpace(group) == wire.SpaceCoded {
		return c.readCodedBytes(ctx, group, prefix, offset, length)
	}
	body := &wire.RangeRequest_ReadBytes{ReadBytes: &wire.ReadBytesRequest{Prefix: prefix, Offset: offset, Length: uint32(length)}}
	request := &wire.RangeRequest{Group: group, Body: body}
	response, data, err := c.executeCall(ctx, rangeCall{request: request, acceptsFollower: true})
	if parts := response.GetPayloadSlices(); parts != nil {
		return c.assembleBytes(ctx, request, parts, 0)
	}
	if err == nil && len(data.Bytes()) != length {
		defer data.Release()
		return nil, fmt.Errorf("%w: the response has %d bytes, expected %d", ErrUnavailable, len(data.Bytes()), length)
	}
	return data, err
}
