package readlease

import (
	"math"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// ReaderAcknowledgementTimeout is how long a read-only credential can renew a subscription for which a writer waits.
// It includes the extension, and is at least wire.MaxSubscriptionExtension.
const ReaderAcknowledgementTimeout = 5 * time.Second

// TrackChange records that a writer waits for the subscribers of change, until it calls endWait.
// The change is overdue after timeout.
func (t *Table) TrackChange(change *wire.Change, timeout time.Duration) (endWait func()) {
	key := getChangedKey(change)
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	if s.overdueTimes[key] == nil {
		s.overdueTimes[key] = map[*wire.Change]time.Duration{}
	}
	s.overdueTimes[key][change] = t.clock.ReadMonotonic() + timeout
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if delete(s.overdueTimes[key], change); len(s.overdueTimes[key]) == 0 {
			delete(s.overdueTimes, key)
		}
	}
}

// IsOverdue reports whether request has yet to acknowledge a change of key that is overdue within its extension.
// The client's ID does not count, because it can subscribe under new ones.
func (t *Table) IsOverdue(key Key, request *wire.Subscribe) bool {
	s := t.lockShard(key)
	defer s.mutex.Unlock()
	candidate := subscriber{expiry: math.MaxInt64, acknowledged: getAcknowledgedVersion(request), isGrowthOnly: request.IsGrowthOnly}
	for change, overdueTime := range s.overdueTimes[key] {
		if now := t.clock.ReadMonotonic(); now+time.Duration(request.ExtensionNanoseconds) >= overdueTime && candidate.isBehind(change.GetVersion(), now) {
			return true
		}
	}
	return false
}
