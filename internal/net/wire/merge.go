package wire

import "slices"

// IsFrozen reports whether the range takes part in a merge. It then answers no read and applies no command.
func (d *RangeDescriptor) IsFrozen() bool {
	return d.GetMerge() != nil
}

// ProvesMergeOf reports whether d, which must have been committed, shows that a merge has ended the range of former.
// A range keeps its first group for as long as it exists.
func (d *RangeDescriptor) ProvesMergeOf(former *RangeDescriptor) bool {
	return d.GetRangeId() != former.GetRangeId() && d.GetGeneration() > former.GetGeneration() &&
		d.GetRecoveryNumber() == former.GetRecoveryNumber() && d.ContainsGroup(former.GetFirstGroup())
}

// IsMergeableWith reports whether right follows d, and differs from it only in what moves of replicas can change.
func (d *RangeDescriptor) IsMergeableWith(right *RangeDescriptor) bool {
	isAdjacent := d.LastGroup < right.FirstGroup && d.LastGroup+1 == right.FirstGroup
	isSameKind := GetSpace(d.FirstGroup) == GetSpace(right.FirstGroup) && d.Code.HasShape(right.Code) && d.IsSealed == right.IsSealed
	// A client takes a higher recovery number for the loss of what it has staged.
	return isAdjacent && isSameKind && d.GetRecoveryNumber() == right.GetRecoveryNumber()
}

// IsSettled reports whether no merge, change of members or recovery of the range is in progress.
func (d *RangeDescriptor) IsSettled() bool {
	return !d.IsFrozen() && len(d.FormerReplicas) == 0 &&
		!slices.ContainsFunc(d.Replicas, func(member *ReplicaDescriptor) bool { return member.Role != ReplicaDescriptor_VOTER })
}

// HasCounterpart reports whether d has a member on the node of member, which belongs to another range, and with a code also in its slot.
func (d *RangeDescriptor) HasCounterpart(member *ReplicaDescriptor) bool {
	counterpart := d.FindReplica(member.NodeId)
	return counterpart != nil && (d.Code == nil || counterpart.Slot == member.Slot)
}

// IsAlignedWith reports whether each node stores the same part of the payloads of both ranges.
func (d *RangeDescriptor) IsAlignedWith(other *RangeDescriptor) bool {
	return len(d.Replicas) == len(other.Replicas) &&
		!slices.ContainsFunc(other.Replicas, func(member *ReplicaDescriptor) bool { return !d.HasCounterpart(member) })
}
