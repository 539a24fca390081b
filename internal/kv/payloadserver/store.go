package payloadserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	// keyTimeout is how long a request waits for its key. The writer then asks again, without the bytes.
	keyTimeout = 2 * time.Second
	// descriptorPollInterval is the period in which a waiting request looks for a new replica or generation.
	descriptorPollInterval = 20 * time.Millisecond
)

// stageFunc is payload.Store.StageAndNotify or payload.Store.StageRetired.
type stageFunc func(ctx context.Context, part *wire.PayloadReference, data *buffer.Buffer, onRecorded func()) error

func (s *Server) handleStore(ctx context.Context, request *wire.StorePayloadRequest, data *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return s.storePart(ctx, request, data, s.store.StageAndNotify)
}

func (s *Server) handleStoreRetired(ctx context.Context, request *wire.StorePayloadRequest, data *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	return s.storePart(ctx, request, data, s.store.StageRetired)
}

func (s *Server) storePart(ctx context.Context, request *wire.StorePayloadRequest, data *buffer.Buffer, stagePart stageFunc) (rpc.Message, *buffer.Buffer, error) {
	if err := cmp.Or(request.Part.Validate(), s.waitUntilServing(ctx, request.NodeId)); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	holder := engine.EncodeKey(engine.TableReference, request.Group, request.Key)
	var keySync sync.WaitGroup
	var hasKey bool
	var keyErr error
	startKeySync := sync.OnceFunc(func() {
		if request.IsKeyDeferred {
			return
		}
		keySync.Go(func() {
			if hasKey, keyErr = s.waitForKey(ctx, request, holder); hasKey {
				keyErr = s.host.SyncWrites()
			}
		})
	})
	defer keySync.Wait()
	defer cancel()

	var receipt *wire.CreditReceipt
	if data != nil {
		s.writerBytes.Add(int64(len(data.Bytes())))
		delivery, endWrite := s.credits.BeginDelivery(request.Claim), s.credits.BeginDiskWrite()
		// The bytes have crossed the network, so they are kept even if the writer has left.
		err := stagePart(context.WithoutCancel(ctx), request.Part, data, startKeySync)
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
	startKeySync()
	if keySync.Wait(); keyErr != nil {
		return nil, nil, keyErr
	}
	if request.IsKeyDeferred {
		s.store.RenewStaging(request.Part.GetID())
	}
	response, err := s.acknowledgePart(request, holder, hasKey)
	if err != nil {
		return nil, nil, err
	}
	response.Receipt = receipt
	return response, nil, nil
}

// acknowledgePart runs once a survey would report the part, so the generation that it reads is late enough.
func (s *Server) acknowledgePart(request *wire.StorePayloadRequest, holder []byte, isKeySynced bool) (*wire.StorePayloadResponse, error) {
	route, hasKey, err := s.findKey(request, holder)
	response := &wire.StorePayloadResponse{Generation: route.GetRange().GetGeneration()}
	if response.Generation > request.Generation {
		response.Route = route
	}
	if err != nil || !hasKey || !isKeySynced {
		return response, err
	}
	if isStored, err := s.store.ConfirmStored(request.Part, holder); err != nil || !isStored {
		return nil, cmp.Or(err, payload.ErrCorrupt)
	}
	s.arrivals.forgetPart(request.Part.GetID())
	response.Status = wire.StorePayloadResponse_DURABLE
	return response, nil
}

// waitForKey reports false after keyTimeout.
func (s *Server) waitForKey(ctx context.Context, request *wire.StorePayloadRequest, holder []byte) (bool, error) {
	applied, stop := s.arrivals.watchKey(request.Part.GetID())
	defer stop()
	for deadline := time.Now().Add(keyTimeout); ; {
		if _, hasKey, err := s.findKey(request, holder); err != nil || hasKey || time.Now().After(deadline) {
			return hasKey, err
		}
		select {
		case <-applied:
		case <-time.After(descriptorPollInterval):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// findKey returns the route of the local replica, if there is one, and whether
// that replica has the requested generation and stores the part under holder.
func (s *Server) findKey(request *wire.StorePayloadRequest, holder []byte) (route *wire.Route, hasKey bool, err error) {
	replica := s.host.FindReplica(request.Group)
	if replica == nil {
		return nil, false, nil
	}
	// A replica that is removed or lacks its rows has no key.
	_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
		if route = replica.GetRoute(); descriptor.ContainsGroup(request.Group) && descriptor.Generation >= request.Generation {
			var reference *wire.PayloadReference
			reference, err = s.readReference(holder)
			hasKey = reference != nil && isSamePart(s.getOwnPart(descriptor, reference), request.Part)
		}
		return nil
	})
	return route, hasKey, err
}

func isSamePart(a, b *wire.PayloadReference) bool {
	return a.GetID() == b.GetID() && a.Length == b.Length && slices.Equal(a.BlockChecksums, b.BlockChecksums)
}
