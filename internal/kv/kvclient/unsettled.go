package kvclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// unsettledSet tracks the requests whose outcome is unknown to this client.
type unsettledSet struct {
	mutex sync.RWMutex
	// settledByGroup holds the settlement of such a request for each of its groups.
	settledByGroup map[uint64][]*settlement
}

type settlement struct {
	finished chan struct{}
	progress *clock.CallProgress
}

// add registers transaction, and returns the function that reports it settled.
func (s *unsettledSet) add(transaction *wire.Transaction, progress *clock.CallProgress) (markSettled func()) {
	settled := &settlement{finished: make(chan struct{}), progress: progress}
	groups := map[uint64]bool{}
	for _, operation := range transaction.Operations {
		groups[operation.GetGroup()] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.settledByGroup == nil {
		s.settledByGroup = map[uint64][]*settlement{}
	}
	for group := range groups {
		s.settledByGroup[group] = append(s.settledByGroup[group], settled)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		close(settled.finished)
		for group := range groups {
			s.settledByGroup[group] = slices.DeleteFunc(s.settledByGroup[group], func(other *settlement) bool { return other == settled })
			if len(s.settledByGroup[group]) == 0 {
				delete(s.settledByGroup, group)
			}
		}
	}
}

// hasGroupOf reports whether a request is unsettled on the group of one of reads.
func (s *unsettledSet) hasGroupOf(reads []*wire.Read) bool {
	return slices.ContainsFunc(reads, func(read *wire.Read) bool { return s.hasGroup(read.Group) })
}

func (s *unsettledSet) hasGroup(group uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.settledByGroup[group]) > 0
}

// waitForGroup returns once the requests that are now unsettled on group are settled.
func (s *unsettledSet) waitForGroup(ctx context.Context, group uint64) error {
	s.mutex.RLock()
	settlements := slices.Clone(s.settledByGroup[group])
	s.mutex.RUnlock()
	for _, settled := range settlements {
		endWait := clock.BeginCallWait(ctx, func() *clock.CallProgress { return settled.progress })
		select {
		case <-settled.finished:
			endWait()
		case <-ctx.Done():
			endWait()
			return fmt.Errorf("%w: an earlier request on group %#x has an unknown outcome: %w", ErrUnavailable, group, ctx.Err())
		}
	}
	return nil
}

// HasUnknownOutcome reports whether a failed commit of this client on group may still take effect.
func (c *Client) HasUnknownOutcome(group uint64) bool { return c.unsettled.hasGroup(group) }

// WaitForUnknownOutcomes returns once none of the commits that have failed so far on group can still take effect.
func (c *Client) WaitForUnknownOutcomes(ctx context.Context, group uint64) error {
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	return c.unsettled.waitForGroup(ctx, group)
}

// SettleInBackground aborts transaction unless it is decided.
// The client's later calls on its groups wait until its outcome is final.
func (c *Client) SettleInBackground(transaction *wire.Transaction) {
	ctx, progress := clock.WithCallProgress(c.lifetime)
	markSettled, write := c.unsettled.add(transaction, progress), c.cache.beginWrite(transaction, nil)
	anchorGroup, id := transaction.AnchorGroup, transaction.Id
	c.startBackground(func() {
		_, err := c.WaitUntilSettled(ctx, anchorGroup, id)
		if err == nil {
			write.end()
			markSettled()
		} else if IsPermanent(err) {
			markSettled() // The waiting calls can only fail, as can every later one. The keys stay uncached.
		}
	})
}

// WaitUntilSettled is a Settle that outlasts any outage. It fails only when ctx ends, the client is closed or revoked, or with ErrStateLost.
func (c *Client) WaitUntilSettled(ctx context.Context, anchorGroup uint64, id *wire.RequestID) (*wire.Outcome, error) {
	for retry := (retryState{}); ; {
		if err := retry.wait(ctx); err != nil {
			return nil, err
		}
		if outcome, err := c.Settle(ctx, anchorGroup, id, false); err == nil || IsPermanent(err) {
			return outcome, err
		}
	}
}
