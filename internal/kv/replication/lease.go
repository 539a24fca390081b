package replication

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// leadership is what requests need from a replica's Raft state. It is immutable.
type leadership struct {
	// route.Range is the applied descriptor, or nil while the replica is uninitialized.
	route *wire.Route
	leaseInputs
	// superseded is closed when a newer leadership is published.
	superseded chan struct{}
}

// leaseInputs holds the only copy of each fact on which the lease depends, so
// none can change without being published. It is zero unless the replica leads.
type leaseInputs struct {
	// leaderID is the replica's own ID.
	leaderID uint64
	// isReady is true once an entry of the term is applied, and so every earlier entry.
	isReady bool
	// deferredChange is a proposal of a descriptor that waits for the end of the delegated leases.
	deferredChange *proposal
	// hasPendingChange is true from the proposal of a descriptor until its apply.
	// There is no lease meanwhile: followers may apply a split first, and its right
	// half may then accept writes.
	hasPendingChange bool
	// transfer is nil unless leadership is being transferred. Its fields require Replica.mutex.
	transfer *transferState
	// hasSentTimeoutNow ends the lease for the term: followers grant the vote requests
	// of a transfer's target despite their promises, however late these arrive.
	hasSentTimeoutNow bool
	// promises holds the last promise that each member has reported in the term.
	promises []memberPromise
}

// memberPromise binds the member replicaID to the leader while the support of peer is in epoch.
type memberPromise struct {
	replicaID uint64
	peer      *peer
	grantID   uint64
}

func (l *leadership) isLeader() bool {
	return l.leaderID != 0
}

// hasLease is false if reads need ReadIndex whatever the promises.
func (l *leadership) hasLease() bool {
	return l.isReady && !l.hasPendingChange && !l.hasSentTimeoutNow
}

// isDelegable is false while a transfer or a change of the descriptor waits, and during a merge.
func (l *leadership) isDelegable() bool {
	return l.hasLease() && l.transfer == nil && l.deferredChange == nil && !isJoint(l.route.Range) && !l.route.Range.IsFrozen()
}

// acceptsChange reports whether a descriptor may be proposed.
func (l *leadership) acceptsChange() bool {
	return l.isReady && !l.hasPendingChange && l.deferredChange == nil
}

// findPromise returns the zero value if the member replicaID has reported none.
func (l *leadership) findPromise(replicaID uint64) memberPromise {
	for _, promise := range l.promises {
		if promise.replicaID == replicaID {
			return promise
		}
	}
	return memberPromise{}
}

// isLeaseValid reports whether a quorum is certainly still bound at now.
func (l *leadership) isLeaseValid(now time.Duration) bool {
	return l.hasLease() && l.route.Range.HasMajority(func(member *wire.ReplicaDescriptor) bool {
		if promise := l.findPromise(member.ReplicaId); promise.peer != nil {
			return promise.peer.state.Load().Grant.Covers(promise.grantID, now)
		}
		return member.ReplicaId == l.leaderID
	})

}

// computeLeaseExpiry returns the end of the lease, or now if it has ended. Only the lease of a sole voter is cut to GrantDuration.
func (l *leadership) computeLeaseExpiry(now time.Duration) time.Duration {
	if limit := now + liveness.GrantDuration; l.isLeaseValid(limit) {
		return limit
	}
	expiry := now
	for _, promise := range l.promises {
		if candidate := promise.peer.state.Load().Grant.Expiry; candidate > expiry && l.isLeaseValid(candidate-1) {
			expiry = candidate
		}
	}
	return expiry
}

// leaderLease publishes the leadership of one replica to readers that take no lock.
type leaderLease struct {
	host    *Host
	current atomic.Pointer[leadership]
	// delegationExpiry is the latest monotonic time that delegateRemainder has promised.
	delegationExpiry atomic.Int64
}

func newLeaderLease(host *Host) *leaderLease {
	lease := &leaderLease{host: host}
	lease.current.Store(&leadership{route: &wire.Route{}, superseded: make(chan struct{})})
	return lease
}

func (l *leaderLease) getLeadership() *leadership {
	return l.current.Load()
}

// updateLeadership publishes the copy that edit has changed. It is the only writer, and requires Replica.mutex.
func (l *leaderLease) updateLeadership(edit func(*leadership)) {
	previous := l.current.Load()
	next := *previous
	next.superseded = make(chan struct{})
	edit(&next)
	l.current.Store(&next)
	close(previous.superseded)
}

// observePromise records the promise in a response of the leader's term.
func (l *leaderLease) observePromise(response *wire.RaftMessage) {
	replicaID := response.FromReplicaId
	if response.LivenessGrantId == 0 || response.LivenessGrantId == l.getLeadership().findPromise(replicaID).grantID {
		return
	}
	l.updateLeadership(func(next *leadership) {
		others := slices.DeleteFunc(slices.Clone(next.promises), func(promise memberPromise) bool {
			return promise.replicaID == replicaID || provesRemoval(next.route.Range, promise.replicaID)
		})
		next.promises = slices.Insert(others, 0, memberPromise{replicaID, l.host.getPeer(response.FromNodeId), response.LivenessGrantId})
	})
}

// delegateRemainder implements Replica.DelegateLease.
func (l *leaderLease) delegateRemainder() time.Duration {
	published := l.getLeadership()
	if !published.isDelegable() || l.host.ctx.Err() != nil {
		return 0
	}
	now := l.host.readClock()
	expiry := published.computeLeaseExpiry(now)
	for recorded := l.getDelegationExpiry(); expiry > max(recorded, now); recorded = l.getDelegationExpiry() {
		l.delegationExpiry.CompareAndSwap(int64(recorded), int64(expiry))
	}
	// A round publishes the end of delegation before it reads delegationExpiry, so
	// either it sees this expiry or this call sees its leadership.
	if l.getLeadership() != published {
		return 0
	}
	return expiry - now
}

func (l *leaderLease) getDelegationExpiry() time.Duration {
	return time.Duration(l.delegationExpiry.Load())
}

// getReleaseTime returns the time before which the replica neither votes, campaigns
// nor sends STEP_DOWN, because of a delegation or of what the previous incarnation promised.
func (l *leaderLease) getReleaseTime() time.Duration {
	return max(l.host.firstVoteTime, l.getDelegationExpiry())
}

// waitForLeadership returns once isDone holds for the published leadership.
func (l *leaderLease) waitForLeadership(ctx context.Context, isDone func(*leadership) bool) error {
	for current := l.getLeadership(); !isDone(current); current = l.getLeadership() {
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return ctx.Err()
		case <-l.host.ctx.Done():
			return ErrReplicaRemoved
		}
	}
	return nil
}
