package payload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/payloadclient"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxArrivalWait bounds the wait for a copy that is announced but too slow.
	maxArrivalWait = 5 * time.Second
	// maxPullBytes bounds the payloads that a node fetches at once. A payload
	// counts as at least minPullWeight.
	maxPullBytes  = 32 << 20
	minPullWeight = 256 << 10
	// fetchTimeout moves on from a peer that is alive but whose disk is stalled.
	fetchTimeout = 5 * time.Second
)

// Statistics counts the transfers that a healthy cluster does not need.
type Statistics struct {
	// PullCount and PulledBytes count the payloads fetched from peers, for repairs too.
	PullCount, PulledBytes uint64
	// CorruptCount counts the reads that found a payload corrupt, and RepairCount the payloads that were overwritten.
	CorruptCount, RepairCount uint64
}

// Exchange moves payloads between a Store and the network. It has no goroutine of its own.
type Exchange struct {
	store         *Store
	client        *rpc.Client
	announcements announcementTable
	pullBudget    *semaphore.Weighted

	// mutex guards pulls.
	mutex sync.Mutex
	// pulls holds a channel for each pull in progress, closed when it ends.
	pulls map[wire.PayloadID]chan struct{}

	pullCount, pulledBytes, corruptCount, repairCount atomic.Uint64
}

// NewExchange registers the payload methods on server.
func NewExchange(store *Store, client *rpc.Client, server *rpc.Server) *Exchange {
	e := &Exchange{
		store:         store,
		client:        client,
		announcements: announcementTable{deadlines: make(map[wire.PayloadID]time.Time)},
		pullBudget:    semaphore.NewWeighted(maxPullBytes),
		pulls:         make(map[wire.PayloadID]chan struct{}),
	}
	rpc.Handle(server, payloadclient.MethodStage, e.handleStage)
	rpc.Handle(server, payloadclient.MethodFetch, e.handleFetch)
	rpc.HandleOneWay(server, payloadclient.MethodAnnounce, e.announcements.recordAnnouncement)
	return e
}

// GetStatistics returns the counts since NewExchange.
func (e *Exchange) GetStatistics() Statistics {
	return Statistics{PullCount: e.pullCount.Load(), PulledBytes: e.pulledBytes.Load(), CorruptCount: e.corruptCount.Load(), RepairCount: e.repairCount.Load()}
}

func (e *Exchange) handleStage(ctx context.Context, reference *wire.PayloadReference, data *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	// The bytes have crossed the network, so they are kept even if the writer has left.
	err := e.store.Stage(context.WithoutCancel(ctx), reference, data)
	if errors.Is(err, ErrNoSpace) {
		return &wire.StagePayloadResponse{IsFull: true}, nil, nil
	}
	return &wire.StagePayloadResponse{}, nil, err
}

func (e *Exchange) handleFetch(ctx context.Context, reference *wire.PayloadReference, _ *buffer.Buffer) (rpc.Message, *buffer.Buffer, error) {
	if err := rpc.ReserveResponse(ctx, int(reference.Length)); err != nil {
		return nil, nil, err
	}
	data, err := e.store.Read(ctx, reference, 0, int(reference.Length))
	return nil, data, err
}

// Acquire returns with the payload durable and pinned; the caller calls
// Store.Unpin. It returns as soon as the writer's copy is stored. If none is
// stored or announced for arrivalTimeout, it asks each of peerAddresses once.
// A pulled payload may use half of the reserve.
func (e *Exchange) Acquire(ctx context.Context, reference *wire.PayloadReference, peerAddresses []string) error {
	return e.acquirePayload(ctx, reference, peerAddresses, arrivalTimeout)
}

// Pull is Acquire for snapshots and catch-up: it waits only for a copy that a
// writer has already announced.
func (e *Exchange) Pull(ctx context.Context, reference *wire.PayloadReference, peerAddresses []string) error {
	return e.acquirePayload(ctx, reference, peerAddresses, 0)
}

func (e *Exchange) acquirePayload(ctx context.Context, reference *wire.PayloadReference, peerAddresses []string, minWait time.Duration) error {
	pinned, location, err := e.store.pinEntry(reference)
	if err != nil || location != nil {
		return err
	}
	err = e.waitForArrival(ctx, pinned, minWait)
	if err == nil && e.store.getLocation(pinned) == nil {
		err = e.pullPayload(ctx, reference, func() error {
			if e.store.getLocation(pinned) != nil {
				return nil
			}
			// A node that cannot store the payload does not fetch it.
			if err := e.store.checkSpace(int64(reference.Length), admitReplicated); err != nil {
				return err
			}
			data, err := e.fetchPayload(ctx, reference, peerAddresses)
			if err != nil {
				return err
			}
			defer data.Release()
			return e.store.storePayload(ctx, pinned, reference, data, admitReplicated)
		})
	}
	// The writer's copy may have arrived during a failed pull.
	if location := e.store.getLocation(pinned); location != nil {
		err = checkIdentity(reference, location)
	}
	if err != nil {
		e.store.unpinEntry(pinned)
	}
	return err
}

