package replication

import (
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// Status describes a replica.
type Status struct {
	Route        *wire.Route
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// FirstIndex is the index after the last truncated entry.
	FirstIndex uint64
	// Members includes the leader. It is empty unless the replica leads.
	Members []MemberStatus
}

// MemberStatus is the leader's knowledge of one member.
type MemberStatus struct {
	Replica *wire.ReplicaDescriptor
	// MatchIndex is 0 for a member that lacks rows, which must not count as caught up.
	MatchIndex uint64
	// IsLive is true while the member's node exchanges heartbeats with the leader's.
	IsLive bool
	// RemainingRecoveryDuration is positive while the member's node is away or has just returned.
	RemainingRecoveryDuration time.Duration
	// IsReplicating is true while the member receives entries from the log, with no snapshot or probe outstanding.
	IsReplicating bool
}

// AvoidsLeadership reports whether the node is drained, or has a skewed clock, or a slow disk, link or processor.
func (h *Host) AvoidsLeadership() bool {
	return h.avoidsLeadership.Load()
}

// HasAppliedWholeLog reports whether the rows have the effect of every entry in the log, and so
// of every entry that was applied before a crash. It waits for the replica's current round.
func (r *Replica) HasAppliedWholeLog() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.LacksRows() && r.applier.index >= r.log.GetLastIndex()
}

// GetStatus waits for the replica's current round, so a state machine must not call it.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := Status{
		Route:        r.GetRoute(),
		Term:         r.hardState.Term,
		CommitIndex:  r.hardState.Commit,
		AppliedIndex: r.applier.index,
		FirstIndex:   r.log.GetTruncatedIndex() + 1,
	}
	if r.leader == nil {
		return status
	}
	status.Members = []MemberStatus{{Replica: findMember(r.GetDescriptor(), r.replicaID), MatchIndex: r.log.GetLastIndex(), IsLive: true, IsReplicating: true}}
	r.leader.visitMembers(func(member *wire.ReplicaDescriptor, _ *memberState, progress tracker.Progress) {
		status.Members = append(status.Members, MemberStatus{
			Replica:                   member,
			MatchIndex:                progress.Match,
			IsLive:                    r.host.isMemberLive(member),
			RemainingRecoveryDuration: max(time.Duration(r.host.getPeer(member.NodeId).recoveryEndTime.Load())-r.host.readClock(), 0),
			IsReplicating:             progress.State == tracker.StateReplicate,
		})
	})
	for index, member := range status.Members {
		if state := r.leader.members[member.Replica.GetReplicaId()]; index == 0 && r.LacksRows() || state != nil && state.lacksRows {
			status.Members[index].MatchIndex = 0
		}
	}
	return status
}
