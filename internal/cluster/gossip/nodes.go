package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// suspicionTimeout is how long a node has to refute a suspicion. One peer
// with a broken link therefore cannot make a node unreachable for the others.
const suspicionTimeout = 1500 * time.Millisecond

// Liveness is the local opinion about a node.
type Liveness uint32

const (
	// Live is a node that answers.
	Live Liveness = iota
	// Unreachable is a node that does not answer, and is expected to return.
	Unreachable
	// Lost is a node that was unreachable for Config.LossTimeout, or whose address
	// another node has taken. It becomes Live again if it returns.
	Lost
)

// String returns "live", "unreachable" or "lost".
func (l Liveness) String() string {
	switch l {
	case Live:
		return "live"
	case Unreachable:
		return "unreachable"
	default:
		return "lost"
	}
}

// Node is a node with its liveness. Record is immutable.
type Node struct {
	Record   *wire.NodeRecord
	Liveness Liveness
}

// ApplyResponder returns the liveness of m, given that the node responderID has just answered at its address, or none if responderID is 0.
// Gossip learns of a replaced disk a moment after its new node answers, so whoever acts on a liveness applies such an answer first.
func (m Node) ApplyResponder(responderID uint64) Liveness {
	if responderID != 0 && responderID != m.Record.NodeId {
		return Lost
	}
	return m.Liveness
}

// nodeEntry is the cached state of one node.
type nodeEntry struct {
	record *wire.NodeRecord
	// changeTime is when record arrived.
	changeTime time.Time
	// isSuspicionNew says that record follows an earlier gossiped one. The first may carry a suspicion of any age, which gets no suspicionTimeout.
	isSuspicionNew bool
}

func isAnswering(record *wire.NodeRecord) bool {
	return record.Version > 0 && !record.IsSuspected
}

// ListNodes returns every known node, this one included, in order of node ID.
func (d *Cache) ListNodes() []Node {
	nodes := d.listUnorderedNodes()
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Record.NodeId, b.Record.NodeId) })
	return nodes
}

func (d *Cache) listUnorderedNodes() []Node {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	nodes := make([]Node, 0, len(d.nodes))
	for _, entry := range d.nodes {
		nodes = append(nodes, Node{Record: entry.record, Liveness: d.getLivenessLocked(entry)})
	}
	return nodes
}

// FindNode returns the node nodeID, if it is known.
func (d *Cache) FindNode(nodeID uint64) (Node, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry, isKnown := d.nodes[nodeID]
	if !isKnown {
		return Node{}, false
	}
	return Node{Record: entry.record, Liveness: d.getLivenessLocked(entry)}, true
}

// HasLiveMajority reports whether enough voters of a range are live to elect a leader.
func (d *Cache) HasLiveMajority(descriptor *wire.RangeDescriptor) bool {
	return descriptor.HasMajority(func(replica *wire.ReplicaDescriptor) bool {
		node, isKnown := d.FindNode(replica.NodeId)
		return isKnown && node.Liveness == Live
	})

}

// ResolveAddress returns the last known address of the node nodeID.
func (d *Cache) ResolveAddress(nodeID uint64) (string, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entry, isKnown := d.nodes[nodeID]
	return entry.record.GetAddress(), isKnown
}

func (d *Cache) getLivenessLocked(entry nodeEntry) Liveness {
	if isAnswering(entry.record) {
		return Live
	}
	switch age := time.Since(entry.changeTime); {
	case d.isReplacedLocked(entry.record):
		return Lost
	case entry.isSuspicionNew && age < suspicionTimeout:
		return Live
	case age < d.config.LossTimeout, entry.record.Mode.GetValue() == wire.NodeMode_DRAINED && age < DrainedLossTimeout:
		return Unreachable
	default:
		return Lost
	}
}

// isReplacedLocked reports whether another node has taken the address of record, which must be one that does not answer.
func (d *Cache) isReplacedLocked(record *wire.NodeRecord) bool {
	return record.IsReplaced || d.answeringCounts[record.Address] > 0
}

// mergeRecordLocked keeps record if it is newer than the cached one.
func (d *Cache) mergeRecordLocked(record *wire.NodeRecord, sourceSessionID uint64) {
	if record.GetNodeId() == 0 {
		return
	}
	d.mergeModeLocked(record.NodeId, record.Mode)
	cached := d.nodes[record.NodeId].record
	if compareModes(record.Mode, cached.GetMode()) < 0 {
		record, sourceSessionID = replaceMode(record, cached.Mode), 0
	}
	if record.NodeId != d.nodeID && record.Address == d.config.Self.Address && !record.IsReplaced {
		// That node cannot be listening at the address of this one.
		record, sourceSessionID = markSuspected(record), 0
		record.IsReplaced = true
	}
	isNewer := cached == nil || record.Version > cached.Version
	isSameVersion := !isNewer && record.Version == cached.Version
	addsSuspicion := isSameVersion && record.IsSuspected && !cached.IsSuspected
	// Records from disks all have version 0, and may have former addresses.
	addsReplacement := isSameVersion && record.IsReplaced && !cached.IsReplaced && record.Address == cached.Address
	switch {
	case !isNewer && !addsSuspicion && !addsReplacement:
	case record.NodeId == d.nodeID:
		refutation := cached.CloneVT()
		refutation.Version = record.Version + 1
		d.storeRecordLocked(refutation, 0)
	case isSameVersion:
		suspected := markSuspected(cached)
		suspected.IsReplaced = cached.IsReplaced || addsReplacement
		d.storeRecordLocked(suspected, sourceSessionID)
	default:
		d.storeRecordLocked(record, sourceSessionID)
	}
	d.inheritDecommissionLocked(record.NodeId)
}

func markSuspected(record *wire.NodeRecord) *wire.NodeRecord {
	suspected := record.CloneVT()
	suspected.IsSuspected = true
	return suspected
}

func (d *Cache) storeRecordLocked(record *wire.NodeRecord, sourceSessionID uint64) {
	previous := d.nodes[record.NodeId].record
	if previous != nil && isAnswering(previous) {
		if d.answeringCounts[previous.Address]--; d.answeringCounts[previous.Address] == 0 {
			delete(d.answeringCounts, previous.Address)
		}
	}
	if isAnswering(record) {
		d.answeringCounts[record.Address]++
	}
	d.nodes[record.NodeId] = nodeEntry{record: record, changeTime: time.Now(), isSuspicionNew: record.IsSuspected && previous.GetVersion() > 0}
	d.appendChangeLocked(change{node: record, sourceSessionID: sourceSessionID})

	if previous == nil || previous.Address != record.Address || previous.FailureDomain != record.FailureDomain ||
		previous.IsReplaced != record.IsReplaced {
		signal(d.addressSignal)
	}
	if previous == nil || previous.IsSuspected != record.IsSuspected {
		signal(d.topologySignal)
	}
}

// suspectNode marks record as suspected, unless the node has published a newer one.
func (d *Cache) suspectNode(record *wire.NodeRecord) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mergeRecordLocked(markSuspected(record), 0)
}

// ListPeers returns the ID, address, failure domain, mode and replacement of every known node. A
// cache that starts from them can reach the cluster.
func (d *Cache) ListPeers() []*wire.NodeRecord {
	var peers []*wire.NodeRecord
	for _, node := range d.ListNodes() {
		record := node.Record
		peers = append(peers, &wire.NodeRecord{
			NodeId: record.NodeId, Address: record.Address, FailureDomain: record.FailureDomain,
			Mode: record.Mode, IsReplaced: record.IsReplaced,
		})
	}
	return peers
}
