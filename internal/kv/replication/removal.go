package replication

import (
	"errors"
	"fmt"

	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// ObserveDescriptor removes the local replica of a range if descriptor, which
// must have been committed, excludes it. A replica normally learns of its removal
// from another member; this covers one whose known members have all left too, or have merged its range.
func (h *Host) ObserveDescriptor(descriptor *wire.RangeDescriptor) {
	if r, _ := h.replicas.find(descriptor.RangeId, 0); r != nil && provesRemoval(descriptor, r.replicaID) {
		r.mailbox.post(func(inbox *inbox) { inbox.isRemoved = true })
	}
	for _, r := range h.replicas.listOverlapping(descriptor) {
		if descriptor.ProvesMergeOf(r.GetDescriptor()) && descriptor.FindReplica(h.config.NodeID) == nil {
			r.mailbox.post(func(inbox *inbox) { inbox.isRemoved = true })
		}
	}
}

// RequestDiskConfirmation reports whether the node nodeID has confirmed this disk. Otherwise it exchanges heartbeats with
// that node for a moment, even if they share no range. The host then stops with ErrStaleDisk if the disk lacks a write that the node has seen.
func (h *Host) RequestDiskConfirmation(nodeID uint64) bool {
	if nodeID == h.config.NodeID {
		return true
	}
	p := h.getPeer(nodeID)
	if p.hasConfirmedDisk.Load() {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestExpiry = h.readClock() + liveness.Duration
	return false
}

// announceRemoval tells the member replicaID that descriptor excludes it, and stops its snapshot.
func (r *Replica) announceRemoval(replicaID uint64, descriptor *wire.RangeDescriptor) {
	message := r.newMessage(wire.RaftMessage_REMOVAL, replicaID)
	message.Range = descriptor
	r.host.sendMessage(message)
	if r.leader != nil {
		if cancel := r.leader.getMember(replicaID).cancelSnapshot; cancel != nil {
			cancel()
		}
		delete(r.leader.members, replicaID)
	}
}

// destroy replaces the replica, in one batch, by a tombstone that refuses its ID and
// all lower ones. No higher ID may be refused: the descriptor that proves the
// removal may already list this node again.
func (r *Replica) destroy() error {
	return r.replaceWithTombstone(engine.NoSync, func(batch *engine.Batch) error { return r.host.deleteRows(batch, r.GetDescriptor()) })
}

// replaceWithTombstone is destroy with disposeRows in charge of the replica's rows.
func (r *Replica) replaceWithTombstone(durability engine.Durability, disposeRows func(*engine.Batch) error) error {
	replicas := replicaList{r}
	replicas.shutDown()
	err := r.host.config.Engine.WriteBatch(durability, func(batch *engine.Batch) error {
		return errors.Join(disposeRows(batch), replicas.writeTombstones(batch))
	})
	if err != nil {
		return fmt.Errorf("remove replica %d: %w", r.replicaID, err)
	}
	replicas.unregister()
	return nil
}

// replicaList holds replicas that one batch removes. Its methods are the steps of that removal, and require the mutex of each.
type replicaList []*Replica

func (l replicaList) shutDown() {
	for _, r := range l {
		r.shutDown()
	}
}

func (l replicaList) deleteRows(batch *engine.Batch) (err error) {
	for _, r := range l {
		err = errors.Join(err, r.host.deleteRows(batch, r.GetDescriptor()))
	}
	return err
}

func (l replicaList) writeTombstones(batch *engine.Batch) (err error) {
	for _, r := range l {
		tombstone := &wire.RaftTombstone{NextReplicaId: r.replicaID + 1, WriteCounter: r.host.logWriter.counterValue.Load()}
		err = errors.Join(
			err,
			r.log.Destroy(batch),
			batch.Delete(encodeRecordKey(recordApplied, r.rangeID)),
			batch.Delete(encodeRecordKey(recordDescriptor, r.rangeID)),
			batch.Delete(encodeRecordKey(recordHardState, r.rangeID)),
			writeLacksRows(batch, r.rangeID, false),
			raftlog.WriteMessage(batch, encodeRecordKey(recordTombstone, r.rangeID), tombstone))
	}
	return err
}

func (l replicaList) unregister() {
	for _, r := range l {
		r.host.updatePeers(r, r.GetDescriptor(), nil)
		r.host.replicas.remove(r, r.replicaID+1)
		r.host.logger.Debug("removed replica", "range_id", r.rangeID, "replica_id", r.replicaID)
	}
}

// deleteRows deletes the rows of descriptor, which may be nil.
func (h *Host) deleteRows(batch *engine.Batch, descriptor *wire.RangeDescriptor) error {
	if descriptor == nil {
		return nil
	}
	err := h.config.RowObserver.ObserveDeletion(batch, descriptor)
	for _, table := range engine.GroupTables {
		start, end := engine.GetGroupSpan(table, descriptor.FirstGroup, descriptor.LastGroup)
		err = errors.Join(err, batch.DeleteRange(start, end))
	}
	return err
}
