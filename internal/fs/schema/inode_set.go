package schema

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// InodeInterval is the inodes [FirstInode, LastInode].
type InodeInterval struct{ FirstInode, LastInode uint64 }

// InodeSet is a list of disjoint intervals, in order.
type InodeSet []InodeInterval

// NewInodeSet returns a superset of intervals with at most maxCount elements. It closes the narrowest gaps.
func NewInodeSet(intervals []InodeInterval, maxCount int) (set InodeSet) {
	var disjoint InodeSet
	var gaps []uint64
	for _, interval := range slices.SortedFunc(slices.Values(intervals), func(a, b InodeInterval) int { return cmp.Compare(a.FirstInode, b.FirstInode) }) {
		switch last := len(disjoint) - 1; {
		case interval.FirstInode > interval.LastInode:
		case last < 0:
			disjoint = InodeSet{interval}
		case interval.FirstInode <= disjoint[last].LastInode:
			disjoint[last].LastInode = max(disjoint[last].LastInode, interval.LastInode)
		default:
			disjoint, gaps = append(disjoint, interval), append(gaps, interval.FirstInode-disjoint[last].LastInode)
		}
	}
	var maxClosedGap uint64
	if slices.Sort(gaps); len(gaps) >= maxCount {
		maxClosedGap = gaps[len(gaps)-maxCount]
	}
	for _, interval := range disjoint {
		if last := len(set) - 1; last >= 0 && interval.FirstInode-set[last].LastInode <= maxClosedGap {
			set[last].LastInode = interval.LastInode
		} else {
			set = append(set, interval)
		}
	}
	return set
}

// ContainsInode reports whether an interval of s has inode.
func (s InodeSet) ContainsInode(inode uint64) bool {
	index, _ := slices.BinarySearchFunc(s, inode, func(interval InodeInterval, inode uint64) int { return cmp.Compare(interval.LastInode, inode) })
	return index < len(s) && s[index].FirstInode <= inode
}

// EncodeInodeSet returns the data of PartialEpochKey.
func EncodeInodeSet(set InodeSet) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, set) // The type has a fixed size.
	return encoded
}

// DecodeInodeSet is the inverse of EncodeInodeSet.
func DecodeInodeSet(encoded []byte) InodeSet {
	set := make(InodeSet, len(encoded)/binary.Size(InodeInterval{}))
	_, _ = binary.Decode(encoded, binary.BigEndian, set) // set is no longer than encoded.
	return set
}
