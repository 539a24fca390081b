package kvclient

// Each subscription costs its client and its leader about three renewals a second. A client with too many lets the idle ones lapse,
// as an outage would, and starts each again at its next Confirm. See journal/bugs/u6-idle-open-files.md.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// defaultMaxSubscriptionCount is the number of subscriptions above which idle ones are not renewed.
	defaultMaxSubscriptionCount = 8192
	// minIdleDuration is shorter than registrationDelay, so that an unused subscription costs no commit.
	minIdleDuration = 600 * time.Millisecond
)

// idleState is the part of a Subscription that decides whether it is renewed.
type idleState struct {
	lastConfirmTime clock.Instant
	// isIdle reports that the renewals have stopped until the next Confirm.
	isIdle bool
}

// SetMaxSubscriptionCount replaces the number of subscriptions above which idle ones are not renewed.
func (c *Client) SetMaxSubscriptionCount(count int) {
	c.subscriptions.mutex.Lock()
	defer c.subscriptions.mutex.Unlock()
	c.subscriptions.maxCount = count
}

// stopIfIdle reports whether the subscription may lapse. Only a cache of the length loses nothing by that. It needs the mutex.
func (s *Subscription) stopIfIdle() bool {
	isUnused := !s.needsEveryChange && !s.isRefreshing && clock.Now().Sub(s.lastConfirmTime) >= minIdleDuration
	s.isIdle = s.isIdle || isUnused && s.client.subscriptions.admitIdle()
	return s.isIdle
}

// resumeRenewals needs the mutex.
func (s *Subscription) resumeRenewals() {
	if s.lastConfirmTime = clock.Now(); s.isIdle && !s.isClosed {
		s.isIdle = false
		s.scheduleRenewal(0)
		s.startRefresh()
	}
}

// admitIdle reports whether the table has too many subscriptions.
func (t *subscriptionTable) admitIdle() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isFull := len(t.subscriptions) > cmp.Or(t.maxCount, defaultMaxSubscriptionCount)
	t.mayHaveIdle = t.mayHaveIdle || isFull
	return isFull
}

// resumeIdleSubscriptions renews all subscriptions again if few remain, because a lapsed one slows the calls on other files.
func (c *Client) resumeIdleSubscriptions() {
	t := &c.subscriptions
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.mayHaveIdle || len(t.subscriptions) > cmp.Or(t.maxCount, defaultMaxSubscriptionCount)/2 {
		return
	}
	t.mayHaveIdle = false
	remaining := slices.SortedFunc(maps.Values(t.subscriptions), func(a, b *Subscription) int { return cmp.Compare(a.key.group, b.key.group) })
	c.startBackground(func() {
		for _, s := range remaining {
			s.mutex.Lock()
			s.resumeRenewals()
			s.mutex.Unlock()
		}
	})
}
