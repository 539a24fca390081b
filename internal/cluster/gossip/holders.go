package gossip

import (
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// The used space is the sum over the holders, divided by the redundancy. The last record of a node that has left
// follows neither repairs nor deletions, so the remaining voters of its ranges report its part instead.

// isHolder reports whether the record of the node describes its replicas.
func (m Node) isHolder() bool { return m.Record.GetCapacityBytes() > 0 && !m.HasLeft() }

// listHolders returns the records from which package capacity derives the bytes of all files.
func (d *Cache) listHolders() (holders []*wire.NodeRecord) {
	soleHolderIDs := d.soleHolderIDs.Load()
	for _, node := range d.ListNodes() {
		if node.isHolder() || soleHolderIDs != nil && (*soleHolderIDs)[node.Record.NodeId] && node.Record.CapacityBytes > 0 {
			holders = append(holders, node.Record)
		}
	}
	return holders
}

// findSoleHolders returns the members of the ranges without a live one. No other node can report their part, so they stay holders.
func (d *Cache) findSoleHolders() map[uint64]bool {
	isAbsent, soleHolderIDs := map[uint64]bool{}, map[uint64]bool{}
	for _, node := range d.listUnorderedNodes() {
		if node.Liveness != Live {
			isAbsent[node.Record.NodeId] = true
		}
	}
	if len(isAbsent) < capacity.ReplicaCount {
		return soleHolderIDs
	}
	for _, route := range d.ListRoutes() {
		if !slices.ContainsFunc(route.Range.Replicas, func(replica *wire.ReplicaDescriptor) bool { return !isAbsent[replica.NodeId] }) {
			for _, replica := range route.Range.Replicas {
				soleHolderIDs[replica.NodeId] = true
			}
		}
	}
	return soleHolderIDs
}

// replicaBytes has the fields of a wire.NodeRecord that follow from the node's replicas.
type replicaBytes struct {
	codedBytes, lostCodedBytes, lostReplicatedBytes uint64
}

// measureReplicas takes the bytes that this node uses on its disk.
func (d *Cache) measureReplicas(usedBytes uint64) replicaBytes {
	if d.config.ReplicaSizes == nil {
		return replicaBytes{}
	}
	isHolder := map[uint64]bool{}
	for _, record := range d.listHolders() {
		isHolder[record.NodeId] = true
	}
	var codedBytes, lostCodedBytes, replicatedBytes, lostReplicatedBytes float64
	for descriptor, sizeBytes := range d.config.ReplicaSizes {
		var holderCount float64
		for _, replica := range descriptor.Replicas {
			if replica.Role != wire.ReplicaDescriptor_LEARNER && isHolder[replica.NodeId] {
				holderCount++
			}
		}
		var lostBytes float64
		if holderCount > 0 && descriptor.FindReplica(d.nodeID).GetRole() != wire.ReplicaDescriptor_LEARNER {
			lostBytes = float64(sizeBytes) * max(0, float64(capacity.GetMemberCount(descriptor.Code))-holderCount) / holderCount
		}
		if descriptor.Code != nil {
			codedBytes, lostCodedBytes = codedBytes+float64(sizeBytes), lostCodedBytes+lostBytes
		} else {
			replicatedBytes, lostReplicatedBytes = replicatedBytes+float64(sizeBytes), lostReplicatedBytes+lostBytes
		}
	}
	// The size of a range is before compression, and omits its log.
	lostReplicatedBytes *= max(0, float64(usedBytes)-codedBytes) / max(1, replicatedBytes)
	return replicaBytes{uint64(codedBytes), uint64(lostCodedBytes), uint64(lostReplicatedBytes)}
}
