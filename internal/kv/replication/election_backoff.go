package replication

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/backoff"
	"github.com/nereidfs/nereid/internal/net/detector"
)

var (
	// electionTimeout allows for the round trips of the pre-vote, the vote and the first append.
	electionTimeout = detector.Timeout{Base: 400 * time.Millisecond, RoundTripCount: 3}
	// campaignDelays has the bases of later election timeouts, and the intervals between pre-votes.
	campaignDelays = backoff.Exponential{Initial: electionTimeout.Base, Max: 16 * electionTimeout.Base}
	// stableLeadershipDuration is the time for which a range must keep a leader to reset its backoff.
	stableLeadershipDuration = detector.Timeout{Base: 3 * time.Second, RoundTripCount: 6}
)

// electionSyncCount allows one step of an election to wait for a sync in progress and for its own, with a margin.
const electionSyncCount = 3

// electionBackoff doubles the election timeout with each term that produces no stable leader.
//
// An election also waits for syncs and for the replicas' mailboxes, which no ping measures. If those take
// longer than the timeout, each new term aborts the election of the previous one. Only terms count, because a
// repeated pre-vote aborts nothing, and because all voters see the same terms and so back off together.
type electionBackoff struct {
	// termCount is the number of terms in which the replica has voted since the last stable leadership.
	termCount    int
	lastVoteTerm uint64
	// If hasLeader, the replica has led or been bound to a leader since leaderStartTime.
	hasLeader       bool
	leaderStartTime time.Duration
}

// skipTerm excludes term from the count, because a working leader has started it by a transfer.
func (b *electionBackoff) skipTerm(term uint64) {
	b.lastVoteTerm = max(b.lastVoteTerm, term)
}

// recordVote follows the replica's vote in term, for itself or for another candidate.
func (b *electionBackoff) recordVote(term uint64) {
	if term > b.lastVoteTerm {
		b.lastVoteTerm, b.termCount = term, b.termCount+1
	}
}

func (b *electionBackoff) recordLeader(now time.Duration) {
	if !b.hasLeader {
		b.hasLeader, b.leaderStartTime = true, now
	}
}

// recordLeaderLoss is idempotent. delay is the delay of a majority of the range.
func (b *electionBackoff) recordLeaderLoss(now, delay time.Duration) {
	if b.hasLeader && now-b.leaderStartTime >= stableLeadershipDuration.Scale(delay) {
		b.termCount = 0
	}
	b.hasLeader = false
}

func (b *electionBackoff) getTimeout(delay time.Duration) time.Duration {
	timeout := electionTimeout
	timeout.Base = campaignDelays.GetDelay(b.termCount - 1)
	return timeout.Scale(delay)
}

// getSyncAllowance returns the addition to the timeout for voters whose syncs take syncLatency. The first term
// gets none, because syncLatency can be that of a stall that has ended, and must then not delay a failover.
func (b *electionBackoff) getSyncAllowance(syncLatency time.Duration) time.Duration {
	if b.termCount <= 1 {
		return 0
	}
	return electionSyncCount * syncLatency
}
