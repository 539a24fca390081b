package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// slowAppendRetention exceeds the period in which a wait of BeginLogWait is polled.
	slowAppendRetention = 10 * time.Second
	// maxCommitDuration allows a live member one sync that is in progress and one for the entry.
	maxCommitDuration = 2 * diskStallTimeout
)

// sentAppend is an append with entries that its member has not acknowledged.
type sentAppend struct {
	firstIndex, lastIndex uint64
	byteCount             int
	sendTime              time.Time
}

// BeginLogWait announces that the call of ctx waits for entries of this replica's log until endWait.
// Its timeouts restart while replication is slow but advances. Proposals and reads announce their own waits.
func (r *Replica) BeginLogWait(ctx context.Context) (endWait func()) {
	startTime := time.Now()
	return clock.BeginServedWait(ctx, maxCommitDuration, func() time.Time {
		proposalTime := r.slowProposalTime.Load()
		if proposalTime == nil || proposalTime.Before(startTime) {
			return r.getProgressTime(startTime)
		}
		// The next entry of a batch or a continuation is proposed when the previous one ends.
		return clock.SelectLaterTime(*proposalTime, r.getProgressTime(*proposalTime))
	})
}

// getProgressTime returns when replication last advanced toward an entry that was proposed at startTime, or the zero time. The entry may wait
// for a slow snapshot of its range, or behind the earlier slow appends of any range, because those share one connection to each peer.
func (r *Replica) getProgressTime(startTime time.Time) time.Time {
	appendTime := r.host.slowAppends.GetLastEarlierEndTime(startTime)
	if snapshot := r.snapshotProgress.Load(); snapshot != nil && snapshot.GetLastTime().After(appendTime) {
		return snapshot.GetLastTime()
	}
	return appendTime
}

// recordAppend ignores a message without entries. An append replaces the records of the appends that it repeats.
func (l *leaderState) recordAppend(message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	state, previousIndex := l.getMember(message.GetTo()), message.GetIndex()
	keptCount := len(state.sentAppends)
	for keptCount > 0 && state.sentAppends[keptCount-1].lastIndex > previousIndex {
		keptCount--
	}
	sent := sentAppend{firstIndex: previousIndex + 1, lastIndex: previousIndex + uint64(len(message.Entries)), sendTime: time.Now()}
	for _, entry := range message.Entries {
		sent.byteCount += len(entry.Data)
	}
	state.sentAppends = append(state.sentAppends[:keptCount], sent)
}

// recordAcknowledgement takes a response of the leader's term.
func (l *leaderState) recordAcknowledgement(response *wire.RaftMessage) {
	if getMessageType(response) != raftpb.MsgAppResp {
		return
	}
	state, acknowledgedCount := l.getMember(response.FromReplicaId), 0
	if response.Reject { // A member that waits for a snapshot has no backlog.
		state.sentAppends = slices.DeleteFunc(state.sentAppends, func(sent sentAppend) bool { return sent.firstIndex == response.Index+1 })
		return
	}
	for acknowledgedCount < len(state.sentAppends) && state.sentAppends[acknowledgedCount].lastIndex <= response.Index {
		acknowledgedCount++
	}
	if acknowledgedCount > 0 && time.Since(state.sentAppends[0].sendTime) >= clock.SlowTransferDuration {
		l.replica.host.slowAppends.RecordTransfer(state.sentAppends[0].sendTime, slowAppendRetention)
	}
	state.sentAppends = slices.Delete(state.sentAppends, 0, acknowledgedCount)
}
