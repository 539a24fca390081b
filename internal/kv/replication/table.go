package replication

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const indexDegree = 32

type indexItem struct {
	firstGroup uint64
	replica    *Replica
}

// replicaTable finds the replicas of a node, and keeps their bounds disjoint.
type replicaTable struct {
	mutex     sync.RWMutex
	byRangeID map[uint64]*Replica
	// byGroup holds the initialized replicas. The first group of a range never
	// changes, and an item is deleted only after its rows.
	byGroup *btree.BTreeG[indexItem]
	// tombstones holds the lowest replica ID that may be created, for each range that had a replica here.
	tombstones map[uint64]uint64
	// reservations holds the bounds of each snapshot that is being received, by range ID.
	reservations map[uint64]*wire.RangeDescriptor
}

func newReplicaTable() *replicaTable {
	return &replicaTable{
		byRangeID:    map[uint64]*Replica{},
		byGroup:      btree.NewG(indexDegree, func(a, b indexItem) bool { return a.firstGroup < b.firstGroup }),
		tombstones:   map[uint64]uint64{},
		reservations: map[uint64]*wire.RangeDescriptor{},
	}
}

// find returns the replica of rangeID, whatever its ID, and whether replicaID has been removed.
func (t *replicaTable) find(rangeID, replicaID uint64) (replica *Replica, isRemoved bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	replica = t.byRangeID[rangeID]
	return replica, replicaID < t.tombstones[rangeID] || replica != nil && replicaID < replica.replicaID
}

// findOrCreate returns the replica of rangeID, whatever its ID. If there is none
// it creates an uninitialized one, or returns nil if replicaID has been removed.
func (t *replicaTable) findOrCreate(host *Host, rangeID, replicaID uint64) *Replica {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byRangeID[rangeID] == nil && replicaID >= t.tombstones[rangeID] {
		t.byRangeID[rangeID] = newReplica(host, rangeID, replicaID)
	}
	return t.byRangeID[rangeID]
}

func (t *replicaTable) addToIndex(replica *Replica) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byGroup.ReplaceOrInsert(indexItem{replica.GetDescriptor().FirstGroup, replica})
}

func (t *replicaTable) remove(replica *Replica, nextReplicaID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tombstones[replica.rangeID] = nextReplicaID
	delete(t.byRangeID, replica.rangeID)
	// The successor of a merge may already have taken over the item.
	if item, _ := t.byGroup.Get(indexItem{firstGroup: replica.GetDescriptor().GetFirstGroup()}); item.replica == replica {
		t.byGroup.Delete(item)
	}
}

func (t *replicaTable) findByGroup(group uint64) *Replica {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var found *Replica
	t.byGroup.DescendLessOrEqual(indexItem{firstGroup: group}, func(item indexItem) bool {
		if item.replica.GetDescriptor().ContainsGroup(group) {
			found = item.replica
		}
		return false
	})
	return found
}

func (t *replicaTable) listInitialized() []*Replica {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	replicas := make([]*Replica, 0, t.byGroup.Len())
	t.byGroup.Ascend(func(item indexItem) bool {
		replicas = append(replicas, item.replica)
		return true
	})
	return replicas
}

func (t *replicaTable) listAll() []*Replica {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.byRangeID))
}

// listOverlapping returns the replicas of other ranges that share a group with descriptor, in group order.
func (t *replicaTable) listOverlapping(descriptor *wire.RangeDescriptor) replicaList {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.listOverlappingLocked(descriptor)
}

func (t *replicaTable) listOverlappingLocked(descriptor *wire.RangeDescriptor) (replicas replicaList) {
	t.byGroup.DescendLessOrEqual(indexItem{firstGroup: descriptor.LastGroup}, func(item indexItem) bool {
		if item.replica.rangeID != descriptor.RangeId && item.replica.GetDescriptor().OverlapsRange(descriptor) {
			replicas = append(replicas, item.replica)
		}
		return item.firstGroup > descriptor.FirstGroup
	})
	slices.Reverse(replicas)
	return replicas
}

// reserve claims the bounds of descriptor for a snapshot until release. It fails if they
// overlap another snapshot, or a replica of another range that may still exist. It asks
// such a replica to check that it is still a member.
func (t *replicaTable) reserve(descriptor *wire.RangeDescriptor) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, reserved := range t.reservations {
		if reserved.RangeId == descriptor.RangeId || reserved.OverlapsRange(descriptor) {
			return fmt.Errorf("snapshot of range %x overlaps a snapshot of range %x", descriptor.RangeId, reserved.RangeId)
		}
	}
	var err error
	for _, replica := range t.listOverlappingLocked(descriptor) {
		if !descriptor.ProvesMergeOf(replica.GetDescriptor()) {
			err = fmt.Errorf("snapshot of range %x overlaps the replica of range %x", descriptor.RangeId, replica.rangeID)
			replica.mailbox.post(func(inbox *inbox) { inbox.blocksSnapshot = true })
		}
	}
	if err == nil {
		t.reservations[descriptor.RangeId] = descriptor
	}
	return err
}

func (t *replicaTable) release(rangeID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.reservations, rangeID)
}
