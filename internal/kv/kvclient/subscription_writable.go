package kvclient

// A writable cache takes changes without a call, as a shared mapping does. Other clients can make it update itself before they reveal
// a version, or flush itself before they read. Those requests run beside Subscriber.Refresh, for which a flush can wait on any client.

import (
	"context"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// WritableCache serves one wire.CacheRequest. Its clock.RecordProgress restarts the timeouts of the requester. After an error, it is called again.
type WritableCache func(ctx context.Context, isFlush bool) error

// writableState is the part of a Subscription that serves cache requests.
type writableState struct {
	writableCache WritableCache
	// isKnownWritable reports that the last grant of the leader was for a writable subscription.
	isKnownWritable  bool
	updates, flushes cacheRequestQueue
}

// cacheRequestQueue holds the requests of one kind. Those that arrive during one call of the cache share the next.
type cacheRequestQueue struct {
	requestedID, completedID uint64
	// progress is nil unless runCacheRequests is running.
	progress *clock.CallProgress
}

// SetWritable makes cache get the requests that follow the next Confirm, until Close.
func (s *Subscription) SetWritable(cache WritableCache) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writableCache = cache
}

// RegisterNow registers the subscription without registrationDelay. The next leader then passes it the requests that precede its renewal.
func (s *Subscription) RegisterNow(ctx context.Context) error { return s.register(ctx) }

// RequestWritableCaches returns once the writable caches of other clients have the current header at key, or have expired.
// With isFlush, they have committed their changes instead.
func (c *Client) RequestWritableCaches(ctx context.Context, group uint64, key []byte, isFlush bool) error {
	if err := c.watchSubscribers(ctx, &wire.Change{Group: group, Key: key, CacheRequest: &wire.CacheRequest{IsFlush: isFlush}}); err != nil {
		return fmt.Errorf("wait for the writable caches of group %#x: %w", group, err)
	}
	return nil
}

// startCacheRequest needs the mutex.
func (s *Subscription) startCacheRequest(request *wire.CacheRequest) {
	queue, isFlush := &s.updates, request.IsFlush
	if isFlush {
		queue = &s.flushes
	}
	if !wire.CoversCacheRequest(queue.requestedID, request.Id) {
		queue.requestedID = request.Id
	}
	if s.wasAwaited = true; queue.progress == nil {
		var ctx context.Context
		ctx, queue.progress = clock.WithSeparateCallProgress(s.client.lifetime)
		s.client.startBackground(func() { s.runCacheRequests(ctx, queue, isFlush) })
	}
}

func (s *Subscription) runCacheRequests(ctx context.Context, queue *cacheRequestQueue, isFlush bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for queue.requestedID != queue.completedID && !s.isClosed && ctx.Err() == nil {
		id, cache := queue.requestedID, s.writableCache
		s.mutex.Unlock()
		isCompleted := cache == nil || cache(ctx, isFlush) == nil
		if !isCompleted {
			clock.Sleep(ctx, maxRetryDelay)
		}
		if s.mutex.Lock(); isCompleted {
			queue.completedID = id
			s.mutex.Unlock()
			_ = s.renewNow(ctx) // The next renewal repeats it.
			s.mutex.Lock()
		}
	}
	queue.progress = nil
}
