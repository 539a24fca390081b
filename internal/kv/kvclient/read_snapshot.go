package kvclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// holdRenewalInterval is a fraction of the time after which a leader releases an unrenewed hold.
	holdRenewalInterval = 10 * time.Second
	// firstRenewalDelay is short, because a range orders the increments of a held key strictly until
	// a renewal has told it the snapshot's timestamp. Most holds of one range end sooner.
	firstRenewalDelay = time.Second
	// maxParallelHolds renews 90,000 ranges within that interval, at 10 ms for each.
	maxParallelHolds = 128
)

// ReadSnapshot reads an interval of groups at one timestamp. It keeps the keys'
// superseded versions, but not the payloads of deleted keys.
type ReadSnapshot struct {
	// Timestamp is at least that of every commit that finished before Hold was called.
	Timestamp int64

	client                *Client
	holdID                uint64
	firstGroup, lastGroup uint64
	stopRenewal           context.CancelFunc
	// chosenTimestamp is Timestamp for the renewals, which begin before it is known.
	chosenTimestamp atomic.Int64
	released        chan struct{}
}

// Hold returns a snapshot of the groups [firstGroup, lastGroup]. The caller releases it.
func (c *Client) Hold(ctx context.Context, firstGroup, lastGroup uint64) (*ReadSnapshot, error) {
	snapshot := c.startSnapshot(wire.MakeHoldID(rand.Uint64()), firstGroup, lastGroup)
	timestamp, rangeCount, err := snapshot.sendToRanges(ctx, wire.HoldRequest_ACQUIRE)
	snapshot.chosenTimestamp.Store(timestamp)
	// The renewal raises every range's clock to timestamp, so that no later commit falls below it.
	if err == nil && rangeCount > 1 {
		_, _, err = snapshot.sendToRanges(ctx, wire.HoldRequest_RENEW)
	}
	if err != nil {
		snapshot.Release()
		return nil, err
	}
	snapshot.Timestamp = timestamp
	return snapshot, nil
}

// startSnapshot starts the renewals of a hold that the caller acquires.
func (c *Client) startSnapshot(holdID, firstGroup, lastGroup uint64) *ReadSnapshot {
	renewalContext, stopRenewal := context.WithCancel(c.lifetime)
	snapshot := &ReadSnapshot{client: c, holdID: holdID, firstGroup: firstGroup, lastGroup: lastGroup, stopRenewal: stopRenewal, released: make(chan struct{})}
	c.startBackground(func() { snapshot.renewUntilReleased(renewalContext) })
	return snapshot
}

// sendToRanges applies action to each range, and returns their highest timestamp.
func (s *ReadSnapshot) sendToRanges(ctx context.Context, action wire.HoldRequest_Action) (timestamp int64, rangeCount int, err error) {
	body := &wire.RangeRequest_Hold{Hold: &wire.HoldRequest{Action: action, HoldId: s.holdID, LastGroup: s.lastGroup, ReadTimestamp: s.chosenTimestamp.Load()}}
	var mutex sync.Mutex
	err = s.client.VisitRanges(ctx, s.firstGroup, s.lastGroup, maxParallelHolds, func(ctx context.Context, group, lastGroup uint64) error {
		for {
			response, err := s.client.executeRequest(ctx, &wire.RangeRequest{Group: group, Body: body})
			if err != nil {
				return err
			}
			mutex.Lock()
			timestamp, rangeCount = max(timestamp, response.Outcome.GetTimestamp()), rangeCount+1
			mutex.Unlock()
			if response.LastGroup >= lastGroup {
				return nil
			}
			group = response.LastGroup + 1
		}
	})
	return timestamp, rangeCount, err
}

func (s *ReadSnapshot) renewUntilReleased(ctx context.Context) {
	defer close(s.released)
	ticker := time.NewTicker(firstRenewalDelay)
	defer ticker.Stop()
	for {
		action, callContext := wire.HoldRequest_RENEW, ctx
		select {
		case <-ticker.C:
			ticker.Reset(holdRenewalInterval)
		case <-ctx.Done():
			action, callContext = wire.HoldRequest_RELEASE, s.client.lifetime
		}
		// A failure only shortens or lengthens the hold, and reads report its expiry.
		if _, _, err := s.sendToRanges(callContext, action); err != nil && !errors.Is(err, context.Canceled) {
			s.client.logger.Debug("hold request failed", "action", action, "error", err)
		}
		if action == wire.HoldRequest_RELEASE {
			return
		}
	}
}

// Read is Client.Read at the snapshot's timestamp.
func (s *ReadSnapshot) Read(ctx context.Context, reads ...*wire.Read) ([]*wire.ReadResult, error) {
	return s.client.executeReads(ctx, &readBatch{timestamp: s.Timestamp, reads: reads})
}

// Release ends the snapshot. It does not wait.
func (s *ReadSnapshot) Release() {
	s.stopRenewal()
}

// ReleaseAndWait is Release for a process that is about to exit, which would leave
// the holds to expire. It waits no longer than holdRenewalInterval.
func (s *ReadSnapshot) ReleaseAndWait() {
	s.Release()
	select {
	case <-s.released:
	case <-time.After(holdRenewalInterval):
	}
}
