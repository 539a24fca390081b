package wire

import (
	"fmt"

	"github.com/nereidfs/nereid/internal/base/quorum"
)

const (
	// MaxFragmentCount limits the data and parity fragments of a code together.
	MaxFragmentCount = 16
	// FragmentAlignment divides the length of every fragment. It is part of the stored format.
	FragmentAlignment = 4096
)

// GetFragmentCount returns the number of data and parity fragments, or 0 for a nil code.
func (c *ErasureCode) GetFragmentCount() int {
	return int(c.GetDataFragmentCount()) + int(c.GetParityFragmentCount())
}

// HasShape reports whether the two codes are equal. Either may be nil.
func (c *ErasureCode) HasShape(other *ErasureCode) bool {
	return c.GetDataFragmentCount() == other.GetDataFragmentCount() && c.GetParityFragmentCount() == other.GetParityFragmentCount()
}

// Validate requires that every majority of the fragments restores a payload.
func (c *ErasureCode) Validate() error {
	if dataCount, count := int(c.GetDataFragmentCount()), c.GetFragmentCount(); dataCount < 2 || dataCount == count || dataCount > quorum.GetMajorityCount(count) || count > MaxFragmentCount {
		return fmt.Errorf("erasure code %d+%d is invalid: it needs at least 2 data fragments and 1 parity fragment, at most 2 more data than parity fragments, and at most %d in all",
			dataCount, count-dataCount, MaxFragmentCount)
	}
	return nil
}

// GetRequiredCount returns the number of distinct fragments that restore the payload, which is 1 without a code.
func (r *PayloadReference) GetRequiredCount() int {
	return max(int(r.GetCode().GetDataFragmentCount()), 1)
}

// GetStoredLength returns the length of what one member stores: the payload, or a fragment.
// Data fragment i holds the bytes from i times that length on, padded with zeros.
func (r *PayloadReference) GetStoredLength() int {
	if r.GetCode() == nil {
		return int(r.GetLength())
	}
	rowLength := r.GetRequiredCount() * FragmentAlignment
	return (int(r.Length) + rowLength - 1) / rowLength * FragmentAlignment
}

// GetFragment returns the fragment at index as a payload of its own, without a code. r must be valid and have a code.
func (r *PayloadReference) GetFragment(index int) *PayloadReference {
	length := r.GetStoredLength()
	blockCount := countBlocks(length)
	return &PayloadReference{IdHigh: r.IdHigh, IdLow: r.IdLow + uint64(index), Length: uint32(length), BlockChecksums: r.BlockChecksums[index*blockCount:][:blockCount:blockCount]}
}

// GetFragmentIndex returns the index of the fragment at the member in slot, or 0 without a code.
func (r *PayloadReference) GetFragmentIndex(slot uint32) int {
	count := uint32(max(r.Code.GetFragmentCount(), 1))
	return int((slot%count + count - r.FirstSlot%count) % count)
}

// GetStoredPart returns what the member in slot stores: the payload itself, or a fragment.
func (r *PayloadReference) GetStoredPart(slot uint32) *PayloadReference {
	if r.Code == nil {
		return r
	}
	return r.GetFragment(r.GetFragmentIndex(slot))
}

// AcceptsPayload reports whether a new key of group may hold reference.
func (d *RangeDescriptor) AcceptsPayload(group uint64, reference *PayloadReference) bool {
	return !d.IsSealed && d.Code.HasShape(reference.Code) && (reference.Code != nil) == (GetSpace(group) == SpaceCoded)
}

// IsRecipient reports whether a writer sends its payloads to the member.
func (m *ReplicaDescriptor) IsRecipient() bool {
	return m.Role != ReplicaDescriptor_LEARNER || m.IsJoining
}

// HasWriteQuorum reports whether the members for which isIncluded holds give every majority enough to
// restore a payload: the set of the voters, and the set of the voters after the move in progress.
func (d *RangeDescriptor) HasWriteQuorum(isIncluded func(*ReplicaDescriptor) bool) bool {
	var replacedID uint64
	for _, member := range d.Replicas {
		if member.IsJoining {
			replacedID = member.ReplacedReplicaId
		}
	}
	hasQuorum := func(isVoter func(*ReplicaDescriptor) bool) bool {
		var voterCount, includedCount int
		for _, member := range d.Replicas {
			if !isVoter(member) {
				continue
			}
			if voterCount++; isIncluded(member) {
				includedCount++
			}
		}
		return includedCount >= max(quorum.GetMajorityCount(voterCount), d.Code.GetFragmentCount())
	}
	return hasQuorum(func(m *ReplicaDescriptor) bool {
		return m.Role == ReplicaDescriptor_VOTER || m.Role == ReplicaDescriptor_OUTGOING_VOTER
	}) && hasQuorum(func(m *ReplicaDescriptor) bool {
		return m.IsRecipient() && m.Role != ReplicaDescriptor_OUTGOING_VOTER && m.ReplicaId != replacedID
	})
}
