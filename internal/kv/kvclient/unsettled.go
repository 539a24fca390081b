package kvclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// unsettledSet tracks the requests whose outcome is unknown to this client.
type unsettledSet struct {
	mutex sync.RWMutex
	// settledByGroup holds, for each group of such a request, a channel that is closed when it is settled.
	settledByGroup map[uint64][]chan struct{}
}

// add registers transaction, and returns the function that reports it settled.
func (s *unsettledSet) add(transaction *wire.Transaction) (markSettled func()) {
	settled := make(chan struct{})
	groups := map[uint64]bool{}
	for _, operation := range transaction.Operations {
		groups[operation.GetGroup()] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.settledByGroup == nil {
		s.settledByGroup = map[uint64][]chan struct{}{}
	}
	for group := range groups {
		s.settledByGroup[group] = append(s.settledByGroup[group], settled)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		close(settled)
		for group := range groups {
			s.settledByGroup[group] = slices.DeleteFunc(s.settledByGroup[group], func(other chan struct{}) bool { return other == settled })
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
	channels := slices.Clone(s.settledByGroup[group])
	s.mutex.RUnlock()
	for _, settled := range channels {
		select {
		case <-settled:
		case <-ctx.Done():
			return fmt.Errorf("%w: an earlier request on group %#x has an unknown outcome: %w", ErrUnavailable, group, ctx.Err())
		}
	}
	return nil
}

// SettleInBackground aborts transaction unless it is decided.
// The client's later calls on its groups wait until its outcome is final.
func (c *Client) SettleInBackground(transaction *wire.Transaction) {
	markSettled, write := c.unsettled.add(transaction), c.cache.beginWrite(transaction, nil)
	anchorGroup, id := transaction.AnchorGroup, transaction.Id
	c.startBackground(func() {
		_, err := c.WaitUntilSettled(c.lifetime, anchorGroup, id)
		if err == nil {
			write.end()
			markSettled()
		} else if isPermanent(err) {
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
		if outcome, err := c.Settle(ctx, anchorGroup, id, false); err == nil || isPermanent(err) {
			return outcome, err
		}
	}
}
