package leaseproxy

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/kv/readlease"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	maxSubscriptionCount = 4096
	// minSubscriptionDuration leaves a refused client the time to reach the leader.
	minSubscriptionDuration = 300 * time.Millisecond
	// subscriptionIdleTimeout exceeds every grant.
	subscriptionIdleTimeout = 2 * (wire.SubscriptionDuration + wire.MaxProxiedExpiryMargin)
)

// sharedSubscription is the proxy's subscription to one header. Its cache consists of the subscriptions of its clients.
type sharedSubscription struct {
	*kvclient.Subscription
	proxy *Proxy
	key   readlease.Key
	// registrationKey is random, so no late commit of another subscription changes it.
	registrationKey []byte
	isRegistered    atomic.Bool
	isConfirming    atomic.Bool
	// Proxy.mutex guards useTime.
	useTime time.Duration
}

// serveSubscriptions never waits for a leader.
func (p *Proxy) serveSubscriptions(request *wire.ReadRequest) []*wire.ReadResult {
	results := make([]*wire.ReadResult, len(request.Reads))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, read := range request.Reads {
		key, subscribe := getKey(read), read.GetSubscribe()
		var shared *sharedSubscription
		if !subscribe.IsCanceled && (!request.IsFromReader || !p.table.IsOverdue(key, subscribe)) {
			shared = p.useSubscription(key)
		}
		duration := shared.getGrantDuration()
		if duration == 0 {
			p.table.Subscribe(request.LeaseClientId, key, subscribe, readlease.Tenure{}, 0)
			results[index] = &wire.ReadResult{IsOmitted: true}
			continue
		}
		margin := min(time.Duration(subscribe.ExtensionNanoseconds), wire.MaxProxiedExpiryMargin)
		if margin > 0 {
			shared.RequestExpiryMargin(wire.MaxProxiedExpiryMargin)
		}
		// The version is read second, so the Refresh of each later one finds the client.
		p.table.Subscribe(request.LeaseClientId, key, subscribe, readlease.Tenure{}, duration+margin)
		results[index] = shared.DescribeGrant()
		results[index].LeaseNanoseconds = int64(duration)
	}
	return results
}

// useSubscription returns nil if the proxy has too many. It needs the mutex.
func (p *Proxy) useSubscription(key readlease.Key) *sharedSubscription {
	shared := p.subscriptions[key]
	if shared == nil {
		if len(p.subscriptions) >= maxSubscriptionCount {
			return nil
		}
		shared = &sharedSubscription{proxy: p, key: key, registrationKey: binary.BigEndian.AppendUint64(wire.SubscriberPrefix(), rand.Uint64())}
		shared.Subscription = p.upstream.Subscribe(key.Group, []byte(key.Key), shared)
		p.subscriptions[key] = shared
	}
	shared.useTime = p.clock.ReadMonotonic()
	return shared
}

// closeIdleSubscriptions needs the mutex.
func (p *Proxy) closeIdleSubscriptions(now time.Duration) {
	for key, shared := range p.subscriptions {
		if now-shared.useTime > subscriptionIdleTimeout {
			delete(p.subscriptions, key)
			shared.Close()
			// After a failure, the leader finds the key by its mark.
			p.upstream.StartBackground(func() {
				_, _ = p.upstream.CommitIdempotent(p.upstream.Lifetime, kvclient.Delete(key.Group, shared.registrationKey))
			})
		}
	}
}

// getGrantDuration returns 0 if s is nil or nearly over. In the second case, it has the subscription confirmed.
func (s *sharedSubscription) getGrantDuration() time.Duration {
	if s == nil {
		return 0
	}
	if duration := time.Duration(s.DescribeGrant().LeaseNanoseconds); duration >= minSubscriptionDuration {
		return duration
	}
	if s.isConfirming.CompareAndSwap(false, true) {
		s.proxy.upstream.StartBackground(func() {
			defer s.isConfirming.Store(false)
			_, _ = s.Confirm(s.proxy.upstream.Lifetime, wire.HeaderVersion{}, true) // The next request repeats it.
		})
	}
	return 0
}

// Refresh implements kvclient.Subscriber.
func (s *sharedSubscription) Refresh(ctx context.Context, version wire.HeaderVersion) error {
	change := &wire.Change{Group: s.key.Group, Key: []byte(s.key.Key), Timestamp: version.Timestamp, Length: version.Length, IsProxied: true}
	defer s.proxy.table.TrackChange(change, readlease.ReaderAcknowledgementTimeout)()
	return s.proxy.table.WaitForSubscribers(ctx, 0, change)
}

// Expire implements kvclient.Subscriber. The subscriptions of the clients end by themselves.
func (*sharedSubscription) Expire() {}

// ExpireBlocked implements kvclient.Subscriber.
func (*sharedSubscription) ExpireBlocked(context.Context, wire.HeaderVersion) bool { return false }

// Register implements kvclient.Subscriber. No session deletes the key of a proxy that has failed, so it is marked.
func (s *sharedSubscription) Register(ctx context.Context, clientID uint64, extension time.Duration) error {
	fields := []int64{wire.SubscriberFieldClientID: int64(clientID), wire.SubscriberFieldExtension: int64(extension)}
	_, err := s.proxy.upstream.CommitIdempotent(ctx, kvclient.Put(s.key.Group, s.registrationKey, &wire.Value{Fields: fields}).WithMark())
	if err == nil {
		s.isRegistered.Store(true)
	}
	return err
}

// GetRegistrationKey implements kvclient.Subscriber.
func (s *sharedSubscription) GetRegistrationKey() (key []byte, retentionEnd clock.Instant) {
	if !s.isRegistered.Load() {
		return nil, clock.Instant{}
	}
	return s.registrationKey, clock.Now().Add(time.Hour)
}

// ForgetRegistration implements kvclient.Subscriber.
func (s *sharedSubscription) ForgetRegistration() { s.isRegistered.Store(false) }
