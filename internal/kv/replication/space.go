package replication

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// maxReserveWriteBytes is the largest entry or snapshot page that a replica always accepts.
	maxReserveWriteBytes = 4 << 10
	// spaceRefusalTimeout is how long a full follower leaves an entry to the other members.
	spaceRefusalTimeout = 500 * time.Millisecond
)

// spaceRefusal is the first refusal of the entry at index.
type spaceRefusal struct {
	index uint64
	time  time.Duration
}

// refuseForSpace reports whether to drop an append that would use the last half of the reserve.
//
// A leader stops its writers only once gossip has told it of a full follower, and
// cannot recall the backlog of one that lags. An engine without any space cannot
// even delete. So the follower falls behind instead, and later gets a snapshot.
// It accepts an entry that does not commit without it, which would block the deletions behind it.
func (r *Replica) refuseForSpace(message *wire.RaftMessage) bool {
	position := slices.IndexFunc(message.Entries, func(entry *wire.RaftEntry) bool { return len(entry.Data) > maxReserveWriteBytes })
	if position < 0 || r.host.config.Payloads.CheckReplicationSpace(measureEntries(message)) == nil {
		return false
	}
	index, now := message.Index+1+uint64(position), r.host.readClock()
	if index <= message.Commit {
		return true
	}
	// Later entries of the same burst do not restart the timeout.
	if r.spaceRefusal.index <= message.Commit {
		r.spaceRefusal = spaceRefusal{index: index, time: now}
	}
	return now-r.spaceRefusal.time < spaceRefusalTimeout
}
