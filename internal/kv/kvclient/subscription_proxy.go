package kvclient

// A subscription has one grantor at a time, which is the leader or a lease proxy. Its expiry depends only on that
// grantor. A writer that is waiting must not lose sight of the subscription when the grantor changes:
//
//   - A proxy may already have acknowledged the latest version, so a subscription moves there only if it has too.
//   - A subscription can always move to the leader, whose writers look for such arrivals before they return.

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// A proxy and its clients divide wire.SubscriptionRenewalInterval, so their subscriptions outlast the same outage as a direct one.
	upstreamRenewalInterval = wire.SubscriptionRenewalInterval / 3
	proxiedRenewalInterval  = wire.SubscriptionRenewalInterval - upstreamRenewalInterval
	// proxyRetryDelay follows a refusal or a failure, and slowProxyRetryDelay a slow renewal.
	proxyRetryDelay     = 200 * time.Millisecond
	slowProxyRetryDelay = 5 * time.Second
)

// proxyState is the part of a Subscription that selects its grantor.
type proxyState struct {
	// proxyNodeID is 0 while the leader is the grantor.
	proxyNodeID    uint64
	proxyRetryTime clock.Instant
	// isHot is from the leader's last result.
	isHot, wasProxied bool
	// hasOwnChange excludes a proxy, which would make the client wait for its own Subscriber.
	hasOwnChange bool
	// lastCommand accompanied the leader's last result.
	lastCommand *wire.AppliedCommand
}

// getRenewalInterval needs the mutex.
func (s *Subscription) getRenewalInterval() time.Duration {
	switch {
	case s.client.isUpstream():
		return upstreamRenewalInterval
	case s.proxyNodeID != 0:
		return proxiedRenewalInterval
	default:
		return wire.SubscriptionRenewalInterval
	}
}

// admitsProxy needs the mutex.
func (s *Subscription) admitsProxy() bool {
	return s.isHot && !s.isClosed && !s.isLeased && !s.hasOwnChange && s.writableCache == nil && s.desiredMargin <= wire.MaxProxiedExpiryMargin && !s.client.isUpstream()
}

// isOutdated reports whether the cache is in use without the latest version. It needs the mutex.
func (s *Subscription) isOutdated() bool {
	return s.latest.IsAfter(s.acknowledged) && clock.Now().Before(s.expiry)
}

func (s *Subscription) prefersProxy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admitsProxy() && !clock.Now().Before(s.proxyRetryTime) && (s.proxyNodeID != 0 || !s.isOutdated())
}

// splitByGrantor keeps the order of subscriptions.
func splitByGrantor(subscriptions []*Subscription) (proxied, direct []*Subscription) {
	for _, s := range subscriptions {
		if s.prefersProxy() {
			proxied = append(proxied, s)
		} else {
			direct = append(direct, s)
		}
	}
	return proxied, direct
}

// renewAtProxy returns those of subscriptions that still need the leader. The caller holds their slots.
func (c *Client) renewAtProxy(ctx context.Context, subscriptions []*Subscription) []*Subscription {
	proxied, _ := splitByGrantor(subscriptions)
	if len(proxied) == 0 {
		return subscriptions
	}
	proxied = proxied[:min(len(proxied), wire.MaxProxiedReadCount)]
	reads := make([]*wire.Read, len(proxied))
	for index, s := range proxied {
		reads[index] = newSubscribeRead(s.key, s.buildProxyRequest())
	}
	var results []*wire.ReadResult
	nodeID, sendTime := c.findProxy(ReadKey(reads[0].Group, reads[0].Key)), clock.Now()
	if nodeID != 0 {
		results, _ = c.callProxy(ctx, nodeID, reads, 0)
	}
	if results == nil {
		results = wire.NewOmittedResults(len(reads))
	}
	isRenewed := map[*Subscription]bool{}
	for index, s := range proxied {
		isRenewed[s] = s.applyProxyResult(nodeID, reads[index].GetSubscribe(), results[index], sendTime)
	}
	return slices.DeleteFunc(slices.Clone(subscriptions), func(s *Subscription) bool { return isRenewed[s] })
}

func (s *Subscription) buildProxyRequest() *wire.Subscribe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := s.beginRequest()
	request.ExtensionNanoseconds, request.IsCanceled = int64(min(s.desiredMargin, wire.MaxProxiedExpiryMargin)), s.isClosed
	if s.isClosed {
		request.Sequence = s.closeSequence
	}
	return request
}

// applyProxyResult reports whether the proxy at nodeID is the grantor now.
func (s *Subscription) applyProxyResult(nodeID uint64, request *wire.Subscribe, result *wire.ReadResult, sendTime clock.Instant) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := clock.Now()
	s.proxyRetryTime = now.Add(proxyRetryDelay)
	if result.IsOmitted {
		return false
	}
	// Every restore interrupts the subscription.
	isAccepted := now.Before(s.expiry) || s.client.restoreDetector.admitProxiedCommand(s.key.group, result.LastCommand)
	if isAccepted {
		s.observeResult(result)
	}
	// Only the leader extends the grants of a slow client.
	if isSlow := now.Sub(sendTime) >= minSlowRenewalDuration; isSlow && (nodeID != s.proxyNodeID || s.slowRenewalCount+1 >= minRenewalSeriesLength) {
		s.proxyRetryTime, isAccepted = now.Add(slowProxyRetryDelay), false
	}
	if nodeID != s.proxyNodeID {
		if !isAccepted || !s.admitsProxy() || s.isOutdated() || result.LeaseNanoseconds < int64(wire.SubscriptionGracePeriod) {
			s.client.cancelSubscription(s.key, request.Sequence, nodeID)
			return false
		}
		s.cancelAtGrantor(request.Sequence)
		s.proxyNodeID, s.wasProxied, s.desiredExtension, s.extension = nodeID, true, 0, 0
	} else if !isAccepted && !now.Before(s.expiry) {
		return false
	}
	if isAccepted {
		s.proxyRetryTime = clock.Instant{}
	}
	s.observeRenewal(now.Sub(sendTime), false)
	if s.mayBeGrowthOnly = request.IsGrowthOnly; !s.isClosed {
		s.setExpiry(getExpiry(result, sendTime))
	}
	return true
}

// cancelAtGrantor needs the mutex. A short subscription at the leader is left to expire, like a read lease.
func (s *Subscription) cancelAtGrantor(sequence uint64) {
	if s.proxyNodeID != 0 || s.wasAwaited || s.isRegistered() {
		s.client.cancelSubscription(s.key, sequence, s.proxyNodeID)
	}
}
