package kvclient

import "github.com/nereidfs/nereid/internal/net/wire"

// Check returns an operation that only tests conditions.
func Check(group uint64, key []byte, conditions ...*wire.Condition) *wire.Operation {
	return &wire.Operation{Group: group, Key: key, Conditions: conditions}
}

// Put returns an operation that replaces the value of key.
func Put(group uint64, key []byte, value *wire.Value) *wire.Operation {
	return &wire.Operation{Group: group, Key: key, Mutation: &wire.Operation_Put{Put: value}}
}

// Delete returns an operation that removes key.
func Delete(group uint64, key []byte) *wire.Operation {
	return &wire.Operation{Group: group, Key: key, Mutation: &wire.Operation_Delete{Delete: &wire.Delete{}}}
}

// Update returns an operation that changes the fields of key.
func Update(group uint64, key []byte, changes ...*wire.FieldChange) *wire.Operation {
	return &wire.Operation{Group: group, Key: key, Mutation: &wire.Operation_Update{Update: &wire.Update{Changes: changes}}}
}

// WriteExtent returns an operation that writes to the extent map of headerKey.
func WriteExtent(group uint64, headerKey []byte, write *wire.WriteExtent) *wire.Operation {
	return &wire.Operation{Group: group, Key: headerKey, Mutation: &wire.Operation_WriteExtent{WriteExtent: write}}
}

// ClipExtents returns an operation that removes [offset, endOffset) from the extent map of headerKey.
func ClipExtents(group uint64, headerKey []byte, offset, endOffset int64) *wire.Operation {
	clip := &wire.ClipExtents{Offset: offset, EndOffset: endOffset}
	return &wire.Operation{Group: group, Key: headerKey, Mutation: &wire.Operation_ClipExtents{ClipExtents: clip}}
}

// ClearMarks returns an operation that unmarks the keys in [key, endKey) that were written before beforeTimestamp.
func ClearMarks(group uint64, key, endKey []byte, beforeTimestamp int64) *wire.Operation {
	clearMarks := &wire.ClearMarks{EndKey: endKey, BeforeTimestamp: beforeTimestamp}
	return &wire.Operation{Group: group, Key: key, Mutation: &wire.Operation_ClearMarks{ClearMarks: clearMarks}}
}

// Exists returns the condition that the key has a value.
func Exists() *wire.Condition { return &wire.Condition{Kind: wire.Condition_EXISTS} }

// IsAbsent returns the condition that the key has no value.
func IsAbsent() *wire.Condition { return &wire.Condition{Kind: wire.Condition_IS_ABSENT} }

// IsMarked returns the condition that the key is in the work index.
func IsMarked() *wire.Condition { return &wire.Condition{Kind: wire.Condition_IS_MARKED} }

// IsUnchanged returns the condition that the key still has the version value, or is still absent if value is nil.
func IsUnchanged(value *wire.Value) *wire.Condition {
	if value.GetTimestamp() == 0 {
		return IsAbsent()
	}
	return &wire.Condition{Kind: wire.Condition_TIMESTAMP_EQUALS, Operand: value.Timestamp}
}

// FieldEquals returns the condition that a field equals operand.
func FieldEquals(fieldIndex uint32, operand int64) *wire.Condition {
	return &wire.Condition{Kind: wire.Condition_FIELD_EQUALS, FieldIndex: fieldIndex, Operand: operand}
}

// FieldAtLeast returns the condition that a field is at least operand.
func FieldAtLeast(fieldIndex uint32, operand int64) *wire.Condition {
	return &wire.Condition{Kind: wire.Condition_FIELD_AT_LEAST, FieldIndex: fieldIndex, Operand: operand}
}

// FieldAtMost returns the condition that a field is at most operand.
func FieldAtMost(fieldIndex uint32, operand int64) *wire.Condition {
	return &wire.Condition{Kind: wire.Condition_FIELD_AT_MOST, FieldIndex: fieldIndex, Operand: operand}
}

// SetField returns the change that sets a field to operand.
func SetField(fieldIndex uint32, operand int64) *wire.FieldChange {
	return &wire.FieldChange{Kind: wire.FieldChange_SET, FieldIndex: fieldIndex, Operand: operand}
}

// AddToField returns the change that adds operand to a field.
func AddToField(fieldIndex uint32, operand int64) *wire.FieldChange {
	return &wire.FieldChange{Kind: wire.FieldChange_ADD, FieldIndex: fieldIndex, Operand: operand}
}

// RaiseField returns the change that raises a field to at least operand.
func RaiseField(fieldIndex uint32, operand int64) *wire.FieldChange {
	return &wire.FieldChange{Kind: wire.FieldChange_MAXIMUM, FieldIndex: fieldIndex, Operand: operand}
}

// SetFieldToTimestamp returns the change that sets a field to the commit timestamp.
func SetFieldToTimestamp(fieldIndex uint32) *wire.FieldChange {
	return &wire.FieldChange{Kind: wire.FieldChange_SET_TO_TIMESTAMP, FieldIndex: fieldIndex}
}

// ReadKey returns the read of one key.
func ReadKey(group uint64, key []byte) *wire.Read {
	return &wire.Read{Group: group, Key: key}
}

// ScanKeys returns the read of at most rowLimit keys in [key, endKey).
func ScanKeys(group uint64, key, endKey []byte, rowLimit int) *wire.Read {
	scan := &wire.Scan{EndKey: endKey, RowLimit: uint32(rowLimit)}
	return &wire.Read{Group: group, Key: key, Selection: &wire.Read_Scan{Scan: scan}}
}

// ScanExtents returns the read of the header at headerKey and the extents that scan selects.
func ScanExtents(group uint64, headerKey []byte, scan *wire.ExtentScan) *wire.Read {
	return &wire.Read{Group: group, Key: headerKey, Selection: &wire.Read_ExtentScan{ExtentScan: scan}}
}

// SetFieldToTimeOf returns a change that stores the time of timestamp.
func SetFieldToTimeOf(fieldIndex uint32, timestamp int64) *wire.FieldChange {
	return &wire.FieldChange{Kind: wire.FieldChange_SET_TO_TIMESTAMP, FieldIndex: fieldIndex, Operand: timestamp}
}
