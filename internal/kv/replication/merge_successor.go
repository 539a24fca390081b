package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// createSuccessor replaces left and its right neighbor in one batch, if left has applied their merge
// and the node has the final rows of both. The rows stay where they are. It requires the mutex of left.
func (m *Merger) createSuccessor(left *Replica) error {
	merge := left.GetDescriptor().GetMerge()
	if merge.GetSuccessor() == nil || left.LacksRows() {
		return nil
	}
	right := m.host.FindReplica(left.GetDescriptor().LastGroup + 1)
	if right == nil {
		return nil
	}
	right.mutex.Lock()
	defer right.mutex.Unlock()
	freeze := right.GetDescriptor().GetMerge()
	isFrozenForMerge := freeze != nil && freeze.Successor == nil && freeze.LeftGeneration == merge.LeftGeneration
	if !isFrozenForMerge || right.isShutDown || right.LacksRows() {
		return nil
	}
	successor := m.host.lockReplica(merge.Successor.RangeId, left.replicaID)
	if successor == nil {
		return nil // The successor has already removed this node.
	}
	defer successor.mutex.Unlock()

	wasLeader, merged := left.leader != nil, replicaList{left, right}
	merged.shutDown()
	var state []byte
	err := m.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) (err error) {
		if state, err = left.stateMachine.PrepareMerge(batch, right.stateMachine); err != nil {
			return err
		}
		return errors.Join(
			merged.writeTombstones(batch),
			writeRangeState(batch, merge.Successor, initialIndex, state),
			successor.log.Reset(batch, initialIndex, initialTerm))
	})
	if err != nil {
		return err
	}
	// The successor enters the index first, so its groups are never free for a snapshot.
	defer merged.unregister()
	successor.stateMutex.Lock()
	defer successor.stateMutex.Unlock()
	successor.needsSync = true
	return successor.initialize(merge.Successor, initialIndex, state, wasLeader)
}

// runWithMergedReplicas calls action with the mutex of each replica that a snapshot of descriptor replaces.
// It fails if the snapshot overlaps any other replica.
func (m *Merger) runWithMergedReplicas(descriptor *wire.RangeDescriptor, action func() error) error {
	merged := m.host.replicas.listOverlapping(descriptor)
	for _, r := range merged {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isShutDown || !descriptor.ProvesMergeOf(r.GetDescriptor()) {
			return fmt.Errorf("snapshot of range %x overlaps the replica of range %x", descriptor.RangeId, r.rangeID)
		}
	}
	if !slices.Equal(merged, m.host.replicas.listOverlapping(descriptor)) {
		return fmt.Errorf("a replica that the snapshot of range %x overlaps has just split", descriptor.RangeId)
	}
	return action()
}
