package payloadserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

// stageFunc is payload.Store.StageProvisionally, or ignores holder.
type stageFunc func(ctx context.Context, part *wire.PayloadReference, data *buffer.Buffer, holder *payload.ProvisionalHolder) error

func (s *Server) handleStore(ctx context.Context, request *wire.StorePayloadRequest, data *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return s.storePart(ctx, request, data, s.store.StageProvisionally)
}

func (s *Server) handleStoreRetired(ctx context.Context, request *wire.StorePayloadRequest, data *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return s.storePart(ctx, request, data, func(ctx context.Context, part *wire.PayloadReference, data *buffer.Buffer, _ *payload.ProvisionalHolder) error {
		return s.store.StageRetired(ctx, part, data)
	})
}

func (s *Server) storePart(ctx context.Context, request *wire.StorePayloadRequest, data *buffer.Buffer, stagePart stageFunc) (rpc.Message, *buffer.Buffer, error) {
	if err := cmp.Or(request.Part.Validate(), s.waitUntilServing(ctx, request.NodeId)); err != nil {
		return nil, nil, err
	}
	key := &keyWait{server: s, request: request, holder: engine.EncodeKey(engine.TableReference, request.Group, request.Key)}
	defer key.earlySync.Wait()
	var receipt *wire.CreditReceipt
	if data != nil {
		s.writerBytes.Add(int64(len(data.Bytes())))
		delivery, endWrite := s.credits.BeginDelivery(request.Claim), s.credits.BeginDiskWrite()
		// The bytes have crossed the network, so they are kept even if the writer has left.
		err := stagePart(context.WithoutCancel(ctx), request.Part, data, key.newProvisionalHolder())
		endWrite()
		receipt = delivery.Finish()
		if errors.Is(err, payload.ErrNoSpace) {
			return &wire.StorePayloadResponse{Status: wire.StorePayloadResponse_NO_SPACE, Receipt: receipt}, nil, nil
		} else if err != nil {
			return nil, nil, err
		}
		rpc.ReleaseAttachment(ctx)
	}
	if !s.store.Pin(request.Part) {
		return nil, nil, fmt.Errorf("%w: %x must be sent again", payload.ErrNotFound, request.Part.GetID())
	}
	defer s.store.Unpin(request.Part)
	if request.IsKeyDeferred {
		s.store.RenewStaging(request.Part.GetID())
	}
	response, err := s.acknowledgePart(ctx, request, key)
	if err != nil {
		return nil, nil, err
	}
	response.Receipt = receipt
	return response, nil, nil
}

// acknowledgePart runs once an inventory query would report the part, so the generation that it reads is late enough.
func (s *Server) acknowledgePart(ctx context.Context, request *wire.StorePayloadRequest, key *keyWait) (*wire.StorePayloadResponse, error) {
	route, hasKey, err := key.waitForDurableKey(ctx)
	response := &wire.StorePayloadResponse{Generation: route.GetRange().GetGeneration()}
	if response.Generation > request.Generation {
		response.Route = route
	}
	if err != nil || !hasKey {
		return response, err
	}
	if isStored, err := s.store.ConfirmStored(request.Part, key.holder); err != nil || !isStored {
		return nil, cmp.Or(err, payload.ErrCorrupt)
	}
	s.arrivals.forgetPart(request.Part.GetID())
	response.Status = wire.StorePayloadResponse_DURABLE
	return response, nil
}
