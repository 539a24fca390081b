package kvserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// readBytes serves immutable payloads. Any replica that has them answers, but only the leader can tell
// that their keys are absent. A replica that lacks some of the bytes returns the keys, because no one member need have them all.
func (r *rangeServer) readBytes(ctx context.Context, group uint64, request *wire.ReadBytesRequest, response *wire.RangeResponse) (*buffer.Buffer, error) {
	// A request for the keys alone must not wait behind the reads of a stalled drive.
	if !request.OmitsFragment {
		if err := rpc.ReserveResponse(ctx, int(request.Length)); err != nil {
			return nil, err
		}
	}
	data, err := r.readPayloads(ctx, group, request, response, true)
	if errors.Is(err, errBytesMissing) {
		data, err = r.readPayloads(ctx, group, request, response, false)
	}
	response.Checksum = wire.ComputeChecksum(data.Bytes())
	return data, err
}

func (r *rangeServer) readPayloads(
	ctx context.Context, group uint64, request *wire.ReadBytesRequest, response *wire.RangeResponse, acceptsStale bool,
) (*buffer.Buffer, error) {
	span := mvcc.NewSpan(group, wire.AppendOffset(request.Prefix, request.Offset+1), wire.GetPrefixEnd(request.Prefix))
	var parts []*wire.PayloadSlice
	_, err := r.readSnapshot(ctx, readSnapshotRequest{spans: []mvcc.Span{span}, acceptsStale: acceptsStale}, func(reader *mvcc.Reader) {
		parts = findPayloadSlices(reader, span, request)
	})
	if err != nil {
		return nil, err
	}
	if parts == nil {
		return nil, fmt.Errorf("%d bytes at offset %d of prefix %x: %w", request.Length, request.Offset, request.Prefix, errBytesMissing)
	}
	defer slowlog.BeginStep().End(ctx, "read payloads")
	var data *buffer.Buffer
	if !request.OmitsFragment {
		data, err = payloadclient.JoinSlices(parts, func(part *wire.PayloadSlice) (*buffer.Buffer, error) {
			return r.store.payloadServer.ReadSlice(ctx, r.replica.GetDescriptor(), part)
		})
	}
	if request.OmitsFragment || errors.Is(err, payload.ErrNotFound) || errors.Is(err, payload.ErrCorrupt) {
		response.PayloadSlices, err = parts, nil
	}
	return data, err
}

// findPayloadSlices returns nil unless the payloads in span cover the whole request.
func findPayloadSlices(reader *mvcc.Reader, span mvcc.Span, request *wire.ReadBytesRequest) []*wire.PayloadSlice {
	var parts []*wire.PayloadSlice
	offset, endOffset := request.Offset, request.Offset+int64(request.Length)
	for row := range reader.Scan(span) {
		suffix, reference := row.Key[len(request.Prefix):], row.Value.Payload
		if len(suffix) != 8 || reference == nil {
			return nil
		}
		payloadEndOffset := int64(binary.BigEndian.Uint64(suffix))
		payloadOffset := payloadEndOffset - int64(reference.Length)
		if payloadOffset > offset || payloadEndOffset <= offset {
			return nil
		}
		length := min(endOffset, payloadEndOffset) - offset
		parts = append(parts, &wire.PayloadSlice{Reference: reference, Offset: uint32(offset - payloadOffset), Length: uint32(length)})
		if offset += length; offset == endOffset {
			return parts
		}
	}
	return nil
}
