package chunkclient

import (
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// leaderlessMemory is how long a range counts as leaderless after the last write has stopped waiting for it.
const leaderlessMemory = 3 * time.Second

// leaderlessFailureCount failed attempts of one key exceed what a stale route and a stale leader explain.
const leaderlessFailureCount = 3

// leaderlessRanges holds the ranges at which the keys of payloads keep failing. A cached route cannot
// show that, because it keeps its last known leader. The zero value is empty.
type leaderlessRanges struct {
	// expiries maps a range ID to a time.Time.
	expiries sync.Map
}

func (l *leaderlessRanges) markRange(rangeID uint64, duration time.Duration) {
	l.expiries.Store(rangeID, time.Now().Add(duration))
}

// hasLeader is false if route names no leader, or if the last key has found none.
func (l *leaderlessRanges) hasLeader(route *wire.Route) bool {
	expiry, isMarked := l.expiries.Load(route.Range.RangeId)
	return route.LeaderNodeId != 0 && (!isMarked || time.Now().After(expiry.(time.Time)))
}
