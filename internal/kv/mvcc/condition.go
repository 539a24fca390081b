package mvcc

import (
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxCheckedExtentCount bounds the extents that the conditions of one transaction visit.
const maxCheckedExtentCount = 4096

// FindFalseCondition returns the indexes of the first condition of operations that is false.
func (r *Reader) FindFalseCondition(operations []*wire.Operation) (operationIndex, conditionIndex int, isFound bool) {
	remainingExtentCount := maxCheckedExtentCount
	for operationIndex, operation := range operations {
		if len(operation.Conditions) == 0 {
			continue
		}
		value := r.Get(operation.Group, operation.Key)
		for conditionIndex, condition := range operation.Conditions {
			if !isSatisfied(condition, value) && (value == nil || !r.hasUnchangedExtents(operation, condition, &remainingExtentCount)) {
				return operationIndex, conditionIndex, true
			}
		}
	}
	return 0, 0, false
}

// hasUnchangedExtents evaluates an EXTENTS_UNCHANGED condition of operation whose header has changed. It is false for any other kind.
// A write leaves a newer extent, and a removal lowers the covered bytes.
func (r *Reader) hasUnchangedExtents(operation *wire.Operation, condition *wire.Condition, remainingExtentCount *int) bool {
	if condition.Kind != wire.Condition_EXTENTS_UNCHANGED {
		return false
	}
	var coveredBytes int64
	for extent := range r.scanExtents(operation.Group, wire.ExtentPrefix(operation.Key), condition.Offset, condition.EndOffset) {
		if *remainingExtentCount--; *remainingExtentCount < 0 || extent.value.GetField(extentFieldWriteTimestamp) > condition.Operand {
			return false
		}
		coveredBytes += extent.Slice(condition.Offset, condition.EndOffset).Length
	}
	return coveredBytes == condition.CoveredBytes
}

// getFalseIndex returns the index of the first condition that value does not satisfy, or -1.
func getFalseIndex(conditions []*wire.Condition, value *wire.Value) int {
	return slices.IndexFunc(conditions, func(condition *wire.Condition) bool { return !isSatisfied(condition, value) })
}

func isSatisfied(condition *wire.Condition, value *wire.Value) bool {
	if value == nil {
		return condition.Kind == wire.Condition_IS_ABSENT
	}
	switch condition.Kind {
	case wire.Condition_EXISTS:
		return true
	case wire.Condition_TIMESTAMP_EQUALS, wire.Condition_EXTENTS_UNCHANGED:
		return value.Timestamp == condition.Operand
	case wire.Condition_FIELD_EQUALS:
		return value.GetField(condition.FieldIndex) == condition.Operand
	case wire.Condition_FIELD_AT_LEAST:
		return value.GetField(condition.FieldIndex) >= condition.Operand
	case wire.Condition_FIELD_AT_MOST:
		return value.GetField(condition.FieldIndex) <= condition.Operand
	case wire.Condition_IS_MARKED:
		return value.IsMarked
	default:
		return false
	}
}
