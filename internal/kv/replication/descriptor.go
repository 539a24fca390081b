package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	roleVoter    = wire.ReplicaDescriptor_VOTER
	roleLearner  = wire.ReplicaDescriptor_LEARNER
	roleIncoming = wire.ReplicaDescriptor_INCOMING_VOTER
	roleOutgoing = wire.ReplicaDescriptor_OUTGOING_VOTER
)

func isValidReplicaID(replicaID uint64) bool {
	return replicaID != raft.None && !raft.IsLocalMsgTarget(replicaID)
}

func validateDescriptor(descriptor *wire.RangeDescriptor) error {
	if descriptor.GetRangeId() == 0 || descriptor.FirstGroup > descriptor.LastGroup {
		return fmt.Errorf("descriptor {%v} needs a range_id other than 0 and first_group <= last_group", descriptor)
	}
	for _, member := range descriptor.Replicas {
		if !isValidReplicaID(member.ReplicaId) || member.ReplicaId >= descriptor.NextReplicaId {
			return fmt.Errorf("replica_id %d of range %x is outside [1, next_replica_id %d)", member.ReplicaId, descriptor.RangeId, descriptor.NextReplicaId)
		}
		if descriptor.FindReplica(member.NodeId) != member || findMember(descriptor, member.ReplicaId) != member {
			return fmt.Errorf("range %x lists node %x or replica_id %d twice", descriptor.RangeId, member.NodeId, member.ReplicaId)
		}
	}
	if !descriptor.HasMajority(func(*wire.ReplicaDescriptor) bool { return true }) {
		return fmt.Errorf("range %x has no voter", descriptor.RangeId)
	}
	return nil
}

// findMember returns the member with replicaID, or nil. descriptor may be nil.
func findMember(descriptor *wire.RangeDescriptor, replicaID uint64) *wire.ReplicaDescriptor {
	for _, member := range descriptor.GetReplicas() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

func isVoter(member *wire.ReplicaDescriptor) bool {
	return member != nil && member.Role != roleLearner
}

// provesRemoval reports whether replicaID was once a member, and is not one in descriptor.
func provesRemoval(descriptor *wire.RangeDescriptor, replicaID uint64) bool {
	return replicaID < descriptor.GetNextReplicaId() && findMember(descriptor, replicaID) == nil
}

func isJoint(descriptor *wire.RangeDescriptor) bool {
	return slices.ContainsFunc(descriptor.GetReplicas(), func(member *wire.ReplicaDescriptor) bool {
		return member.Role == roleIncoming || member.Role == roleOutgoing
	})
}

// buildConfState converts descriptor, which may be nil. An outgoing voter becomes a learner.
func buildConfState(descriptor *wire.RangeDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range descriptor.GetReplicas() {
		switch member.Role {
		case roleLearner:
			state.Learners = append(state.Learners, member.ReplicaId)
		case roleOutgoing:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaId)
		default:
			state.Voters = append(state.Voters, member.ReplicaId)
		}
		if isJoint(descriptor) && (member.Role == roleVoter || member.Role == roleOutgoing) {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}

// buildConfChange returns the change that turns the ConfState of current into that of next.
func buildConfChange(current, next *wire.RangeDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	addChange := func(changeType raftpb.ConfChangeType, member *wire.ReplicaDescriptor) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(member.ReplicaId)})
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	for _, member := range next.Replicas {
		if member.Role == roleIncoming {
			addChange(raftpb.ConfChangeAddNode, member)
		} else if member.Role == roleOutgoing || findMember(current, member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Replicas {
		if findMember(next, member.ReplicaId) == nil {
			addChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	return change
}

// cloneForChange returns a copy of descriptor with the next generation.
func cloneForChange(descriptor *wire.RangeDescriptor) *wire.RangeDescriptor {
	next := descriptor.CloneVT()
	next.Generation++
	return next
}
