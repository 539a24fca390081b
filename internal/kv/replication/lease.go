package replication

import (
	"time"

	"github.com/nereidfs/nereid/internal/kv/replication/support"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// lease lists the promises that a leader has received in its term. It is immutable.
type lease struct {
	descriptor *wire.RangeDescriptor
	leaderID   uint64
	promises   []promise
	// isDelegable is false while a transfer or a change of the descriptor waits.
	isDelegable bool
}

// isValid reports whether a quorum is certainly still bound at now. l may be nil.
func (l *lease) isValid(now time.Duration) bool {
	return l != nil && HasQuorum(l.descriptor, func(member *wire.ReplicaDescriptor) bool {
		for _, promise := range l.promises {
			if promise.peer.nodeID == member.NodeId {
				return promise.peer.state.Load().Grant.Covers(promise.epoch, now)
			}
		}
		return member.ReplicaId == l.leaderID
	})
}

// computeExpiry returns the end of the lease, or now if it has ended. Only the lease of a sole voter is cut to GrantDuration.
func (l *lease) computeExpiry(now time.Duration) time.Duration {
	if limit := now + support.GrantDuration; l.isValid(limit) {
		return limit
	}
	expiry := now
	for _, promise := range l.promises {
		if candidate := promise.peer.state.Load().Grant.Expiry; candidate > expiry && l.isValid(candidate-1) {
			expiry = candidate
		}
	}
	return expiry
}

func (r *Replica) buildLease() *lease {
	l := r.leader
	if l == nil || !l.isReady || l.hasPendingChange || l.transfer != nil && l.transfer.hasSentTimeoutNow {
		return nil
	}
	descriptor := r.GetDescriptor()
	built := &lease{descriptor: descriptor, leaderID: r.replicaID, isDelegable: l.transfer == nil && l.deferredChange == nil && !isJoint(descriptor)}
	for _, member := range descriptor.Replicas {
		if state := l.members[member.ReplicaId]; state != nil {
			built.promises = append(built.promises, promise{peer: r.host.getPeer(member.NodeId), epoch: state.supportEpoch})
		}
	}
	return built
}

// observeSupport records the promise in a response of the leader's term.
func (r *Replica) observeSupport(response *wire.RaftMessage) {
	if member := r.leader.getMember(response.FromReplicaId); response.SupportEpoch != 0 && response.SupportEpoch != member.supportEpoch {
		member.supportEpoch = response.SupportEpoch
		r.publishLeadership()
	}
}

// DelegateLease returns the rest of the leader's lease, or 0. For that long from
// the call, on this node's monotonic clock, no other replica leads and the
// descriptor does not change, even if this replica steps down or its node
// restarts. Transfers, splits and membership changes wait meanwhile. It takes no lock.
func (r *Replica) DelegateLease() time.Duration {
	published := r.leadership.Load()
	if published.lease == nil || !published.lease.isDelegable || r.host.ctx.Err() != nil {
		return 0
	}
	now := r.host.readClock()
	expiry := published.lease.computeExpiry(now)
	for recorded := r.getDelegationExpiry(); expiry > max(recorded, now); recorded = r.getDelegationExpiry() {
		r.delegationExpiry.CompareAndSwap(int64(recorded), int64(expiry))
	}
	// A round publishes the end of delegation before it reads delegationExpiry, so
	// either it sees this expiry or this call sees its leadership.
	if r.leadership.Load() != published {
		return 0
	}
	return expiry - now
}

func (r *Replica) getDelegationExpiry() time.Duration {
	return time.Duration(r.delegationExpiry.Load())
}

// getReleaseTime returns the time before which the replica neither votes, campaigns
// nor resigns, because of a delegation or of what the previous incarnation promised.
func (r *Replica) getReleaseTime() time.Duration {
	return max(r.host.firstVoteTime, r.getDelegationExpiry())
}
