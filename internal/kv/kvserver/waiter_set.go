package kvserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/slowlog"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxPrepareDelay bounds how long a prepare yields to a waiter of lower priority, which may in turn wait for its transaction.
const maxPrepareDelay = 20 * time.Millisecond

// waiterSet holds the waiters of a range, by group. Prepares yield to them, or a
// stream of overlapping shared locks would starve them.
//
// A prepare yields without a limit only to a priority that is older than its
// request. Every such wait leads to an older request, so it closes no cycle.
type waiterSet struct {
	mutex  sync.Mutex
	groups map[uint64][]*queuedWaiter
}

// queuedWaiter is immutable.
type queuedWaiter struct {
	group uint64
	// priority is the waiter's request if it holds locks, and otherwise that of the lock that it waits for.
	priority   *wire.RequestID
	holdsLocks bool
	removed    chan struct{}
	// progress is shared with the prepares that yield to the waiter.
	progress *clock.CallProgress
}

func (s *waiterSet) addWaiter(ctx context.Context, group uint64, priority *wire.RequestID, holdsLocks bool) *queuedWaiter {
	_, progress := clock.WithCallProgress(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups == nil {
		s.groups = map[uint64][]*queuedWaiter{}
	}
	waiter := &queuedWaiter{group: group, priority: priority, holdsLocks: holdsLocks, removed: make(chan struct{}), progress: progress}
	s.groups[group] = append(s.groups[group], waiter)
	return waiter
}

func (s *waiterSet) removeWaiter(waiter *queuedWaiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(waiter.removed)
	s.groups[waiter.group] = slices.DeleteFunc(s.groups[waiter.group], func(other *queuedWaiter) bool { return other == waiter })
	if len(s.groups[waiter.group]) == 0 {
		delete(s.groups, waiter.group)
	}
}

// findWaiter returns a waiter on group to which a prepare of requestID yields, or nil.
func (s *waiterSet) findWaiter(group uint64, requestID *wire.RequestID, includesYounger bool) (found *queuedWaiter, isOlder bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiter := range s.groups[group] {
		if requestID.IsYoungerThan(waiter.priority) {
			return waiter, true
		}
		if includesYounger && !waiter.holdsLocks {
			found = waiter
		}
	}
	return found, false
}

// yieldToWaiters precedes each proposal of a prepare of requestID.
func (s *waiterSet) yieldToWaiters(ctx context.Context, group uint64, requestID *wire.RequestID) error {
	defer slowlog.BeginStep().End(ctx, "yield to earlier waiters")
	deadline := time.Now().Add(maxPrepareDelay)
	for {
		waiter, isOlder := s.findWaiter(group, requestID, time.Now().Before(deadline))
		if waiter == nil {
			return nil
		}
		var timeout <-chan time.Time
		if !isOlder {
			timeout = time.After(time.Until(deadline))
		}
		endWait := clock.BeginCallWait(ctx, func() *clock.CallProgress { return waiter.progress })
		select {
		case <-waiter.removed:
		case <-timeout:
		case <-ctx.Done():
		}
		if endWait(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}
