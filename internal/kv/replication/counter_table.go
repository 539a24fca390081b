package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/kv/replication/raftlog"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// CounterTable gives access to the write counters of a Host and of its peers. No method blocks.
type CounterTable struct{ host *Host }

// GetCounters returns the write counters.
func (h *Host) GetCounters() CounterTable { return CounterTable{h} }

// GetOwnCounter returns the latest durable counter of this disk.
func (t CounterTable) GetOwnCounter() *wire.WriteCounter {
	return t.host.logWriter.durableCounter.Load()
}

// CheckOwnCounter returns ErrStaleDisk if this disk never had counter, which the node senderID holds.
func (t CounterTable) CheckOwnCounter(senderID uint64, counter *wire.WriteCounter) error {
	if incarnations := t.host.incarnations; !incarnations.contains(counter) {
		return fmt.Errorf("%w: node %016x has seen write counter %d of incarnation %x, and the disk has %d",
			ErrStaleDisk, senderID, counter.Value, counter.Incarnation, incarnations.previous[counter.Incarnation].GetValue())
	}
	return nil
}

// GetPeerCounter returns the highest known counter of the node nodeID, or nil.
func (t CounterTable) GetPeerCounter(nodeID uint64) *wire.WriteCounter {
	return t.host.getPeer(nodeID).getCounter()
}

// ObservePeerCounter keeps counter if it is the highest of the node nodeID.
func (t CounterTable) ObservePeerCounter(nodeID uint64, counter *wire.WriteCounter) {
	t.host.getPeer(nodeID).observeCounter(counter)
}

// ListCounters returns the highest known counter of each node, this one included, by node ID.
func (t CounterTable) ListCounters() map[uint64]*wire.WriteCounter {
	counters := map[uint64]*wire.WriteCounter{t.host.config.NodeID: t.GetOwnCounter()}
	for _, p := range t.host.listPeers() {
		if counter := p.getCounter(); counter != nil {
			counters[p.nodeID] = counter
		}
	}
	return counters
}

// InheritCounters stores the result of another node's ListCounters in the engine of a joining node. No Host may use db.
func InheritCounters(db *engine.Engine, counters map[uint64]*wire.WriteCounter) error {
	return db.WriteBatch(engine.Sync, func(batch *engine.Batch) error {
		for _, nodeID := range slices.Sorted(maps.Keys(counters)) {
			if err := raftlog.WriteMessage(batch, encodeCounterKey(peerKeyPrefix, nodeID), counters[nodeID]); err != nil {
				return err
			}
		}
		return nil
	})
}

// ForgetPeerCounters deletes the stored counters of the peers, which then cannot reveal their old disks. No Host may use db.
func ForgetPeerCounters(db *engine.Engine) error {
	counters, err := readCounters(db, peerKeyPrefix)
	if err != nil {
		return err
	}
	return db.WriteBatch(engine.Sync, func(batch *engine.Batch) (err error) {
		for nodeID := range counters {
			err = errors.Join(err, batch.Delete(encodeCounterKey(peerKeyPrefix, nodeID)))
		}
		return err
	})
}

// ReadDescriptors returns the descriptors of the initialized replicas in db, in order of range ID. No Host may use db.
func ReadDescriptors(db *engine.Engine) (descriptors []*wire.RangeDescriptor, err error) {
	records, err := readReplicaRecords(db)
	for _, rangeID := range slices.Sorted(maps.Keys(records)) {
		if descriptor := records[rangeID].descriptor; descriptor != nil {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors, err
}
