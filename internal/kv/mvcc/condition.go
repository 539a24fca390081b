package mvcc

import (
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// FindFalseCondition returns the indexes of the first condition of operations that is false.
func (r *Reader) FindFalseCondition(operations []*wire.Operation) (operationIndex, conditionIndex int, isFound bool) {
	for operationIndex, operation := range operations {
		if len(operation.Conditions) == 0 {
			continue
		}
		if index := getFalseIndex(operation.Conditions, r.Get(operation.Group, operation.Key)); index >= 0 {
			return operationIndex, index, true
		}
	}
	return 0, 0, false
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
	case wire.Condition_TIMESTAMP_EQUALS:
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
