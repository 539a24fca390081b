package kvserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/kv/replication"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// errReservationExpired makes a waiting client repeat its request. A paused
// client does not, so its queued requests do not each hold the key for their duration.
var errReservationExpired = errors.New("an earlier reservation of the key has expired")

// expiredQueueRetention exceeds the time in which a client repeats a request after errReservationExpired.
const expiredQueueRetention = time.Second

// reservationTable orders the contenders for the keys that a client has reserved. It only
// delays transactions, so it is not replicated. See kvclient.Reservation.
type reservationTable struct {
	mutex  sync.Mutex
	queues map[readlease.Key]*reservationQueue
}

// reservationQueue exists while its key has a holder or a waiter, and for expiredQueueRetention after an expiry.
type reservationQueue struct {
	// semaphore is first in, first out. A transaction holds it only for an instant.
	semaphore *semaphore.Weighted
	userCount int
	// expiryCount counts the reservations that their holders have not released in time.
	expiryCount int
	// holderID and release are zero unless a reservation holds the semaphore.
	holderID uint64
	release  func()
	// advanceTime is the last release by a holder or commit of the key, or nil. An expiry does not count, because
	// each reservation expires in a range that commits nothing.
	advanceTime atomic.Pointer[time.Time]
}

func (q *reservationQueue) recordAdvance() { q.advanceTime.Store(new(time.Now())) }

func (q *reservationQueue) getAdvanceTime() time.Time {
	if advanceTime := q.advanceTime.Load(); advanceTime != nil {
		return *advanceTime
	}
	return time.Time{}
}

// enterQueue acquires the semaphore of queue, after the caller has counted itself as a user. leave is idempotent.
func (t *reservationTable) enterQueue(ctx context.Context, key readlease.Key, queue *reservationQueue) (leave func(), err error) {
	defer slowlog.BeginStep().End(ctx, "wait for a reservation")
	endWait := clock.BeginQueueWait(ctx, queue.getAdvanceTime)
	err = queue.semaphore.Acquire(ctx, 1)
	endWait()
	leave = sync.OnceFunc(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if err == nil {
			queue.holderID, queue.release = 0, nil
			queue.semaphore.Release(1)
		}
		t.removeUserLocked(key, queue)
	})
	if err != nil {
		leave()
	}
	return leave, err
}

func (t *reservationTable) removeUserLocked(key readlease.Key, queue *reservationQueue) {
	if queue.userCount--; queue.userCount == 0 {
		delete(t.queues, key)
	}
}

// recordExpiry makes the waiters of queue repeat their requests. It keeps queue meanwhile, so that they miss no advance.
func (t *reservationTable) recordExpiry(key readlease.Key, queue *reservationQueue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue.expiryCount++
	queue.userCount++
	time.AfterFunc(expiredQueueRetention, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeUserLocked(key, queue)
	})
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
		t.recordExpiry(key, queue)
		leave()
	})
	queue.holderID, queue.release = request.ReservationId, func() {
		timer.Stop()
		queue.recordAdvance()
		leave()
	}
	return nil
}

// releaseAfterCommit ends the reservation of transaction. Its sender goes on to wait for subscribers, which may need the key.
func (t *reservationTable) releaseAfterCommit(transaction *wire.Transaction) {
	release := func() {}
	t.mutex.Lock()
	for _, operation := range transaction.Operations {
		// In a slow range, the reservation of a transaction expires before its commit.
		if queue := t.queues[readlease.Key{Group: operation.Group, Key: string(operation.Key)}]; queue != nil && operation.IsMutation() {
			queue.recordAdvance()
		}
	}
	if transaction.ReservationId != 0 {
		for _, queue := range t.queues {
			if queue.holderID == transaction.ReservationId {
				release = queue.release
			}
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
