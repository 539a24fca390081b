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
