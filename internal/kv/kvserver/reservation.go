package kvserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// errReservationExpired makes a waiting client repeat its request. A paused
// client does not, so its queued requests do not each hold the key for their duration.
var errReservationExpired = errors.New("an earlier reservation of the key has expired")

// reservationTable orders the contenders for the keys that a client has reserved. It only
// delays transactions, so it is not replicated. See kvclient.Reservation.
type reservationTable struct {
	mutex  sync.Mutex
	queues map[readlease.Key]*reservationQueue
}

// reservationQueue exists while its key has a holder or a waiter.
type reservationQueue struct {
	// semaphore is first in, first out. A transaction holds it only for an instant.
	semaphore *semaphore.Weighted
	userCount int
	// expiryCount counts the reservations that their holders have not released in time.
	expiryCount int
	// holderID and release are zero unless a reservation holds the semaphore.
	holderID uint64
	release  func()
}

// enterQueue acquires the semaphore of queue, after the caller has counted itself as a user. leave is idempotent.
func (t *reservationTable) enterQueue(ctx context.Context, key readlease.Key, queue *reservationQueue) (leave func(), err error) {
	defer slowlog.BeginStep().End(ctx, "wait for a reservation")
	err = queue.semaphore.Acquire(ctx, 1)
	leave = sync.OnceFunc(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if err == nil {
			queue.holderID, queue.release = 0, nil
			queue.semaphore.Release(1)
		}
		if queue.userCount--; queue.userCount == 0 {
			delete(t.queues, key)
		}
	})
	if err != nil {
		leave()
	}
	return leave, err
}

// changeReservation acquires or releases a reservation. A repeated request has no further effect.
func (r *rangeServer) changeReservation(ctx context.Context, group uint64, request *wire.ReserveRequest) error {
	t, key := &r.reservations, readlease.Key{Group: group, Key: string(request.Key)}
	t.mutex.Lock()
	queue := t.queues[key]
	if queue != nil && queue.holderID == request.ReservationId {
		release := queue.release
		if t.mutex.Unlock(); request.DurationNanoseconds == 0 {
			release()
		}
		return nil
	}
	if isLeader := r.replica.IsLeader(); !isLeader || request.DurationNanoseconds == 0 {
		if t.mutex.Unlock(); !isLeader {
			return replication.ErrNotLeader
		}
		return nil
	}
	if queue == nil {
		if t.queues == nil {
			t.queues = map[readlease.Key]*reservationQueue{}
		}
		queue = &reservationQueue{semaphore: semaphore.NewWeighted(1)}
		t.queues[key] = queue
	}
	queue.userCount++
	expiryCount := queue.expiryCount
	t.mutex.Unlock()

	leave, err := t.enterQueue(ctx, key, queue)
	if err != nil {
		return err
	}
	if !r.replica.IsLeader() {
		leave()
		return replication.ErrNotLeader
	}
	t.mutex.Lock()
	if queue.expiryCount != expiryCount {
		t.mutex.Unlock()
		leave()
		return errReservationExpired
	}
	defer t.mutex.Unlock()
	timer := time.AfterFunc(time.Duration(request.DurationNanoseconds), func() {
		t.mutex.Lock()
		queue.expiryCount++
		t.mutex.Unlock()
		leave()
	})
	queue.holderID, queue.release = request.ReservationId, func() {
		timer.Stop()
		leave()
	}
	return nil
}

// releaseAfterCommit ends the reservation of transaction. Its sender goes on to wait for subscribers, which may need the key.
func (t *reservationTable) releaseAfterCommit(transaction *wire.Transaction) {
	if transaction.ReservationId == 0 {
		return
	}
	release := func() {}
	t.mutex.Lock()
	for _, queue := range t.queues {
		if queue.holderID == transaction.ReservationId {
			release = queue.release
		}
	}
	t.mutex.Unlock()
	release()
}

// waitForReservations returns once the reservations that transaction has found on its changed keys have ended.
func (t *reservationTable) waitForReservations(ctx context.Context, transaction *wire.Transaction) error {
	// A holder's read can be waiting for a checkpoint, which ends a delegation.
	if transaction.ReservationId != 0 || wire.FindCheckpoint(transaction.Operations) != nil {
		return nil
	}
	for _, operation := range transaction.Operations {
		t.mutex.Lock()
		if len(t.queues) == 0 {
			t.mutex.Unlock()
			return nil
		}
		key := readlease.Key{Group: operation.Group, Key: string(operation.Key)}
		queue := t.queues[key]
		if queue == nil || !operation.IsMutation() {
			t.mutex.Unlock()
			continue
		}
		queue.userCount++
		t.mutex.Unlock()
		leave, err := t.enterQueue(ctx, key, queue)
		if err != nil {
			return err
		}
		leave()
	}
	return nil
}
