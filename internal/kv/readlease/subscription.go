package readlease

import (
	"context"
	"maps"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Tenure identifies one leadership of one range. The table misses what clients have told the leaders of other tenures.
type Tenure struct {
	RangeID, Term uint64
}

// subscriber is one client's subscription to one key. The mutex of the key's shard guards it.
type subscriber struct {
	tenure   Tenure
	sequence uint64
	// expiry is 0 after a cancellation.
	expiry time.Duration
	// acknowledged is the version that the client has acted on.
	acknowledged wire.HeaderVersion
	// published is the newest version that another client has published to it.
	published wire.HeaderVersion
	// An earlier leader may have published a change, unless firstUpdateID is 0 or the client has completed an update from that ID on.
	firstUpdateID uint64
	// isNotified reports that a change has been queued since the client's last request.
	isNotified   bool
	isGrowthOnly bool
	wasProxied   bool
	isAdvancing  bool
	// isWritable is also set while the client's state is unknown.
	isWritable    bool
	update, flush cacheRequestState
	// updated, if not nil, is closed by the client's next request.
	updated chan struct{}
}

func (s *subscriber) isBehind(version wire.HeaderVersion, now time.Duration) bool {
	return now < s.expiry && version.IsAfter(s.acknowledged) && (!s.isGrowthOnly || version.Length > s.acknowledged.Length)
}

func getChangedKey(change *wire.Change) Key {
	return Key{Group: change.Group, Key: string(change.Key), IsProxied: change.IsProxied}
}

func getAcknowledgedVersion(request *wire.Subscribe) wire.HeaderVersion {
	return wire.HeaderVersion{Timestamp: request.AcknowledgedTimestamp, Length: request.AcknowledgedLength}
}

// getSubscriber returns the subscriber of key with clientID, which has expired if it is new.
func (s *shard) getSubscriber(key Key, clientID uint64) *subscriber {
	if s.subscribers[key] == nil {
		s.subscribers[key] = map[uint64]*subscriber{}
	}
	if s.subscribers[key][clientID] == nil {
		s.subscribers[key][clientID] = &subscriber{}
	}
	return s.subscribers[key][clientID]
}

func (s *shard) dropExpiredSubscribers(now time.Duration) {
	maps.DeleteFunc(s.subscribers, func(_ Key, subscribers map[uint64]*subscriber) bool {
		maps.DeleteFunc(subscribers, func(_ uint64, entry *subscriber) bool { return entry.expiry <= now })
		return len(subscribers) == 0
	})
}

// Subscribe applies request to the subscription of clientID to key, which then lasts for duration unless it is canceled.
func (t *Table) Subscribe(clientID uint64, key Key, request *wire.Subscribe, tenure Tenure, duration time.Duration) {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	entry := s.getSubscriber(key, clientID)
	if request.Sequence < entry.sequence {
		return
	}
	if entry.updated != nil {
		close(entry.updated)
	}
	if entry.tenure != tenure && len(request.RegistrationKey) > 0 && request.IsWritable && request.AcknowledgedTimestamp != 0 {
		entry.firstUpdateID = t.IssueCacheRequestID()
	}
	*entry = subscriber{
		firstUpdateID: entry.firstUpdateID,
		tenure:        tenure,
		sequence:      request.Sequence,
		expiry:        max(entry.expiry, t.clock.ReadMonotonic()+duration),
		published:     entry.published,
		acknowledged:  getAcknowledgedVersion(request),
		isGrowthOnly:  request.IsGrowthOnly,
		wasProxied:    request.WasProxied,
		isAdvancing:   request.IsAdvancing,
		isWritable:    request.IsWritable,
		update:        cacheRequestState{completedID: request.CompletedUpdateId},
		flush:         cacheRequestState{completedID: request.CompletedFlushId},
	}
	if request.IsCanceled {
		entry.expiry = 0
	}
}

// InheritSubscriber assumes that an earlier leader has granted clientID a subscription to
// every change of key until expiry, unless the client has subscribed during tenure.
func (t *Table) InheritSubscriber(clientID uint64, key Key, tenure Tenure, expiry time.Duration) {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	entry := s.getSubscriber(key, clientID)
	if entry.tenure != tenure {
		*entry = subscriber{tenure: tenure, sequence: entry.sequence, expiry: entry.expiry, isWritable: true, updated: entry.updated}
		entry.firstUpdateID = t.IssueCacheRequestID()
	}
	entry.expiry = max(entry.expiry, expiry)
}

// CountSubscribers is CountHolders for subscriptions.
func (t *Table) CountSubscribers(key Key) int {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	return len(s.subscribers[key])
}

// HasSubscribers reports whether a client other than writerID subscribes to key.
func (t *Table) HasSubscribers(writerID uint64, key Key) bool {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	for clientID, entry := range s.subscribers[key] {
		if clientID != writerID && t.clock.ReadMonotonic() < entry.expiry {
			return true
		}
	}
	return false
}

// Publish notifies the subscribers other than writerID that have yet to acknowledge
// change, which has been applied, and returns their client IDs.
func (t *Table) Publish(writerID uint64, change *wire.Change) (clientIDs []uint64) {
	return t.notifySubscribers(writerID, change, false)
}

func (t *Table) notifySubscribers(writerID uint64, change *wire.Change, selectsFormerlyProxied bool) (clientIDs []uint64) {
	key := getChangedKey(change)
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	now := t.clock.ReadMonotonic()
	for clientID, entry := range s.subscribers[key] {
		if clientID != writerID && entry.isBehind(change.GetVersion(), now) && (entry.wasProxied || !selectsFormerlyProxied) {
			t.notifySubscriber(clientID, entry, change)
			clientIDs = append(clientIDs, clientID)
		}
	}
	return clientIDs
}

// notifySubscriber queues one change between two requests of the client, which learns of later ones from its next response.
func (t *Table) notifySubscriber(clientID uint64, entry *subscriber, change *wire.Change) {
	if change.GetVersion().IsAfter(entry.published) {
		entry.published = change.GetVersion()
	}
	if !entry.isNotified {
		entry.isNotified = true
		t.queueChange(clientID, change.CloneVT(), entry.expiry)
	}
}

// WaitForSubscribers publishes change, and returns once each of its subscribers has acknowledged it, canceled or expired.
func (t *Table) WaitForSubscribers(ctx context.Context, writerID uint64, change *wire.Change) error {
	for clientIDs := t.Publish(writerID, change); len(clientIDs) > 0; {
		updated, remaining := t.watchSubscriber(ctx, clientIDs[0], change)
		if updated == nil {
			// A proxy stops waiting for a client that has subscribed here since the start of this call.
			if clientIDs = clientIDs[1:]; len(clientIDs) == 0 {
				clientIDs = t.notifySubscribers(writerID, change, true)
			}
			continue
		}
		select {
		case <-updated:
		case <-time.After(remaining):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// watchSubscriber returns nil unless clientID has yet to acknowledge change. It passes the progress of that client to the call of ctx.
func (t *Table) watchSubscriber(ctx context.Context, clientID uint64, change *wire.Change) (updated <-chan struct{}, remaining time.Duration) {
	key := getChangedKey(change)
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	entry, now := s.subscribers[key][clientID], t.clock.ReadMonotonic()
	if entry == nil || !entry.isBehind(change.GetVersion(), now) {
		return nil, 0
	}
	t.notifySubscriber(clientID, entry, change)
	return entry.watchRequests(ctx), entry.expiry - now
}

// watchRequests returns s.updated, and passes the progress of the client to the call of ctx.
func (s *subscriber) watchRequests(ctx context.Context) <-chan struct{} {
	if s.isAdvancing {
		clock.RecordProgress(ctx)
	}
	if s.updated == nil {
		s.updated = make(chan struct{})
	}
	return s.updated
}
