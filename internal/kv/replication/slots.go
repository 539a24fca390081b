package replication

import (
	"context"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// minVoterCount is the number of voters with which a recovered range without a code is complete.
const minVoterCount = 3

// SetCode sets the erasure code and the seal of a range of the coded space, if the descriptor has
// generation. A range without a code needs one voter for each fragment, and these get their slots.
// One with a code can only be sealed, unsealed, or lose its code once it is sealed and empty.
func (r *Replica) SetCode(ctx context.Context, generation uint64, code *wire.ErasureCode, isSealed bool) error {
	current, err := r.readDescriptor(ctx)
	if err != nil {
		return err
	}
	if current.Generation != generation {
		return fmt.Errorf("%w: range %x has generation %d, expected %d", ErrDescriptorChanged, r.rangeID, current.Generation, generation)
	}
	next := cloneForChange(current)
	next.Code, next.IsSealed = code, isSealed && code != nil
	switch {
	case current.Code.HasShape(code):
	case current.Code == nil:
		err = assignSlots(next)
	case code != nil || !current.IsSealed:
		err = fmt.Errorf("range %x must be sealed and lose its erasure code before any other change of it", r.rangeID)
	default:
		next.FormerReplicas = nil
		start, end := engine.GetGroupSpan(engine.TableLatest, current.FirstGroup, current.LastGroup)
		err = r.View(func(*wire.RangeDescriptor) error {
			return raftlog.ScanRows(r.host.config.Engine, start, end, func(_, _ []byte) (bool, error) {
				return false, fmt.Errorf("range %x cannot lose its erasure code, because it is not empty", r.rangeID)
			})
		})
	}
	if err != nil {
		return err
	}
	return proposeDescriptor(ctx, r, next)
}

func assignSlots(descriptor *wire.RangeDescriptor) error {
	if err := descriptor.Code.Validate(); err != nil {
		return err
	}
	hasLearner := slices.ContainsFunc(descriptor.Replicas, func(member *wire.ReplicaDescriptor) bool { return !isVoter(member) })
	if count := descriptor.Code.GetFragmentCount(); wire.GetSpace(descriptor.FirstGroup) != wire.SpaceCoded || hasLearner || len(descriptor.Replicas) != count {
		return fmt.Errorf("an erasure code needs a range of the coded space with %d voters and no learner, not {%v}", count, descriptor)
	}
	for slot, member := range descriptor.Replicas {
		member.Slot = uint32(slot)
	}
	return nil
}

// addJoiningLearner makes a new learner the only joining one.
func addJoiningLearner(descriptor *wire.RangeDescriptor, nodeID, replacedNodeID uint64) (err error) {
	learner := &wire.ReplicaDescriptor{ReplicaId: descriptor.NextReplicaId, NodeId: nodeID, Role: roleLearner, IsJoining: true}
	switch replaced := descriptor.FindReplica(replacedNodeID); {
	case isVoter(replaced):
		learner.Slot, learner.ReplacedReplicaId = replaced.Slot, replaced.ReplicaId
	case replacedNodeID != 0:
		err = fmt.Errorf("range %x has no voter on node %x", descriptor.RangeId, replacedNodeID)
	case descriptor.Code != nil:
		learner.Slot, err = findVacantSlot(descriptor, nodeID)
	}
	for _, member := range descriptor.Replicas {
		member.IsJoining, member.ReplacedReplicaId = false, 0
	}
	descriptor.Replicas = append(descriptor.Replicas, learner)
	descriptor.NextReplicaId++
	return err
}

// findVacantSlot prefers the slot that nodeID had before a recovery.
func findVacantSlot(descriptor *wire.RangeDescriptor, nodeID uint64) (uint32, error) {
	var slots []uint32
	for _, former := range descriptor.FormerReplicas {
		if former.NodeId == nodeID {
			slots = append(slots, former.Slot)
		}
	}
	for slot := range descriptor.Code.GetFragmentCount() {
		slots = append(slots, uint32(slot))
	}
	for _, slot := range slots {
		if !slices.ContainsFunc(descriptor.Replicas, func(member *wire.ReplicaDescriptor) bool { return isVoter(member) && member.Slot == slot }) {
			return slot, nil
		}
	}
	return 0, fmt.Errorf("range %x has a voter in every slot", descriptor.RangeId)
}

// promoteLearner refuses a change of which the writers of payloads have not been told.
func promoteLearner(descriptor *wire.RangeDescriptor, nodeID, replacedReplicaID uint64) error {
	if err := changeRole(descriptor, nodeID, roleLearner, roleIncoming); err != nil {
		return err
	}
	learner := descriptor.FindReplica(nodeID)
	if wire.GetSpace(descriptor.FirstGroup).HoldsPayloads() && (!learner.IsJoining || learner.ReplacedReplicaId != replacedReplicaID) {
		return fmt.Errorf("the learner {%v} of range %x is not joining in the place of replica %d", learner, descriptor.RangeId, replacedReplicaID)
	}
	learner.IsJoining, learner.ReplacedReplicaId = false, 0
	if len(buildConfState(descriptor).Voters) >= max(minVoterCount, descriptor.Code.GetFragmentCount()) {
		descriptor.FormerReplicas = nil
	}
	return nil
}

// inheritSlots lets a recovered range find the payloads of source, which may be nil.
func inheritSlots(recovered, source *wire.RangeDescriptor) {
	if source == nil || !wire.GetSpace(recovered.FirstGroup).HoldsPayloads() {
		return
	}
	survivor := source.FindReplica(recovered.Replicas[0].NodeId)
	recovered.Code, recovered.IsSealed, recovered.Replicas[0].Slot = source.Code, source.IsSealed, survivor.GetSlot()
	recovered.FormerReplicas = slices.DeleteFunc(slices.Concat(source.Replicas, source.FormerReplicas), func(member *wire.ReplicaDescriptor) bool { return member == survivor })
}
