package kvclient

import (
	"context"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// stalledRefreshDuration leaves time to expire the cache within wire.SubscriptionDuration, the longest wait for a dead subscriber.
const stalledRefreshDuration = 1200 * time.Millisecond

// runRefresh calls Refresh, which can wait for a read of an unavailable range. The renewals would keep the writers
// waiting for as long. After stalledRefreshDuration, a blocked subscriber therefore acknowledges each awaited change by an expiry.
func (s *Subscription) runRefresh(ctx context.Context, version wire.HeaderVersion) error {
	ctx, cancel := context.WithCancel(ctx)
	refreshContext, progress := clock.WithSeparateCallProgress(ctx)
	finished := make(chan struct{})
	timer := time.AfterFunc(stalledRefreshDuration, func() {
		defer close(finished)
		s.setSlowRefresh(progress)
		defer s.setSlowRefresh(nil)
		for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, maxRetryDelay) {
			s.acknowledgeByExpiry(ctx)
		}
	})
	err := s.subscriber.Refresh(refreshContext, version)
	if cancel(); !timer.Stop() {
		<-finished
	}
	return err
}

func (s *Subscription) setSlowRefresh(progress *clock.CallProgress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slowRefresh = progress
}

// isAdvancing reports recent progress of a slow Refresh, or of a cache request. It needs the mutex.
func (s *Subscription) isAdvancing() bool {
	return slices.ContainsFunc([]*clock.CallProgress{s.slowRefresh, s.updates.progress, s.flushes.progress}, func(progress *clock.CallProgress) bool {
		return progress != nil && time.Since(progress.GetLastTime()) < wire.SubscriptionDuration
	})
}

func (s *Subscription) acknowledgeByExpiry(ctx context.Context) {
	s.mutex.Lock()
	version := s.latest
	// Nobody waits for the client's own changes. The leader repeats a lost notification after each renewal.
	isAwaited := !s.isClosed && s.awaited.IsAfter(s.acknowledged)
	s.mutex.Unlock()
	if !isAwaited || !s.subscriber.ExpireBlocked(ctx, version) {
		return
	}
	s.mutex.Lock()
	s.acknowledged = version
	s.startRefresh()
	s.mutex.Unlock()
	_ = s.renewNow(ctx) // The next renewal repeats it.
}
