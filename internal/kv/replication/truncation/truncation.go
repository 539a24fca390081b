// Package truncation decides how much of its log a leader deletes. It performs
// no I/O and reads no clock.
//
// An applied entry is useful only to a member that lacks it, and it costs disk
// space, and a flush if it outlives the memtable.
// The log is therefore deleted up to the slowest member that is worth waiting for.
package truncation

import "time"

const (
	// StallTimeout is how long the log waits for a member that makes no progress.
	// It covers a restart.
	StallTimeout = 10 * time.Second
	// SmallSuffixBytes is the size up to which a suffix is kept
	// indefinitely. Each election appends an entry, so without this rule a node that
	// returns from an outage would need a snapshot of every range that it led.
	SmallSuffixBytes = 64 << 10
	// MaxSuffixBytes is the most that is kept for one member.
	MaxSuffixBytes = 256 << 20
)

// Member is the progress of a follower or a learner. A snapshot in flight counts
// as one more member, which is at the snapshot's index and never stalls.
type Member struct {
	// Index is the last entry that the member has.
	Index uint64
	// SuffixBytes measures the retained entries after Index.
	SuffixBytes uint64
	// StallDuration is the time for which the member has been behind without progress.
	StallDuration time.Duration
}

// ChooseIndex returns the last index to delete. isFinal is false if a later
// call may return a higher index although the log has not grown.
func ChooseIndex(appliedIndex uint64, members []Member) (index uint64, isFinal bool) {
	index, isFinal = appliedIndex, true
	for _, member := range members {
		switch {
		case member.Index >= appliedIndex || member.SuffixBytes > MaxSuffixBytes:
		case member.SuffixBytes <= SmallSuffixBytes:
			index = min(index, member.Index)
		case member.StallDuration < StallTimeout:
			index, isFinal = min(index, member.Index), false
		}
	}
	return index, isFinal
}
