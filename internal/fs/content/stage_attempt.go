package content

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/chunkclient"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxAttemptCount limits the ranges of one space to which an intent is sent.
	maxAttemptCount = 4
	// A replicated attempt is abandoned if its range has been unhealthy at each healthCheckInterval for failoverTimeout.
	failoverTimeout     = time.Second
	healthCheckInterval = 100 * time.Millisecond
)

var errNoCodedRange = fmt.Errorf("%w: no coded range has all of its members", chunkclient.ErrNotCoded)

func (s *staging) newPlacementRequest(intent *wire.Extent, failedAttempts ...*wire.Extent) placementRequest {
	return placementRequest{inode: s.inode, intent: intent, failedAttempts: failedAttempts, intervalCount: int(s.stored.intervalCount.Load())}
}

// storeIntent tries ranges of the space of intent until one acknowledges payload. The key of a failed attempt stays marked.
func (s *staging) storeIntent(intent *wire.Extent, payload *buffer.Buffer) error {
	target, err := s.store.placer.placeIntent(s.pieceContext, s.newPlacementRequest(intent))
	if target == nil && intent.IsCoded {
		return cmp.Or(err, errNoCodedRange)
	} else if target == nil {
		return cmp.Or(err, kvclient.ErrNoSpace) // Only Config.AdmitsGroup makes a replicated range unusable for a first attempt.
	}
	for attempts := []*wire.Extent{target}; ; attempts = append(attempts, target) {
		// findAlternative returns nil if this attempt is the last.
		findAlternative := func() *wire.Extent {
			if len(attempts) == maxAttemptCount || s.ctx.Err() != nil {
				return nil
			}
			alternative, _ := s.store.placer.placeIntent(s.ctx, s.newPlacementRequest(intent, attempts...)) // The attempt has the better error.
			return alternative
		}
		s.attempts.addExtent(target)
		alternative, err := s.attemptIntent(target, payload, findAlternative)
		if err == nil {
			s.recordLocation(intent, target)
			return nil
		}
		if target = alternative; target == nil {
			return err
		}
	}
}

// attemptIntent sends payload to the range of target. With an error, it returns the target of the next attempt, or nil.
func (s *staging) attemptIntent(target *wire.Extent, payload *buffer.Buffer, findAlternative func() *wire.Extent) (_ *wire.Extent, err error) {
	group, startTime := schema.GetExtentGroup(s.inode, target), time.Now()
	defer clock.BeginQueueWait(s.extensionContext, func() time.Time { return s.store.kv.GetExtendedStartTime(group, startTime) })()
	if target.IsCoded {
		commitPayload := s.store.chunks.AttemptCodedPayload
		if s.store.requiresCode {
			commitPayload = s.store.chunks.CommitCodedPayload
		}
		if err = commitPayload(s.pieceContext, s.buildIntent(target), payload); errors.Is(err, chunkclient.ErrNotCoded) {
			return findAlternative(), err
		}
		return nil, err
	}
	// A replicated write would wait for its range until the client's timeout. It does so only while no other range is healthy.
	var alternative atomic.Pointer[wire.Extent]
	healthyTime := time.Now()
	ctx, cancel := clock.WithSlidingTimeout(s.pieceContext, healthCheckInterval, func() time.Time {
		if rating, err := s.store.placer.rateRange(s.ctx, group, nil); err != nil || rating.isHealthy {
			healthyTime = time.Now()
		} else if time.Since(healthyTime) >= failoverTimeout {
			if alternative.Store(findAlternative()); alternative.Load() != nil {
				return time.Time{}
			}
		}
		return time.Now().Add(healthCheckInterval)
	})
	defer cancel()
	if err = s.store.chunks.CommitPayload(ctx, s.buildIntent(target), payload); errors.Is(err, kvclient.ErrNoSpace) {
		return findAlternative(), err
	}
	return alternative.Load(), err
}

// recordLocation makes the commit name target for the bytes of intent.
func (s *staging) recordLocation(intent, target *wire.Extent) {
	stored := target.CloneVT()
	stored.Offset = intent.SourceOffset
	s.stored.setInterval(mappedInterval{intent.SourceId, stored})
	s.recordAcknowledgement(target)
	if target.SourceId != intent.SourceId {
		s.store.counters.relocatedBytes.Add(intent.Length)
	}
}

// attemptList holds the first source intervals that a staging has sent, with or without success. It is safe for concurrent use.
type attemptList struct {
	mutex         sync.Mutex
	bySource      map[attemptSource]intervalSet
	intervalCount int
}

type attemptSource struct {
	id      uint64
	isCoded bool
}

func (l *attemptList) addExtent(extent *wire.Extent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.intervalCount >= maxTransactionIntervalCount {
		return
	}
	if l.bySource == nil {
		l.bySource = map[attemptSource]intervalSet{}
	}
	source := attemptSource{extent.SourceId, extent.IsCoded}
	intervals := l.bySource[source]
	l.intervalCount += intervals.insertExtent(&wire.Extent{Offset: extent.SourceOffset, Length: extent.Length, SourceId: source.id, IsCoded: source.isCoded})
	l.bySource[source] = intervals
}

func (l *attemptList) listExtents() []*wire.Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(l.bySource))...)
}
