package payloadserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	// keyTimeout is how long a request waits for its key. The writer then asks again, without the bytes.
	keyTimeout = 2 * time.Second
	// descriptorPollInterval is the period in which a waiting request looks for a new replica or generation.
	descriptorPollInterval = 20 * time.Millisecond
)

// keyWait waits for the key of one request, and makes the part outlast a crash.
//
// With a provisional holder, that needs one sync of the engine at any time after the part has arrived.
// If the entry of the key arrives later, its own sync suffices. Otherwise the sync overlaps that of the bytes.
type keyWait struct {
	server  *Server
	request *wire.StorePayloadRequest
	holder  []byte

	// syncHolder makes the provisional holder durable. It is nil if there is none.
	syncHolder func() error
	// holderRange was the replica's descriptor before the provisional holder was recorded.
	holderRange *wire.RangeDescriptor
	earlySync   sync.WaitGroup
}

// newProvisionalHolder returns nil if the request cannot use one.
func (w *keyWait) newProvisionalHolder() *payload.ProvisionalHolder {
	replica := w.server.host.FindReplica(w.request.Group)
	if replica == nil || w.request.IsKeyDeferred {
		return nil
	}
	w.holderRange = replica.GetDescriptor()
	return &payload.ProvisionalHolder{Group: w.request.Group, Generation: w.holderRange.Generation, OnRecorded: func() {
		w.syncHolder = sync.OnceValue(w.server.host.PrepareSync())
		w.earlySync.Go(func() {
			if !replica.HasAppliedWholeLog() || w.hasAppliedKey() {
				_ = w.syncHolder() // waitForDurableKey gets the same result.
			}
		})
	}}
}

func (w *keyWait) hasAppliedKey() bool {
	reference, _ := w.server.readReference(w.holder) // findKey reports the error.
	return reference != nil
}

// waitForDurableKey is waitForKey. If it reports the key, a crash keeps the part.
func (w *keyWait) waitForDurableKey(ctx context.Context) (route *wire.Route, hasKey bool, err error) {
	if route, hasKey, err = w.waitForKey(ctx); !hasKey {
		return route, false, err
	}
	// A key from a snapshot is in no log. Each snapshot replaces the descriptor, even by an equal one.
	if isKeyInLog := route.Range == w.holderRange; isKeyInLog && w.syncHolder != nil {
		w.earlySync.Wait()
		return route, true, w.syncHolder()
	}
	return route, true, w.server.host.SyncWrites()
}

// waitForKey repeats findKey until it reports the key, for at most keyTimeout. It does not wait for a deferred key.
func (w *keyWait) waitForKey(ctx context.Context) (route *wire.Route, hasKey bool, err error) {
	applied, stop := w.server.arrivals.watchKey(w.request.Part.GetID())
	defer stop()
	for deadline := time.Now().Add(keyTimeout); ; {
		if route, hasKey, err = w.findKey(); err != nil || hasKey || w.request.IsKeyDeferred || time.Now().After(deadline) {
			return route, hasKey, err
		}
		select {
		case <-applied:
		case <-time.After(descriptorPollInterval):
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

// findKey returns the route of the local replica, if there is one, and whether
// that replica has the requested generation and a key that names the part.
func (w *keyWait) findKey() (route *wire.Route, hasKey bool, err error) {
	s, request := w.server, w.request
	replica := s.host.FindReplica(request.Group)
	if replica == nil {
		return nil, false, nil
	}
	// A replica that is removed or lacks its rows has no key.
	_ = replica.View(func(descriptor *wire.RangeDescriptor) error {
		if route = replica.GetRoute(); descriptor.ContainsGroup(request.Group) && descriptor.Generation >= request.Generation {
			var reference *wire.PayloadReference
			reference, err = s.readReference(w.holder)
			hasKey = reference != nil && isSamePart(s.getOwnPart(descriptor, reference), request.Part)
		}
		return nil
	})
	return route, hasKey, err
}

func isSamePart(a, b *wire.PayloadReference) bool {
	return a.GetID() == b.GetID() && a.Length == b.Length && slices.Equal(a.BlockChecksums, b.BlockChecksums)
}
