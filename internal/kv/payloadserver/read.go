package payloadserver

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// ReadSlice returns the verified bytes of slice if this node's member of descriptor stores all
// of them. Otherwise it fails with payload.ErrNotFound or payload.ErrCorrupt.
func (s *Server) ReadSlice(ctx context.Context, descriptor *wire.RangeDescriptor, slice *wire.PayloadSlice) (*buffer.Buffer, error) {
	s.credits.RecordForegroundWork()
	part := s.getOwnPart(descriptor, slice.Reference)
	offset := int(slice.Offset) - slice.Reference.GetFragmentIndex(s.getOwnSlot(descriptor))*int(part.Length)
	if offset < 0 || offset+int(slice.Length) > int(part.Length) {
		return nil, payload.ErrNotFound
	}
	read := func(offset, length int) (*buffer.Buffer, error) { return s.readPart(ctx, part, offset, length) }
	if slice.Reference.Code == nil {
		return read(offset, int(slice.Length))
	}
	return s.cache.readThrough(part, offset, int(slice.Length), read)
}

func (s *Server) handleFetch(ctx context.Context, request *wire.FetchPayloadRequest, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := rpc.ReserveResponse(ctx, int(request.Length)); err != nil {
		return nil, nil, err
	}
	data, err := s.readPart(ctx, request.Part, int(request.Offset), int(request.Length))
	return nil, data, err
}

// readPart waits for a credit. The fetches of a peer's backfill count as one more client, because that peer paces them.
func (s *Server) readPart(ctx context.Context, part *wire.PayloadReference, offset, length int) (*buffer.Buffer, error) {
	release, err := s.credits.AdmitRead(ctx, int64(min(max(length, wire.ChecksumBlockSize), wire.MaxPayloadSize)))
	if err != nil {
		return nil, err
	}
	defer release()
	return s.store.Read(ctx, part, offset, length)
}
