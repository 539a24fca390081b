package wire

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
)

// GetID returns the ID of the delegation, whose outcome its group stores.
func (d *Delegation) GetID() *RequestID { return d.GetLog().GetDelegationId() }

// GetGroup returns the group of the delegated header.
func (d *Delegation) GetGroup() uint64 { return d.GetLog().GetAnchorGroup() }

// GetBufferLimit returns the bytes of uncommitted records for which the replicas withhold space. Disk versions below 4 store no limit.
func (d *Delegation) GetBufferLimit() int64 { return cmp.Or(d.BufferBytes, MaxHolderBytes) }

// HasID is false for a nil delegation.
func (d *Delegation) HasID(id *RequestID) bool { return d != nil && d.GetID().GetKey() == id.GetKey() }

// ConflictsWith reports whether operation, which is in the delegation's group, depends
// on what records change, or changes what the delegation covers.
func (d *Delegation) ConflictsWith(operation *Operation) bool {
	if !bytes.Equal(operation.Key, d.HeaderKey) {
		return operation.IsMutation() && slices.ContainsFunc(d.Requirements, func(requirement *Operation) bool {
			return bytes.Equal(requirement.Key, operation.Key)
		})
	}
	// A replacement keeps the bytes, and a later checkpoint overwrites it like any older extent.
	isChange := operation.Mutation != nil && operation.GetWriteExtent().GetMode() != WriteExtent_REPLACE
	return isChange || operation.ReturnsValue || slices.ContainsFunc(slices.Concat(operation.Conditions, operation.Guards), d.affectsCondition)
}

func (d *Delegation) affectsCondition(condition *Condition) bool {
	switch condition.Kind {
	case Condition_EXISTS, Condition_IS_ABSENT, Condition_IS_MARKED:
		return false
	case Condition_FIELD_EQUALS, Condition_FIELD_AT_LEAST, Condition_FIELD_AT_MOST:
		index := condition.FieldIndex
		return index == ExtentFieldLength || index == ExtentFieldCoveredBytes || slices.Contains(d.TimestampFieldIndexes, index)
	default:
		return true
	}
}

// OverlayHeader returns the header as it is after record. It does not modify header.
func (d *Delegation) OverlayHeader(header *Value, record *LogRecord, timestampOffset int64) *Value {
	overlaid := &Value{Timestamp: record.Timestamp, Data: header.GetData(), Fields: slices.Clone(header.GetFields())}
	setField := func(index uint32, field int64) {
		overlaid.Fields = append(overlaid.Fields, make([]int64, max(int(index)+1-len(overlaid.Fields), 0))...)
		overlaid.Fields[index] = field
	}
	setField(ExtentFieldLength, record.MapLength)
	setField(ExtentFieldCoveredBytes, record.CoveredBytes)
	for _, index := range d.TimestampFieldIndexes {
		setField(index, record.Timestamp-timestampOffset)
	}
	return overlaid
}

// OverlayExtents writes the parts of records within [offset, endOffset) over the sorted, disjoint
// extents, in order. It modifies no argument, and its inline extents share the data of records.
func OverlayExtents(extents []*Extent, records []*LogRecord, offset, endOffset int64) []*Extent {
	extents = slices.Clone(extents)
	for _, record := range records {
		start, end := max(offset, record.Offset), min(endOffset, record.Offset+int64(len(record.Data)))
		if start >= end {
			continue
		}
		firstIndex := sort.Search(len(extents), func(index int) bool { return extents[index].GetEndOffset() > start })
		endIndex := sort.Search(len(extents), func(index int) bool { return extents[index].Offset >= end })
		var parts []*Extent
		if firstIndex < endIndex && extents[firstIndex].Offset < start {
			parts = append(parts, extents[firstIndex].Slice(0, start))
		}
		parts = append(parts, &Extent{Offset: start, Length: end - start, Data: record.Data[start-record.Offset : end-record.Offset]})
		if firstIndex < endIndex && extents[endIndex-1].GetEndOffset() > end {
			parts = append(parts, extents[endIndex-1].Slice(end, math.MaxInt64))
		}
		extents = slices.Replace(extents, firstIndex, endIndex, parts...)
	}
	return extents
}

// FindCheckpoint returns the Checkpoint of a transaction's operations, or nil.
func FindCheckpoint(operations []*Operation) *Checkpoint {
	if len(operations) == 0 {
		return nil
	}
	return operations[0].GetCheckpoint()
}

// FindGrant returns the Delegation that a transaction's operations ask for, or nil.
func FindGrant(operations []*Operation) *Delegation {
	if len(operations) == 0 {
		return nil
	}
	return operations[len(operations)-1].GetDelegate()
}
