package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// registrationDelay is the age at which a subscription is worth the commits that register it.
	registrationDelay = time.Second
	// minRetentionDuration is wire.SubscriptionDuration with a margin.
	minRetentionDuration = 3 * time.Second
	// renewalBatchDelay is how long a renewal waits for others to share its request.
	renewalBatchDelay = 5 * time.Millisecond
	// maxRenewalCount limits the subscriptions of one request.
	maxRenewalCount = 1024
)

func (c *Client) queueRenewal(s *Subscription) {
	t := &c.subscriptions
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.due = append(t.due, s); len(t.due) == 1 {
		c.startBackground(c.renewDueSubscriptions)
	}
}

// renewDueSubscriptions sends one request to the lease proxy and to each range. None waits for another, because a range can be unavailable.
func (c *Client) renewDueSubscriptions() {
	clock.Sleep(c.lifetime, renewalBatchDelay)
	t := &c.subscriptions
	t.mutex.Lock()
	due := t.due
	t.due = nil
	t.mutex.Unlock()
	slices.SortFunc(due, func(a, b *Subscription) int { return cmp.Compare(a.key.group, b.key.group) })
	proxied, due := splitByGrantor(due)
	for batch := range slices.Chunk(proxied, wire.MaxProxiedReadCount) {
		c.startBackground(func() { c.renewBatch(batch) })
	}
	for len(due) > 0 {
		count := 1
		if route, err := c.findRoute(c.lifetime, due[0].key.group); err == nil {
			count = sort.Search(min(len(due), maxRenewalCount), func(index int) bool { return due[index].key.group > route.Range.LastGroup })
		}
		batch := due[:count]
		due = due[count:]
		c.startBackground(func() { c.renewBatch(batch) })
	}
}

func (c *Client) renewBatch(due []*Subscription) {
	ctx, _ := clock.WithCallProgress(c.lifetime)
	var batch []*Subscription
	for _, s := range due {
		// A grant replaces this retry with the next renewal.
		s.mutex.Lock()
		isIdle := s.stopIfIdle()
		if !isIdle {
			s.scheduleRenewal(maxRetryDelay)
		}
		s.mutex.Unlock()
		if !isIdle && s.requestSlot.TryLock(ctx) {
			defer s.requestSlot.Unlock()
			batch = append(batch, s)
		}
	}
	_ = c.sendSubscriptions(ctx, batch)
}

func (s *Subscription) renewNow(ctx context.Context) error {
	if err := s.requestSlot.Lock(ctx); err != nil {
		return err
	}
	defer s.requestSlot.Unlock()
	return s.client.sendSubscriptions(ctx, []*Subscription{s})
}

// sendSubscriptions renews the open ones of subscriptions, which are sorted by group. The caller holds their slots.
// It fails unless those that need the leader are in one range.
func (c *Client) sendSubscriptions(ctx context.Context, subscriptions []*Subscription) error {
	var reads []*wire.Read
	var sent []*Subscription
	for _, s := range c.renewAtProxy(ctx, subscriptions) {
		if request := s.buildRequest(); request != nil {
			reads, sent = append(reads, newSubscribeRead(s.key, request)), append(sent, s)
		}
	}
	if len(reads) == 0 {
		return nil
	}
	sendTime := clock.Now()
	results, attemptDuration, err := c.executeSubscribes(ctx, reads)
	for index, result := range results {
		sent[index].applyResult(reads[index].GetSubscribe(), result, sendTime, attemptDuration)
	}
	return err
}

func newSubscribeRead(key cacheKey, request *wire.Subscribe) *wire.Read {
	return &wire.Read{Group: key.group, Key: []byte(key.key), Selection: &wire.Read_Subscribe{Subscribe: request}}
}

// executeSubscribes also returns the duration of the last attempt.
func (c *Client) executeSubscribes(ctx context.Context, reads []*wire.Read) ([]*wire.ReadResult, time.Duration, error) {
	var attemptTime time.Time
	ctx, cancel := clock.WithCallTimeout(ctx, c.timeout)
	defer cancel()
	response, _, err := c.executeCall(ctx, rangeCall{
		request:   &wire.RangeRequest{Group: reads[0].Group, Body: &wire.RangeRequest_Read{Read: &wire.ReadRequest{Reads: reads, LeaseClientId: c.senderID}}},
		lastGroup: reads[len(reads)-1].Group,
		// Any replica can be the leader that publishes the next change.
		beforeAttempt: func(route *wire.Route, _ uint64) {
			attemptTime = time.Now()
			for _, replica := range route.Range.Replicas {
				c.pollRecalls(route, replica.NodeId)
			}
		},
	})
	if err == nil && len(response.ReadResults) != len(reads) {
		return nil, 0, fmt.Errorf("%w: the response has %d results, expected %d", ErrUnavailable, len(response.ReadResults), len(reads))
	}
	for _, result := range response.GetReadResults() {
		result.LastCommand = response.LastCommand
	}
	return response.GetReadResults(), time.Since(attemptTime), err
}

// buildRequest returns nil if the subscription is closed.
func (s *Subscription) buildRequest() *wire.Subscribe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	request := s.beginRequest()
	request.RegistrationKey, request.WasProxied = s.findRegistrationKey(), s.wasProxied
	if s.sentMargin = 0; request.RegistrationKey != nil {
		total := addMargin(s.extension, s.margin)
		request.ExtensionNanoseconds, s.sentMargin = int64(total), total-s.extension
	}
	return request
}

