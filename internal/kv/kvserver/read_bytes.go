package kvserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// payloadSlice is the part of one payload that a request needs.
type payloadSlice struct {
	reference      *wire.PayloadReference
	offset, length int
}

// readBytes serves immutable payloads. Any replica that has them answers, but
// only the leader can tell that they are missing.
func (r *rangeServer) readBytes(ctx context.Context, group uint64, request *wire.ReadBytesRequest) (*buffer.Buffer, error) {
	if err := rpc.ReserveResponse(ctx, int(request.Length)); err != nil {
		return nil, err
	}
	data, err := r.readPayloads(ctx, group, request, true)
	if errors.Is(err, errBytesMissing) || errors.Is(err, payload.ErrNotFound) {
		return r.readPayloads(ctx, group, request, false)
	}
	return data, err
}

func (r *rangeServer) readPayloads(ctx context.Context, group uint64, request *wire.ReadBytesRequest, acceptsStale bool) (*buffer.Buffer, error) {
	span := mvcc.NewSpan(group, wire.AppendOffset(request.Prefix, request.Offset+1), wire.GetPrefixEnd(request.Prefix))
	var parts []payloadSlice
	_, err := r.readSnapshot(ctx, snapshotRequest{spans: []mvcc.Span{span}, acceptsStale: acceptsStale}, func(reader *mvcc.Reader) {
		parts = findPayloadSlices(reader, span, request)
	})
	if err != nil {
		return nil, err
	}
	if parts == nil {
		return nil, fmt.Errorf("%d bytes at offset %d of prefix %x: %w", request.Length, request.Offset, request.Prefix, errBytesMissing)
	}
	defer slowlog.BeginStep().End(ctx, "read payloads")
	peerAddresses := r.replica.GetPeerAddresses()
	if len(parts) == 1 {
		return r.store.exchange.Read(ctx, parts[0].reference, parts[0].offset, parts[0].length, peerAddresses)
	}
	data := buffer.Allocate(int(request.Length))
	remaining := data.Bytes()
	for _, part := range parts {
		partData, err := r.store.exchange.Read(ctx, part.reference, part.offset, part.length, peerAddresses)
		if err != nil {
			data.Release()
			return nil, err
		}
		remaining = remaining[copy(remaining, partData.Bytes()):]
		partData.Release()
	}
	return data, nil
}

// findPayloadSlices returns nil unless the payloads in span cover the whole request.
func findPayloadSlices(reader *mvcc.Reader, span mvcc.Span, request *wire.ReadBytesRequest) []payloadSlice {
	var parts []payloadSlice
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
		parts = append(parts, payloadSlice{reference, int(offset - payloadOffset), int(length)})
		if offset += length; offset == endOffset {
			return parts
		}
	}
	return nil
}
