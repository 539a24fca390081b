package fs

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

// lockWaiters holds this client's calls that wait for a lock on one inode.
type lockWaiters struct {
	// suspendedDetections maps each recently interrupted lockCall to its *suspendedDetection.
	suspendedDetections sync.Map

	mutex sync.Mutex
	// queues is keyed by Lock.makeAnonymousRequest. Neither map has an empty element.
	queues map[locktable.Lock]*localLockQueue
	owners map[uint64]map[*lockWaiter]struct{}
}

// localLockQueue orders the calls that request equal locks.
type localLockQueue struct {
	// head is held by the one call that has a lockTicket.
	head        *semaphore.Weighted
	waiterCount int
}

type lockWaiter struct {
	lock  Lock
	queue *localLockQueue
	// bypassQueue makes the call watch the lock table itself.
	bypassQueue context.CancelFunc
}

// makeAnonymousRequest returns the request without its owner. Equal ones have the same conflicts, unless their owners hold locks.
func (l Lock) makeAnonymousRequest() locktable.Lock {
	l.Owner, l.ProcessID = 0, 0
	return l.makeRequest(0)
}

func (w *lockWaiters) addWaiter(lock Lock, bypassQueue context.CancelFunc) *lockWaiter {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queues == nil {
		w.queues, w.owners = map[locktable.Lock]*localLockQueue{}, map[uint64]map[*lockWaiter]struct{}{}
	}
	request := lock.makeAnonymousRequest()
	if w.queues[request] == nil {
		w.queues[request] = &localLockQueue{head: semaphore.NewWeighted(1)}
	}
	if w.owners[lock.Owner] == nil {
		w.owners[lock.Owner] = map[*lockWaiter]struct{}{}
	}
	waiter := &lockWaiter{lock: lock, queue: w.queues[request], bypassQueue: bypassQueue}
	waiter.queue.waiterCount++
	w.owners[lock.Owner][waiter] = struct{}{}
	return waiter
}

func (w *lockWaiters) removeWaiter(waiter *lockWaiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if waiter.queue.waiterCount--; waiter.queue.waiterCount == 0 {
		delete(w.queues, waiter.lock.makeAnonymousRequest())
	}
	if delete(w.owners[waiter.lock.Owner], waiter); len(w.owners[waiter.lock.Owner]) == 0 {
		delete(w.owners, waiter.lock.Owner)
	}
}

// bypassQueues takes the calls of owner out of their queues. It has a lock, for which their predecessors may be waiting.
func (w *lockWaiters) bypassQueues(owner uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for waiter := range w.owners[owner] {
		waiter.bypassQueue()
	}
}

// waitForLock sets a lock that had a conflict in the table of tableTimestamp. detection may be nil.
func (file *File) waitForLock(ctx context.Context, lock Lock, tableTimestamp int64, detection *deadlockDetection) error {
	f, waiters := file.fileSystem, &file.open.lockWaiters
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isDeadlocked := make(chan bool, 1)
	if detection == nil {
		close(isDeadlocked)
	} else {
		go func() {
			defer close(isDeadlocked)
			if detection.waitForDeadlock(ctx) {
				isDeadlocked <- true
				cancel()
			}
		}()
	}
	queueContext, bypassQueue := context.WithCancel(ctx)
	defer bypassQueue()
	waiter := waiters.addWaiter(lock, bypassQueue)
	defer waiters.removeWaiter(waiter)
	var ticket *lockTicket
	if !f.openTable.hasOwner(file.open, lock.makeRequest(f.session.id.Load()).Owner) && waiter.queue.head.Acquire(queueContext, 1) == nil {
		defer waiter.queue.head.Release(1)
		ticket = file.joinLockQueue(ctx, lock)
		defer ticket.leaveQueue()
	}
	for {
		if ticket != nil {
			ticket.waitForPredecessors(queueContext)
		}
		err := f.kv.Watch(ctx, file.GetInode(), schema.LockTableKey(), tableTimestamp)
		if err != nil {
			cancel()
		}
		if ctx.Err() != nil && <-isDeadlocked {
			return errDeadlock
		} else if err != nil {
			return fmt.Errorf("wait for a lock on inode %#x ended: %w", file.GetInode(), syscall.EINTR)
		}
		if tableTimestamp, err = file.attemptLock(ctx, lock, true); GetErrno(err) != syscall.EAGAIN {
			return err
		}
	}
}
