package replication

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

const (
	// auditDelay is how long the commit index may stand still before the leader verifies its payloads.
	auditDelay = 3 * time.Second
	// campaignBackoff is how long a leader that has lost a payload leaves the election to the others.
	campaignBackoff = 3 * time.Second
)

// payloadAudit finds an uncommitted entry whose only copy of a payload is corrupt.
// No follower can append that entry or any later one, and the leader's longer log wins
// every election in which it stands. So it abstains, and its successor overwrites the entry.
type payloadAudit struct {
	// commitIndex, unless it is 0, has been the commit index since startTime, with entries after it.
	commitIndex uint64
	startTime   time.Duration
	isRunning   atomic.Bool
	// failedIndex is commitIndex+1 once an audit that began there has found such a payload.
	failedIndex atomic.Uint64
}

// auditPayloads runs at each tick of a leader, and may end its leadership.
func (r *Replica) auditPayloads(now time.Duration) {
	audit, commitIndex := &r.leader.audit, r.raftStatus.GetCommit()
	isOtherLive := func(member *wire.ReplicaDescriptor) bool {
		return member.ReplicaId != r.replicaID && r.host.isMemberLive(member)
	}
	switch {
	case commitIndex >= r.log.GetLastIndex() || !HasQuorum(r.GetDescriptor(), isOtherLive):
		audit.commitIndex = 0
	case commitIndex != audit.commitIndex:
		audit.commitIndex, audit.startTime = commitIndex, now
	case audit.failedIndex.Load() == commitIndex+1:
		r.host.logger.Warn("giving up the leadership, because the only copy of an uncommitted payload is corrupt", "range_id", r.rangeID)
		r.stepDown()
		r.election.campaignBackoffEndTime = now + campaignBackoff
	case now-audit.startTime >= auditDelay && !audit.isRunning.Swap(true):
		audit.startTime = now
		// A follower accepts or drops that many bytes as a whole.
		references, peerAddresses := r.log.ListPayloads(commitIndex, maxGatedPayloadBytes), r.GetPeerAddresses()
		r.host.tasks.StartTask(func() {
			defer audit.isRunning.Store(false)
			for _, reference := range references {
				data, err := r.host.config.Exchange.Read(r.host.ctx, reference, 0, int(reference.Length), peerAddresses)
				if data.Release(); errors.Is(err, payload.ErrCorrupt) {
					audit.failedIndex.Store(commitIndex + 1)
					return
				}
			}
		})
	}
}