// waitForArrival returns once the payload is stored or no copy is expected.
func (e *Exchange) waitForArrival(ctx context.Context, pinned *entry, minWait time.Duration) error {
	start := time.Now()
	for {
		stored, writeDone := e.store.watchEntry(pinned)
		var timeout <-chan time.Time
		if writeDone == nil {
			deadline := min(max(minWait, e.announcements.getDeadline(pinned.id).Sub(start)), maxArrivalWait)
			remaining := deadline - time.Since(start)
			if remaining <= 0 {
				return nil
			}
			timeout = time.After(remaining)
		}
		select {
		case <-stored:
			return nil
		case <-writeDone:
		case <-timeout:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pullPayload runs pull within the node's budget, after every other pull of the same payload.
func (e *Exchange) pullPayload(ctx context.Context, reference *wire.PayloadReference, pull func() error) error {
	id := reference.GetID()
	e.mutex.Lock()
	for e.pulls[id] != nil {
		otherDone := e.pulls[id]
		e.mutex.Unlock()
		select {
		case <-otherDone:
		case <-ctx.Done():
			return ctx.Err()
		}
		e.mutex.Lock()
	}
	done := make(chan struct{})
	e.pulls[id] = done
	e.mutex.Unlock()
	defer func() {
		e.mutex.Lock()
		delete(e.pulls, id)
		e.mutex.Unlock()
		close(done)
	}()

	weight := max(int64(reference.Length), minPullWeight)
	if err := e.pullBudget.Acquire(ctx, weight); err != nil {
		return err
	}
	defer e.pullBudget.Release(weight)
	return pull()
}

// fetchPayload returns the verified payload from the first peer that has it.
func (e *Exchange) fetchPayload(ctx context.Context, reference *wire.PayloadReference, peerAddresses []string) (*buffer.Buffer, error) {
	var failures []string
	for _, address := range peerAddresses {
		callCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
		data, err := e.client.Call(callCtx, address, payloadclient.MethodFetch, reference, nil, nil)
		cancel()
		if err == nil {
			err = verifyPayload(reference, data)
		}
		if err == nil {
			e.pullCount.Add(1)
			e.pulledBytes.Add(uint64(reference.Length))
			return data, nil
		}
		data.Release()
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		failures = append(failures, fmt.Sprintf("%s: %v", address, err))
	}
	return nil, fmt.Errorf("%w: no peer supplied %x: %q", ErrNotFound, reference.GetID(), failures)
}

// Read is Store.Read, and repairs a corrupt payload from peerAddresses. It
// returns ErrCorrupt only if no peer supplies an intact copy.
func (e *Exchange) Read(ctx context.Context, reference *wire.PayloadReference, offset, length int, peerAddresses []string) (*buffer.Buffer, error) {
	data, readErr := e.store.Read(ctx, reference, offset, length)
	if !errors.Is(readErr, ErrCorrupt) {
		return data, readErr
	}
	e.corruptCount.Add(1)
	e.store.config.Logger.Warn("corrupt payload", "error", readErr)
	pinned, _, err := e.store.pinEntry(reference)
	if err != nil {
		return nil, err
	}
	defer e.store.unpinEntry(pinned)
	err = e.pullPayload(ctx, reference, func() (err error) {
		// Another reader may have repaired the payload, or the collector freed it.
		if data, err = e.store.Read(ctx, reference, offset, length); !errors.Is(err, ErrCorrupt) {
			return err
		}
		if data, err = e.fetchPayload(ctx, reference, peerAddresses); err != nil {
			return fmt.Errorf("%w; repair failed: %s", readErr, err.Error())
		}
		if err := e.store.repairPayload(e.store.getLocation(pinned), data); err != nil {
			e.store.config.Logger.Error("cannot repair payload", "id", fmt.Sprintf("%x", pinned.id), "error", err)
		} else {
			e.repairCount.Add(1)
		}
		trimBuffer(data, offset, length)
		return nil
	})
	return data, err
}
