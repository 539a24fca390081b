package kvclient

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// PendingChange holds the latest change of one key whose subscribers nobody has waited for.
// The zero value holds none. It is safe for concurrent use.
type PendingChange struct {
	change atomic.Pointer[wire.Change]
}

type pendingChangeKey struct{}

// Defer returns a context in which a commit records its change in p, and does not wait for the
// subscribers. That is for a caller that a Subscriber can be waiting for, and that would otherwise deadlock.
func (p *PendingChange) Defer(ctx context.Context) context.Context {
	return context.WithValue(ctx, pendingChangeKey{}, p)
}

func (p *PendingChange) recordChange(change *wire.Change) {
	for {
		recorded := p.change.Load()
		if recorded != nil && !change.GetVersion().IsAfter(recorded.GetVersion()) || p.change.CompareAndSwap(recorded, change) {
			return
		}
	}
}

// WaitForSubscribers returns once the subscribers have acknowledged the change that pending holds now.
func (c *Client) WaitForSubscribers(ctx context.Context, pending *PendingChange) error {
	change := pending.change.Load()
	if change == nil {
		return nil
	}
	err := c.waitForChange(ctx, change)
	if err == nil {
		pending.change.CompareAndSwap(change, nil)
	}
	return err
}

func (c *Client) waitForChange(ctx context.Context, change *wire.Change) error {
	if err := c.watchSubscribers(ctx, change); err != nil {
		return fmt.Errorf("wait for the subscribers of a committed change: %w", err)
	}
	return nil
}

func (c *Client) watchSubscribers(ctx context.Context, change *wire.Change) error {
	watch := &wire.WatchRequest{PendingChange: change, WriterId: c.senderID}
	_, err := c.executeRequest(ctx, &wire.RangeRequest{Group: change.Group, Body: &wire.RangeRequest_Watch{Watch: watch}})
	return err
}

// publishChanges completes a commit that has made changes, of which other clients have yet to acknowledge pendingChanges.
func (c *Client) publishChanges(ctx context.Context, changes, pendingChanges []*wire.Change) error {
	for _, change := range changes {
		c.ObserveOwnChange(change)
	}
	for _, change := range pendingChanges {
		if pending, isDeferred := ctx.Value(pendingChangeKey{}).(*PendingChange); isDeferred {
			pending.recordChange(change)
		} else if err := c.waitForChange(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// ObserveOwnChange makes the next Subscription.Confirm of the key return at least the version
// of change. Nodes notify no client of its own changes, and neither does this call a Subscriber.
func (c *Client) ObserveOwnChange(change *wire.Change) {
	if s := c.subscriptions.find(change.Group, change.Key); s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.observeVersion(change.GetVersion())
		if s.hasOwnChange = true; s.proxyNodeID != 0 {
			s.scheduleRenewal(0)
		}
	}
}
