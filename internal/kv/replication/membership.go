package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"context"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// AddLearner adds a replica without a vote on nodeID, if the descriptor has
// generation. The leader then sends it a snapshot; GetStatus shows its progress.
// It is to replace the voter on replacedNodeID, or to be an additional one if replacedNodeID is 0.
func (r *Replica) AddLearner(ctx context.Context, generation, nodeID, replacedNodeID uint64) error {
	_, err := r.changeMembers(ctx, generation, func(next *wire.RangeDescriptor) error {
		return addJoiningLearner(next, nodeID, replacedNodeID)
	})
	return err
}

// PromoteLearner makes the learner on nodeID a voter, if the descriptor has generation.
func (r *Replica) PromoteLearner(ctx context.Context, generation, nodeID uint64) error {
	_, err := r.changeMembers(ctx, generation, func(next *wire.RangeDescriptor) error {
		return promoteLearner(next, nodeID, 0)
	})
	return err
}

// ReplaceVoter promotes the learner on learnerNodeID and demotes the voter on
// voterNodeID in one joint change, if the descriptor has generation, and then
// removes the latter. A failure may leave it as a learner. It must not be the leader.
func (r *Replica) ReplaceVoter(ctx context.Context, generation, voterNodeID, learnerNodeID uint64) error {
	generation, err := r.changeMembers(ctx, generation, func(next *wire.RangeDescriptor) error {
		if err := changeRole(next, voterNodeID, roleVoter, roleOutgoing); err != nil {
			return err
		}
		return promoteLearner(next, learnerNodeID, next.FindReplica(voterNodeID).ReplicaId)
	})
	if err != nil {
		return err
	}
	return r.RemoveReplica(ctx, generation, voterNodeID)
}

// RemoveReplica removes the member on nodeID, if the descriptor has generation.
// It must not be the leader.
//
// A voter becomes a learner first. If it deleted itself as soon as its removal
// was committed, members that had not learned of the commit could lack its vote.
func (r *Replica) RemoveReplica(ctx context.Context, generation, nodeID uint64) (err error) {
	if isVoter(r.GetDescriptor().FindReplica(nodeID)) {
		generation, err = r.changeMembers(ctx, generation, func(next *wire.RangeDescriptor) error {
			if next.Code != nil {
				return fmt.Errorf("range %x has an erasure code, so its voters can only be replaced", r.rangeID)
			}
			return changeRole(next, nodeID, roleVoter, roleOutgoing)
		})
		if err != nil {
			return err
		}
	}
	_, err = r.changeMembers(ctx, generation, func(next *wire.RangeDescriptor) error {
		if err := changeRole(next, nodeID, roleLearner, roleLearner); err != nil {
			return err
		}
		next.Replicas = slices.DeleteFunc(next.Replicas, func(member *wire.ReplicaDescriptor) bool { return member.NodeId == nodeID })
		return nil
	})
	return err
}

func changeRole(descriptor *wire.RangeDescriptor, nodeID uint64, expectedRole, role wire.ReplicaDescriptor_Role) error {
	member := descriptor.FindReplica(nodeID)
	if member == nil || member.Role != expectedRole {
		return fmt.Errorf("range %x has no %v on node %x", descriptor.RangeId, expectedRole, nodeID)
	}
	member.Role = role
	return nil
}

// readDescriptor returns the latest descriptor, on which a change can be based.
func (r *Replica) readDescriptor(ctx context.Context) (current *wire.RangeDescriptor, err error) {
	err = r.Read(ctx, func(descriptor *wire.RangeDescriptor) error {
		if current = descriptor; isJoint(descriptor) {
			return ErrDescriptorChanged
		}
		return nil
	})
	return current, err
}

// changeMembers commits the descriptor that edit produces, waits for the end of
// its joint consensus, if any, and returns the resulting generation.
func (r *Replica) changeMembers(ctx context.Context, generation uint64, edit func(*wire.RangeDescriptor) error) (uint64, error) {
	current, err := r.readDescriptor(ctx)
	if err != nil {
		return 0, err
	}
	if current.Generation != generation {
		return 0, fmt.Errorf("%w: range %x has generation %d, expected %d", ErrDescriptorChanged, r.rangeID, current.Generation, generation)
	}
	next := cloneForChange(current)
	if err := edit(next); err != nil {
		return 0, err
	}
	if err := r.validateMembers(next); err != nil {
		return 0, err
	}
	p, err := newMembershipProposal(ctx, current, next)
	if err == nil && isJoint(next) {
		err = r.waitForUnpinnedVoters(ctx)
	}
	if err != nil {
		return 0, err
	}
	if _, err := r.propose(p); err != nil || !isJoint(next) {
		return next.Generation, err
	}
	err = r.lease.waitForLeadership(ctx, func(l *leadership) bool { return !l.isLeader() || l.route.Range.Generation > next.Generation })
	if err == nil && r.GetDescriptor().Generation == next.Generation {
		err = ErrUnknownOutcome
	}
	return next.Generation + 1, err
}

func (r *Replica) validateMembers(next *wire.RangeDescriptor) error {
	if findMember(next, r.replicaID).GetRole() == roleOutgoing {
		return fmt.Errorf("node %x leads range %x: transfer the leadership before removing it", r.host.config.NodeID, r.rangeID)
	}
	if err := validateDescriptor(next); err != nil {
		return err
	}
	if !next.HasMajority(r.host.isMemberLive) {
		return fmt.Errorf("range %x would have no live quorum with the members %v", r.rangeID, next.Replicas)
	}
	return nil
}

func newMembershipProposal(ctx context.Context, current, next *wire.RangeDescriptor) (*proposal, error) {
	entry, err := raftlog.NewMembershipEntry(&wire.RaftEntryHeader{Range: next}, buildConfChange(current, next))
	return &proposal{ctx: ctx, entry: entry, descriptor: next, done: make(chan struct{})}, err
}

// leaveJointConsensus lets any leader finish a joint change, whoever began it.
func (l *leaderState) leaveJointConsensus() error {
	r := l.replica
	current := r.GetDescriptor()
	if published := r.lease.getLeadership(); !published.acceptsChange() || published.transfer != nil || !isJoint(current) {
		return nil
	}
	next := cloneForChange(current)
	for _, member := range next.Replicas {
		switch member.Role {
		case roleIncoming:
			member.Role = roleVoter
		case roleOutgoing:
			member.Role = roleLearner
		}
	}
	p, err := newMembershipProposal(r.host.ctx, current, next)
	r.lease.updateLeadership(func(published *leadership) { published.deferredChange = p })
	return err
}

func (a *applier) applyDescriptorChange(entry *raftpb.Entry, next *wire.RangeDescriptor) error {
	r := a.replica
	index := entry.GetIndex()
	if provesRemoval(next, r.replicaID) {
		return r.destroy()
	}
	current := r.GetDescriptor()
	err := r.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return writeRangeState(batch, next, index, a.encodedState)
	})
	if err != nil {
		return err
	}
	for _, member := range current.Replicas {
		if provesRemoval(next, member.ReplicaId) {
			r.announceRemoval(member.ReplicaId, next)
		}
	}
	a.index = index
	r.stateMutex.Lock()
	r.setDescriptor(next)
	r.stateMutex.Unlock()
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return nil
	}
	r.raft.ApplyConfChange(buildConfChange(current, next))
	r.observeRole()
	if r.leader != nil {
		r.leader.isProbed = true // A heartbeat finds a new learner's progress.
	}
	return nil
}