// beginRequest returns the part of a request that is the same for every grantor. It needs the mutex.
func (s *Subscription) beginRequest() *wire.Subscribe {
	s.mayBeGrowthOnly = s.mayBeGrowthOnly || !s.needsEveryChange
	return &wire.Subscribe{
		Sequence:              s.client.sequence.Add(1),
		AcknowledgedTimestamp: s.acknowledged.Timestamp,
		AcknowledgedLength:    s.acknowledged.Length,
		IsGrowthOnly:          !s.needsEveryChange,
		IsAdvancing:           s.isAdvancing(),
		IsWritable:            s.writableCache != nil,
		CompletedUpdateId:     s.updates.completedID,
		CompletedFlushId:      s.flushes.completedID,
	}
}

// observeResult also covers a change whose notification was lost, or whose writer did not wait. It needs the mutex.
func (s *Subscription) observeResult(result *wire.ReadResult) {
	if s.observeVersion(result.Value.GetHeaderVersion()); s.latest.IsAfter(s.acknowledged) {
		s.startRefresh()
	}
}

func (s *Subscription) applyResult(request *wire.Subscribe, result *wire.ReadResult, sendTime clock.Instant, attemptDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	isGranted := result.LeaseNanoseconds > 0
	// The grace period exceeds every unregistered grant.
	isRegisteredGrant := result.LeaseNanoseconds >= int64(wire.SubscriptionGracePeriod)+request.ExtensionNanoseconds
	if isRegisteredGrant {
		result.LeaseNanoseconds -= int64(s.sentMargin)
	}
	extensionNanoseconds := request.ExtensionNanoseconds - int64(s.sentMargin)
	isExtended := isRegisteredGrant && extensionNanoseconds > 0
	endsExtension := !s.client.isUpstream() && s.observeRenewal(attemptDuration, isExtended)
	if endsExtension {
		result.LeaseNanoseconds -= extensionNanoseconds
	}
	if isGranted {
		expiry := getExpiry(result, sendTime)
		if isExtended {
			expiry = s.limitToRetention(request, sendTime, expiry)
		}
		if s.proxyNodeID != 0 {
			s.cancelAtGrantor(request.Sequence)
			s.proxyNodeID = 0
		} else if !s.isLeased && !endsExtension && expiry.Before(s.expiry) {
			expiry = s.expiry
		}
		s.isLeased, s.mayBeGrowthOnly, s.isKnownWritable = false, request.IsGrowthOnly, request.IsWritable
		s.setExpiry(expiry)
	}
	s.observeResult(result)
	s.isHot, s.lastCommand = result.IsHot, result.LastCommand
	if result.LacksRegistration {
		s.subscriber.ForgetRegistration()
	}
	needsKey := !s.isRegistered() && (!isGranted || s.client.isUpstream() || sendTime.Sub(s.startTime) >= registrationDelay)
	if !s.isRegistering && (needsKey || s.needsRegistration()) {
		s.isRegistering = true
		s.client.startBackground(s.registerAndRenew)
	}
}

// limitToRetention returns expiry, or the earlier time from which the key of request can be deleted. It needs the mutex.
func (s *Subscription) limitToRetention(request *wire.Subscribe, sendTime, expiry clock.Instant) clock.Instant {
	switch currentKey, retentionEnd := s.subscriber.GetRegistrationKey(); {
	case !bytes.Equal(request.RegistrationKey, currentKey):
		return sendTime
	case request.ExtensionNanoseconds > int64(wire.MaxSubscriptionExtension) && s.extension > wire.MaxSubscriptionExtension:
		return expiry // The leader has found that extension in the key, and no registration in progress stores less.
	case retentionEnd.Before(expiry):
		return retentionEnd
	default:
		return expiry
	}
}

// findRegistrationKey returns nil if the key may not outlast a grant. applyResult limits an extended one instead. It needs the mutex.
func (s *Subscription) findRegistrationKey() []byte {
	key, retentionEnd := s.subscriber.GetRegistrationKey()
	if s.extension == 0 && retentionEnd.Sub(clock.Now()) <= minRetentionDuration {
		return nil
	}
	return key
}

// isRegistered needs the mutex.
func (s *Subscription) isRegistered() bool { return s.findRegistrationKey() != nil }

func (s *Subscription) register(ctx context.Context) error {
	if err := s.registrationSlot.Lock(ctx); err != nil {
		return fmt.Errorf("%w: register in group %#x: %w", ErrUnavailable, s.key.group, err)
	}
	defer s.registrationSlot.Unlock()
	s.mutex.Lock()
	extension, margin := s.desiredExtension, s.desiredMargin
	s.mutex.Unlock()
	if err := s.subscriber.Register(ctx, s.client.senderID, addMargin(extension, margin)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observeRegistration(extension, margin)
	return nil
}

// registerAndRenew is repeated by the next renewal if it fails.
func (s *Subscription) registerAndRenew() {
	ctx, _ := clock.WithCallProgress(s.client.lifetime)
	err := s.register(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRegistering = false; err == nil && s.isRegistered() {
		s.scheduleRenewal(0)
	}
}
