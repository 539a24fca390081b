package kvclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// minCoveringLease is the least rest of a read lease that serves as the start of a subscription.
const minCoveringLease = 100 * time.Millisecond

// Subscriber is a cache that a Subscription keeps current.
type Subscriber interface {
	// Refresh returns once the cache holds nothing older than version. Writers wait for it, and its clock.RecordProgress
	// restarts their timeouts. Calls do not overlap.
	Refresh(ctx context.Context, version wire.HeaderVersion) error
	// Expire disables the cache, because writers are about to stop waiting for it. It can overlap
	// Refresh, and is followed by one when the subscription has been renewed.
	Expire()
	// ExpireBlocked overlaps a slow Refresh, with which ctx ends. If that may be waiting for a read that the cluster does not answer,
	// it disables the blocked parts of the cache as Expire would, refreshes the others to version, and reports true.
	ExpireBlocked(ctx context.Context, version wire.HeaderVersion) bool
	// Register stores clientID and extension in a key under wire.SubscriberPrefix, in the group of the subscription.
	Register(ctx context.Context, clientID uint64, extension time.Duration) error
	// GetRegistrationKey returns that key, or nil. Only the leader can delete it before retentionEnd,
	// or at any time if its extension exceeds wire.MaxSubscriptionExtension. It must not block.
	GetRegistrationKey() (key []byte, retentionEnd clock.Instant)
	// ForgetRegistration is called when the key has been deleted. It must not block.
	ForgetRegistration()
}

// Subscription makes the other clients that change one header wait for a Subscriber. It passes
// through three stages, so that a short one costs nothing and a long one little:
//
//  1. A read lease on the header covers it, until that is recalled or nearly over.
//  2. The leader grants it for the rest of the leader's own lease.
//  3. It is registered, lasts longer, and survives a change of the leader.
//
// From the second stage on, a lease proxy can replace the leader (subscription_proxy.go). It is safe for concurrent use.
type Subscription struct {
	client     *Client
	key        cacheKey
	subscriber Subscriber
	startTime  clock.Instant
	// requestSlot is held during a request, so that no retry of an older request follows a newer one.
	requestSlot *clock.CallMutex
	// registrationSlot is held from the choice of an extension until it is stored.
	registrationSlot *clock.CallMutex

	mutex sync.Mutex
	// latest is the newest version that the client has seen, and acknowledged is the newest that the cache is known to reflect.
	latest, acknowledged wire.HeaderVersion
	// awaited is the newest version for which another client has waited.
	awaited wire.HeaderVersion
	// expiry is the time until which writers wait.
	expiry                    clock.Instant
	renewalTimer, expiryTimer *time.Timer
	// lapseCount counts the grants that have arrived after the previous expiry.
	lapseCount int
	// isLeased reports the first stage.
	isLeased bool
	// needsEveryChange is false while the cache needs only a length that is not too low.
	// mayBeGrowthOnly reports that the leader may omit the other changes.
	needsEveryChange, mayBeGrowthOnly bool
	// needsRefresh makes runRefreshes call Refresh again, and isAwaited makes it report that to the leader at once.
	needsRefresh, isAwaited, isRefreshing bool
	// slowRefresh is nil unless a Refresh has been running for stalledRefreshDuration.
	slowRefresh *clock.CallProgress
	// wasAwaited reports that a writer has waited for the subscription, and may still.
	wasAwaited              bool
	isRegistering, isClosed bool
	// closeSequence is that of the cancellation. It precedes the requests of the next subscription to the key.
	closeSequence uint64
	extensionState
	proxyState
	idleState
	writableState
}

// Subscribe starts a subscription to the header at key, which takes effect with Confirm.
// The client must have no other open subscription to that key.
func (c *Client) Subscribe(group uint64, key []byte, subscriber Subscriber) *Subscription {
	s := &Subscription{
		client: c, key: cacheKey{group, string(key)}, subscriber: subscriber, startTime: clock.Now(),
		requestSlot: clock.NewCallMutex(), registrationSlot: clock.NewCallMutex(), needsEveryChange: c.isUpstream(),
		extensionState: extensionState{maxExtension: c.getMaxExtension()},
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A recall deletes the lease and then looks for the subscription, so the order here is the reverse.
	c.subscriptions.add(s)
	if value, expiry := c.cache.findLease(s.key); s.startTime.Add(minCoveringLease).Before(expiry) {
		s.isLeased, s.latest = true, value.GetHeaderVersion()
		s.setExpiry(expiry)
	}
	// The leader knows only the last checkpoint.
	if holder := c.findHolder(group); holder != nil {
		s.observeVersion(holder.GetVersion())
	}
	return s
}

// Confirm returns the newest known version, at a time when the writer of any later one waits for Refresh.
// observed is a version that the caller is about to cache, or zero. Until a call has set needsEveryChange,
// or the length has been seen to fall, that holds only for the changes that raise the length.
func (s *Subscription) Confirm(ctx context.Context, observed wire.HeaderVersion, needsEveryChange bool) (wire.HeaderVersion, error) {
	if latest, isConfirmed := s.tryConfirm(observed, needsEveryChange); isConfirmed {
		return latest, nil
	}
	// The timeout includes the wait for requestSlot, which each earlier caller can hold for a whole timeout.
	ctx, cancel := clock.WithCallTimeout(ctx, s.client.timeout)
	defer cancel()
	var wait grantWait
	for retry := (retryState{}); ; {
		if latest, isConfirmed := s.tryConfirm(observed, needsEveryChange); isConfirmed {
			return latest, nil
		}
		if err := retry.wait(ctx); err != nil {
			return wire.HeaderVersion{}, fmt.Errorf("subscribe to group %#x: %w", s.key.group, err)
		}
		ctx := s.beginGrantRequest(ctx, &wait)
		if err := s.requestSlot.Lock(ctx); err != nil {
			return wire.HeaderVersion{}, fmt.Errorf("%w: subscribe to group %#x: %w", ErrUnavailable, s.key.group, err)
		}
		var err error
		if _, isConfirmed := s.tryConfirm(observed, needsEveryChange); !isConfirmed {
			err = s.client.sendSubscriptions(ctx, []*Subscription{s})
		}
		s.requestSlot.Unlock()
		// A leader that is about to hand over or split its range grants only registered subscriptions.
		if err == nil && s.HasExpired() {
			err = s.register(ctx)
		}
		if err != nil {
			return wire.HeaderVersion{}, err
		}
	}
}

func (s *Subscription) tryConfirm(observed wire.HeaderVersion, needsEveryChange bool) (latest wire.HeaderVersion, isConfirmed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumeRenewals()
	s.observeVersion(observed)
	s.needsEveryChange = s.needsEveryChange || needsEveryChange
	return s.latest, s.isClosed || clock.Now().Before(s.expiry) && (!s.needsEveryChange || !s.mayBeGrowthOnly) && (s.writableCache == nil || s.isKnownWritable)
}

// HasExpired reports whether the subscription is open, and writers may not be waiting for it.
func (s *Subscription) HasExpired() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isClosed && !clock.Now().Before(s.expiry)
}

