package node

import (
	"errors"
	"io/fs"

	"github.com/nereidfs/nereid/internal/cluster/lifecycle"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Nodes that were rolled back together can commit writes that no other node has, and then retire their stores.
// Only the descriptors in such a store name those nodes, because the routes are then those of the other history.

// saveRetiredRanges records the descriptors of a store that is about to be retired as stale.
func (i *instance) saveRetiredRanges(m *member) error {
	saved := &wire.Inventory{NodeId: m.nodeID}
	for _, replica := range m.store.GetHost().ListReplicas() {
		saved.RetiredRanges = append(saved.RetiredRanges, replica.GetDescriptor())
	}
	return writeMessageFile(i.config, i.config.FS.PathJoin(getStoreDirectory(i.config), retiredRangesFileName), saved)
}

// readRetiredRanges returns nothing for a store that was retired as corrupt, or by an earlier release.
func readRetiredRanges(config Config, nodeID uint64) ([]*wire.RangeDescriptor, error) {
	saved := &wire.Inventory{}
	err := readMessageFile(config, config.FS.PathJoin(getStaleDirectory(config, nodeID), retiredRangesFileName), saved)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return saved.RetiredRanges, err
}

// listRetiredRanges returns wire.Inventory.RetiredRanges.
func (i *instance) listRetiredRanges(m *member) (descriptors []*wire.RangeDescriptor) {
	for _, nodeID := range m.listRetiredNodeIDs() {
		saved, _ := readRetiredRanges(i.config, nodeID) // A damaged file must not prevent a recovery.
		descriptors = append(descriptors, saved...)
	}
	return descriptors
}

// mayHaveDiverged reports whether the retired store of nodeID can hold committed writes that the cluster lacks.
// A majority of its range has stored such a write, so no node of that majority runs under its ID in this history.
func (i *instance) mayHaveDiverged(m *member, nodeID uint64) bool {
	if m.isDeclaredLost(nodeID) {
		return false
	}
	descriptors, err := readRetiredRanges(i.config, nodeID)
	return err != nil || lifecycle.HasAnyMajority(descriptors, func(voterID uint64) bool {
		return voterID == nodeID || !m.isNodeLive(voterID) || m.history.GetEpoch(voterID).GetIsRolledBack()
	})
}
