package gossip

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// DrainedLossTimeout is the least time for which a drained node is Unreachable before it is Lost. It allows for a reboot.
const DrainedLossTimeout = 30 * time.Minute

// GetMode returns what an administrator has decided for the node.
func (m Node) GetMode() wire.NodeMode_Value { return m.Record.GetMode().GetValue() }

// GetSelf returns this node.
func (d *Cache) GetSelf() Node {
	self, _ := d.FindNode(d.nodeID)
	return self
}

// GetOwnMode returns the mode of this node.
func (d *Cache) GetOwnMode() wire.NodeMode_Value { return d.GetSelf().GetMode() }

// ComputeModeVersion returns the version of a mode that replaces one with previousVersion.
func ComputeModeVersion(previousVersion uint64) uint64 {
	// The wall clock usually orders the changes that were made on two sides of a partition.
	return max(previousVersion+1, uint64(time.Now().UnixMicro()))
}

// MergeMode publishes mode if the node nodeID is known and has no newer one. It returns the resulting value.
func (d *Cache) MergeMode(nodeID uint64, mode *wire.NodeMode) wire.NodeMode_Value {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mergeModeLocked(nodeID, mode)
	return d.nodes[nodeID].record.GetMode().GetValue()
}

// mergeModeLocked keeps mode if it is newer than the cached one. It leaves the time of a suspicion unchanged.
func (d *Cache) mergeModeLocked(nodeID uint64, mode *wire.NodeMode) {
	entry, isKnown := d.nodes[nodeID]
	if !isKnown || compareModes(mode, entry.record.Mode) <= 0 {
		return
	}
	entry.record = replaceMode(entry.record, mode)
	d.nodes[nodeID] = entry
	d.appendChangeLocked(change{node: entry.record})
	signal(d.addressSignal)
	if nodeID == d.nodeID && IsDeclaredLost(entry.record) {
		signal(d.lossSignal)
	}
	d.inheritDecommissionLocked(nodeID)
}

// inheritDecommissionLocked continues the decommission of a node that has given up its store and
// rejoined under this ID. A decommission after the first start of this ID means only the former one.
// A cancellation is inherited too, because a retired store may remember a decommission that has ended.
func (d *Cache) inheritDecommissionLocked(nodeID uint64) {
	if !slices.Contains(d.config.FormerNodeIDs, nodeID) {
		return
	}
	switch mode := d.nodes[nodeID].record.GetMode(); {
	case mode.GetValue() == wire.NodeMode_DECOMMISSIONED:
		if d.config.IsFirstStart && mode.Version < d.startVersion {
			d.mergeModeLocked(d.nodeID, mode)
		}
	case d.nodes[d.nodeID].record.GetMode().GetValue() == wire.NodeMode_DECOMMISSIONED:
		d.mergeModeLocked(d.nodeID, &wire.NodeMode{Value: wire.NodeMode_SERVING, Version: mode.GetVersion()})
	}
}

// DeclareLost durably decommissions the known ones of nodeIDs with the highest version, which no later change supersedes.
func (d *Cache) DeclareLost(nodeIDs []uint64) error {
	d.mutex.Lock()
	for _, nodeID := range nodeIDs {
		d.mergeModeLocked(nodeID, &wire.NodeMode{Value: wire.NodeMode_DECOMMISSIONED, Version: math.MaxUint64})
	}
	d.mutex.Unlock()
	return d.savePeers()
}

// IsDeclaredLost reports whether the node's ranges may have been recovered without it.
func IsDeclaredLost(record *wire.NodeRecord) bool {
	return record.GetMode().GetVersion() == math.MaxUint64
}

// WatchOwnLoss returns a channel that receives a value when this node learns that it is declared lost.
func (d *Cache) WatchOwnLoss() <-chan struct{} { return d.lossSignal }

func compareModes(a, b *wire.NodeMode) int {
	return cmp.Or(cmp.Compare(a.GetVersion(), b.GetVersion()), cmp.Compare(a.GetValue(), b.GetValue()))
}

func replaceMode(record *wire.NodeRecord, mode *wire.NodeMode) *wire.NodeRecord {
	record = record.CloneVT()
	record.Mode = mode
	return record
}

// HasLeft reports whether the node is not expected to return.
func (m Node) HasLeft() bool {
	return m.Liveness == Lost || m.Liveness == Unreachable && m.GetMode() == wire.NodeMode_DECOMMISSIONED
}

// IsRetained reports whether the node counts toward the size of the cluster: it is neither decommissioned nor the former ID of a replaced disk.
func (m Node) IsRetained() bool {
	return m.GetMode() != wire.NodeMode_DECOMMISSIONED && !m.Record.IsReplaced
}
