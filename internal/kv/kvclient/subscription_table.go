package kvclient

import (
	"context"
	"sync"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// subscriptionTable holds a client's open subscriptions. Its mutex is taken after that of a Subscription.
type subscriptionTable struct {
	mutex         sync.Mutex
	subscriptions map[cacheKey]*Subscription
	// due holds the subscriptions that the next batch renews.
	due []*Subscription
	// maxCount is 0 for defaultMaxSubscriptionCount. See subscription_idle.go.
	maxCount    int
	mayHaveIdle bool
}

func (t *subscriptionTable) add(s *Subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.subscriptions == nil {
		t.subscriptions = map[cacheKey]*Subscription{}
	}
	t.subscriptions[s.key] = s
}

func (t *subscriptionTable) remove(s *Subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.subscriptions, s.key)
}

// find returns the subscription to key, or nil.
func (t *subscriptionTable) find(group uint64, key []byte) *Subscription {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.subscriptions[cacheKey{group, string(key)}]
}

// deliverChanges starts to act on the changes that other clients are waiting with.
func (c *Client) deliverChanges(nodeID uint64, changes []*wire.Change) {
	for _, change := range changes {
		sequence, proxyNodeID := c.sequence.Add(1), uint64(0)
		if change.IsProxied {
			proxyNodeID = nodeID
		}
		if s := c.subscriptions.find(change.Group, change.Key); s == nil || !s.deliverChange(change) {
			c.cancelSubscription(cacheKey{change.Group, string(change.Key)}, sequence, proxyNodeID)
		}
	}
}

// deliverChange returns false if the subscription is closed.
func (s *Subscription) deliverChange(change *wire.Change) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change.CacheRequest != nil {
		s.startCacheRequest(change.CacheRequest)
		return !s.isClosed
	}
	s.observeVersion(change.GetVersion())
	if change.GetVersion().IsAfter(s.awaited) {
		s.awaited = change.GetVersion()
	}
	s.isAwaited, s.wasAwaited = true, true
	s.startRefresh()
	return !s.isClosed
}

// cancelSubscription ends a subscription to key at the proxy proxyNodeID, or at the leader if that is 0. After a failure, it expires.
// sequence must have been drawn before the next subscription to key could start.
func (c *Client) cancelSubscription(key cacheKey, sequence, proxyNodeID uint64) {
	c.startBackground(func() {
		reads := []*wire.Read{newSubscribeRead(key, &wire.Subscribe{Sequence: sequence, IsCanceled: true})}
		if proxyNodeID != 0 {
			_, _ = c.callProxy(c.lifetime, proxyNodeID, reads, 0)
		} else {
			_, _, _ = c.executeSubscribes(c.lifetime, reads)
		}
	})
}

// replaceRecalledLeases returns once no subscription depends on the read leases of keys.
func (c *Client) replaceRecalledLeases(keys []*wire.Read) {
	var replacements sync.WaitGroup
	for _, key := range keys {
		if s := c.subscriptions.find(key.Group, key.Key); s != nil && key.Selection == nil {
			replacements.Go(s.replaceLease)
		}
	}
	replacements.Wait()
}

// replaceLease ends the first stage, or outwaits its lease.
func (s *Subscription) replaceLease() {
	for expiry, isLeased := s.getLease(); isLeased && s.client.lifetime.Err() == nil; expiry, isLeased = s.getLease() {
		ctx, cancel := context.WithTimeout(s.client.lifetime, expiry.Sub(clock.Now()))
		err := s.renewNow(ctx)
		if _, isRefused := s.getLease(); err == nil && isRefused {
			err = s.register(ctx)
		}
		if err != nil {
			<-ctx.Done()
		}
		cancel()
	}
}

func (s *Subscription) getLease() (expiry clock.Instant, isLeased bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiry, s.isLeased && !s.isClosed && clock.Now().Before(s.expiry)
}
