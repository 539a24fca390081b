package wire

// ContainsGroup reports whether group is within the bounds of the range.
func (d *RangeDescriptor) ContainsGroup(group uint64) bool {
	return d.FirstGroup <= group && group <= d.LastGroup
}

// OverlapsRange reports whether the two ranges have a group in common.
func (d *RangeDescriptor) OverlapsRange(other *RangeDescriptor) bool {
	return d.FirstGroup <= other.LastGroup && other.FirstGroup <= d.LastGroup
}

// FindReplica returns the member on the node nodeID, or nil.
func (d *RangeDescriptor) FindReplica(nodeID uint64) *ReplicaDescriptor {
	for _, replica := range d.Replicas {
		if replica.NodeId == nodeID {
			return replica
		}
	}
	return nil
}

// The spaces of groups. Each ends where the next begins.
const (
	// FirstSystemGroup begins the cluster's own records and the client sessions.
	FirstSystemGroup uint64 = 0
	// FirstMetadataGroup begins the groups whose values are stored in the engine.
	FirstMetadataGroup uint64 = 1 << 62
	// FirstDataGroup begins the groups whose values are payloads.
	FirstDataGroup uint64 = 1 << 63
)

// LocalityBits is the number of low bits in which related groups differ. A range
// splits between such groups only when its size leaves no other choice.
const LocalityBits = 46
