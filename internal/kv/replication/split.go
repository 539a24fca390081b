package replication

import (
	"context"
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/base/randomid"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Split moves the groups from firstGroupOfRight on to a new range with the same
// members. On return both halves are on this node, and the right one is campaigning.
func (r *Replica) Split(ctx context.Context, firstGroupOfRight uint64) error {
	current, err := r.readDescriptor(ctx)
	if err != nil {
		return err
	}
	if firstGroupOfRight <= current.FirstGroup || firstGroupOfRight > current.LastGroup {
		return fmt.Errorf("split group %#x is outside (%#x, %#x] of range %x", firstGroupOfRight, current.FirstGroup, current.LastGroup, r.rangeID)
	}
	left, right := cloneForChange(current), cloneForChange(current)
	left.LastGroup = firstGroupOfRight - 1
	right.RangeId, right.FirstGroup = randomid.GenerateSecure(idBitCount), firstGroupOfRight
	entry, err := raftlog.NewEntry(&wire.RaftEntryHeader{Range: left, RightRange: right}, nil)
	if err != nil {
		return err
	}
	_, err = r.propose(&proposal{ctx: ctx, entry: entry, descriptor: left})
	return err
}

// applySplit commits both halves in one batch. The rows stay where they are.
func (a *applier) applySplit(index uint64, left, right *wire.RangeDescriptor) error {
	r := a.replica
	rightReplica := r.host.lockReplica(right.RangeId, r.replicaID)
	if rightReplica != nil {
		defer rightReplica.mutex.Unlock()
	}
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	state := r.stateMachine.EncodeSplitState()
	err := r.host.config.Engine.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		if err := writeRangeState(batch, left, index, state); err != nil {
			return err
		}
		if rightReplica == nil {
			// This node was removed from the right half before it applied the split.
			return r.host.deleteRows(batch, right)
		}
		if !r.LacksRows() {
			if err := r.stateMachine.PrepareSplit(batch, right); err != nil {
				return err
			}
		}
		return errors.Join(
			writeRangeState(batch, right, initialIndex, state),
			writeLacksRows(batch, right.RangeId, r.LacksRows()),
			rightReplica.log.Reset(batch, initialIndex, initialTerm))
	})
	if err != nil {
		return err
	}
	// The right half enters the index first, so its groups are never free for a snapshot.
	if rightReplica != nil {
		rightReplica.stateMutex.Lock()
		defer rightReplica.stateMutex.Unlock()
		rightReplica.needsSync = true
		rightReplica.lostRows.lacksRows.Store(r.LacksRows())
		if err := rightReplica.initialize(right, initialIndex, state, r.leader != nil); err != nil {
			return err
		}
		rightReplica.acceptHandover(initialTerm+1, r.buildHandover(false))
	}
	return r.loadState(left, index, state)
}

// lockReplica returns the replica replicaID of rangeID with its mutex held, and
// creates it if necessary. It returns nil if the node has or had another replica of the range.
func (h *Host) lockReplica(rangeID, replicaID uint64) *Replica {
	r := h.replicas.findOrCreate(h, rangeID, replicaID)
	if r == nil || r.replicaID != replicaID {
		return nil
	}
	r.mutex.Lock()
	if r.isShutDown {
		r.mutex.Unlock()
		return nil
	}
	return r
}
