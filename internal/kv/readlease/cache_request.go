package readlease

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// cacheRequestState describes one subscriber's cache requests of one kind.
type cacheRequestState struct {
	// queuedID is the highest that has been queued since the client's last request, which reported completedID.
	queuedID, completedID uint64
}

// mayLackChange reports whether the client may have yet to act on the change of another.
func (s *subscriber) mayLackChange() bool {
	return s.published.IsAfter(s.acknowledged) || s.firstUpdateID != 0 && !wire.CoversCacheRequest(s.update.completedID, s.firstUpdateID)
}

// IssueCacheRequestID returns the wire.CacheRequest.Id of a request that has arrived.
func (t *Table) IssueCacheRequestID() uint64 { return t.lastCacheRequestID.Add(1) }

// WaitForWritableCaches returns once each writable subscriber other than senderID has completed change.CacheRequest, canceled or expired.
// An update concerns only those that have yet to acknowledge the change of another client, or may have.
func (t *Table) WaitForWritableCaches(ctx context.Context, senderID uint64, change *wire.Change) error {
	for {
		updated, remaining := t.queueCacheRequest(ctx, senderID, change)
		if updated == nil {
			return nil
		}
		select {
		case <-updated:
		case <-time.After(remaining):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// queueCacheRequest notifies the subscribers that have yet to complete the request. It watches the one with the lowest client ID, or returns nil.
func (t *Table) queueCacheRequest(ctx context.Context, senderID uint64, change *wire.Change) (updated <-chan struct{}, remaining time.Duration) {
	key, request := getChangedKey(change), change.CacheRequest
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	var watched *subscriber
	now, watchedID := t.clock.ReadMonotonic(), uint64(0)
	for clientID, entry := range s.subscribers[key] {
		state := &entry.update
		if request.IsFlush {
			state = &entry.flush
		}
		// A cache has its own changes. To compare it with those can take minutes, while its commits continue.
		isNeeded := request.IsFlush || entry.mayLackChange()
		if !isNeeded || clientID == senderID || !entry.isWritable || entry.expiry <= now || wire.CoversCacheRequest(state.completedID, request.Id) {
			continue
		}
		if state.queuedID < request.Id {
			state.queuedID = request.Id
			t.queueChange(clientID, change.CloneVT(), entry.expiry)
		}
		if watched == nil || clientID < watchedID {
			watched, watchedID = entry, clientID
		}
	}
	if watched == nil {
		return nil, 0
	}
	return watched.watchRequests(ctx), watched.expiry - now
}