// GetExpiry returns the time until which writers wait.
func (s *Subscription) GetExpiry() clock.Instant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiry
}

// CountLapses counts the past periods in which writers may not have waited. Expire is not called for each.
func (s *Subscription) CountLapses() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lapseCount
}

// Close ends the subscription. It does not wait for a call of the Subscriber that is in progress.
func (s *Subscription) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for _, timer := range []*time.Timer{s.renewalTimer, s.expiryTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	s.client.subscriptions.remove(s)
	s.client.resumeIdleSubscriptions()
	s.closeSequence = s.client.sequence.Add(1)
	s.cancelAtGrantor(s.closeSequence)
}

// observeVersion needs the mutex.
func (s *Subscription) observeVersion(version wire.HeaderVersion) {
	if version.IsAfter(s.latest) {
		// The leader would omit a growth from this length up to the acknowledged one.
		s.needsEveryChange = s.needsEveryChange || version.Length < s.latest.Length
		s.latest = version
	}
}

// setExpiry needs the mutex.
func (s *Subscription) setExpiry(expiry clock.Instant) {
	remaining := expiry.Sub(clock.Now())
	if !clock.Now().Before(s.expiry) {
		s.lapseCount++
	}
	s.expiry = expiry
	clock.ResetTimer(&s.expiryTimer, remaining, s.expire)
	// The registered subscriptions of a client are due at the same time, and so share their requests.
	interval := s.getRenewalInterval()
	s.scheduleRenewal(min(remaining/2, interval-time.Since(s.client.startTime)%interval))
}

// scheduleRenewal needs the mutex.
func (s *Subscription) scheduleRenewal(delay time.Duration) {
	if !s.isClosed && s.client.lifetime.Err() == nil {
		clock.ResetTimer(&s.renewalTimer, delay, func() { s.client.queueRenewal(s) })
	}
}

func (s *Subscription) expire() {
	if !s.HasExpired() {
		return
	}
	s.mutex.Lock()
	version := s.latest
	s.mutex.Unlock()
	s.subscriber.Expire()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Extended grants can all end before they arrive, and still keep the writers waiting.
	if s.extension > 0 && version.IsAfter(s.acknowledged) {
		s.acknowledged = version
	}
	if !s.isIdle {
		s.startRefresh()
	}
}

// startRefresh needs the mutex.
func (s *Subscription) startRefresh() {
	s.needsRefresh = true
	if !s.isRefreshing {
		s.isRefreshing = true
		s.client.startBackground(s.runRefreshes)
	}
}

func (s *Subscription) runRefreshes() {
	ctx := s.client.lifetime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.needsRefresh && !s.isClosed && ctx.Err() == nil {
		isAwaited := s.isAwaited
		s.needsRefresh, s.isAwaited = false, false
		s.mutex.Unlock()
		err := s.refreshSubscriber(ctx, isAwaited)
		if err != nil {
			clock.Sleep(ctx, maxRetryDelay)
		}
		s.mutex.Lock()
		if err != nil {
			s.needsRefresh, s.isAwaited = true, s.isAwaited || isAwaited
		}
	}
	s.isRefreshing = false
}

func (s *Subscription) refreshSubscriber(ctx context.Context, isAwaited bool) error {
	version, err := s.Confirm(ctx, wire.HeaderVersion{}, false)
	if err != nil {
		return err
	}
	if err := s.runRefresh(ctx, version); err != nil {
		return err
	}
	s.mutex.Lock()
	if version.IsAfter(s.acknowledged) {
		s.acknowledged = version
	}
	s.mutex.Unlock()
	if !isAwaited {
		return nil
	}
	return s.renewNow(ctx)
}
