package kvclient

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// A grant counts from the start of its request, and must last until the response to the next one.
// A subscription with slow renewals therefore asks for an extension of each grant.
const (
	// From minSlowRenewalDuration on, two renewals and the pause between them outlast wire.SubscriptionGracePeriod.
	minSlowRenewalDuration = 350 * time.Millisecond
	// minRenewalSeriesLength slow renewals in a row begin an extension, and as many fast ones end it.
	// A pause, a failover or a lock delays only one.
	minRenewalSeriesLength = 3
	// extensionFactor is the ratio of an extension to the duration of a renewal.
	extensionFactor = 3
	// longExtensionFactor replaces it beyond wire.MaxSubscriptionExtension. It is just enough for two renewals.
	longExtensionFactor = 2.5
)

// extensionState is the part of a Subscription that selects its extension.
type extensionState struct {
	// maxExtension is constant.
	maxExtension time.Duration
	// desiredExtension is for the next registration. It falls only to 0.
	desiredExtension time.Duration
	// storedExtension is the extension of the last registration that has succeeded.
	storedExtension time.Duration
	// extension is for the next request. It is at most the other two, so no registration in progress stores less.
	// Subscription.expiry depends on no longer one, because a leader deletes the key at the end of its own last grant.
	extension time.Duration
	// These are the same for the expiry margin. The leader adds the margin to a grant too, but Subscription.expiry omits it.
	desiredMargin, storedMargin, margin time.Duration
	// sentMargin is the part of the last request's ExtensionNanoseconds that is a margin.
	sentMargin time.Duration
	// One of these counts the latest series of renewals, and the other is 0.
	slowRenewalCount, fastRenewalCount int
	lastRenewalDuration                time.Duration
}

// observeRenewal takes the duration of the attempt that a leader has answered. It reports whether the
// extension has ended. The caller must then reduce its expiry to the expiry of the grant without the extension.
func (e *extensionState) observeRenewal(duration time.Duration, isExtended bool) (hasEnded bool) {
	repeatedDuration := min(duration, e.lastRenewalDuration) // One pause must cause no long extension.
	if e.lastRenewalDuration = duration; duration >= minSlowRenewalDuration {
		e.slowRenewalCount, e.fastRenewalCount = e.slowRenewalCount+1, 0
		if e.slowRenewalCount >= minRenewalSeriesLength {
			extension := max(min(extensionFactor*duration, wire.MaxSubscriptionExtension), time.Duration(longExtensionFactor*float64(repeatedDuration)))
			e.desiredExtension = min(max(e.desiredExtension, extension.Round(time.Second)), e.maxExtension)
		}
		return false
	}
	e.slowRenewalCount, e.fastRenewalCount = 0, e.fastRenewalCount+1
	if e.fastRenewalCount < minRenewalSeriesLength || e.extension > 0 && !isExtended {
		return false
	}
	e.desiredExtension, e.extension = 0, 0
	return isExtended
}

func (e *extensionState) observeRegistration(extension, margin time.Duration) {
	e.storedExtension, e.extension = extension, min(extension, e.desiredExtension)
	e.storedMargin, e.margin = margin, min(margin, e.desiredMargin)
}

// needsRegistration reports whether the requests cannot have the desired durations yet, or the key has longer ones.
func (e *extensionState) needsRegistration() bool {
	return e.desiredExtension != e.storedExtension || e.desiredMargin != e.storedMargin || e.desiredMargin != e.margin
}

// grantWait is the state of one call that waits for a usable grant.
type grantWait struct {
	// requestCount counts the requests of the call since it has seen maxExtension.
	requestCount int
	maxExtension time.Duration
}

// beginGrantRequest returns the context for the next request of a call. If the round trips are so long that each grant ends before
// it arrives, all requests succeed and achieve nothing. They are progress only as long as they can lead to a longer extension.
func (s *Subscription) beginGrantRequest(ctx context.Context, wait *grantWait) context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.extension > wait.maxExtension {
		*wait = grantWait{maxExtension: s.extension}
	}
	if wait.requestCount++; wait.requestCount > minRenewalSeriesLength+1 {
		ctx, _ = clock.WithSeparateCallProgress(ctx)
	}
	return ctx
}

// addMargin returns what the leader adds to a grant for extension and margin.
func addMargin(extension, margin time.Duration) time.Duration {
	if extension > wire.MaxSubscriptionExtension {
		return min(extension+margin, wire.MaxLongSubscriptionExtension)
	}
	return min(extension+margin, wire.MaxSubscriptionExtension)
}

func (c *Client) getMaxExtension() time.Duration {
	if c.IsReadOnly() {
		return wire.MaxSubscriptionExtension
	}
	return wire.MaxLongSubscriptionExtension
}

// RequestExpiryMargin asks that writers wait for margin longer after the call of Subscriber.Expire, up to
// wire.MaxSubscriptionExtension. They also do if this client is dead. A change takes effect after a commit and a renewal.
func (s *Subscription) RequestExpiryMargin(margin time.Duration) {
	margin = min(margin, wire.MaxSubscriptionExtension)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if margin > s.desiredMargin {
		s.scheduleRenewal(0)
	}
	s.desiredMargin, s.margin = margin, min(s.margin, margin)
}
