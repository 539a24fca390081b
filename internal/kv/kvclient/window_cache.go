package kvclient

import (
	"math"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const maxExpiredWindowBytes = 32 << 20

// expiredWindows keeps the extents and inline bytes of headers whose leases have expired. It answers no read.
// A new lease on the same version of a header takes its window back. leaseCache.mutex guards it.
type expiredWindows struct {
	entries   *simplelru.LRU[cacheKey, *cacheEntry]
	sizeBytes int
}

func newExpiredWindows() *expiredWindows {
	windows := &expiredWindows{}
	// Only a non-positive capacity fails.
	windows.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, entry *cacheEntry) { windows.sizeBytes -= entry.sizeBytes })
	return windows
}

// addEntry takes an entry that has left the leaseCache.
func (w *expiredWindows) addEntry(key cacheKey, entry *cacheEntry) {
	if entry.result.GetWindow() == nil {
		return
	}
	w.entries.Remove(key)
	w.entries.Add(key, entry)
	for w.sizeBytes += entry.sizeBytes; w.sizeBytes > maxExpiredWindowBytes; {
		w.entries.RemoveOldest()
	}
}

// takeResult removes and returns the result of key, or nil.
func (w *expiredWindows) takeResult(key cacheKey) *wire.ReadResult {
	entry, isKept := w.entries.Peek(key)
	if !isKept {
		return nil
	}
	w.entries.Remove(key)
	return entry.result
}

// hasSameExtents reports whether the window of previous, which may be nil, also belongs to result.
// Every change to the extents makes a new version of their header, unless the header is delegated.
func hasSameExtents(previous, result *wire.ReadResult) bool {
	return previous.GetDelegationId() == nil && result.DelegationId == nil &&
		previous.GetValue().GetTimestamp() == result.Value.GetTimestamp() && slices.Equal(previous.GetValue().GetFields(), result.Value.GetFields())
}
