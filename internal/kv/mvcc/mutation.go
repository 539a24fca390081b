package mvcc

import (
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Mutate runs the mutations of operations, which must have passed
// ValidateOperation and wire.CheckKnown. It returns the values that they request.
func (w *Writer) Mutate(operations []*wire.Operation) (returnedValues []*wire.Value) {
	for _, operation := range operations {
		if !operation.IsMutation() && !operation.ReturnsValue {
			continue
		}
		value := w.Get(operation.Group, operation.Key)
		if getFalseIndex(operation.Guards, value) < 0 {
			value = w.mutateKey(operation, value)
		}
		if operation.ReturnsValue {
			if value == nil {
				value = &wire.Value{}
			}
			returnedValues = append(returnedValues, value)
		}
	}
	return returnedValues
}

// mutateKey returns the value that replaces previous, which it does not modify.
func (w *Writer) mutateKey(operation *wire.Operation, previous *wire.Value) *wire.Value {
	group, key := operation.Group, operation.Key
	value := copyValue(previous)
	switch mutation := operation.Mutation.(type) {
	case *wire.Operation_Put:
		value.Data, value.Fields, value.Payload = mutation.Put.Data, mutation.Put.Fields, mutation.Put.Payload
	case *wire.Operation_Delete:
		w.writeVersion(group, key, previous, nil)
		return nil
	case *wire.Operation_Update:
		for _, change := range mutation.Update.Changes {
			w.changeField(value, change)
		}
	case *wire.Operation_WriteExtent:
		w.openExtentMap(group, key, value).write(mutation.WriteExtent)
	case *wire.Operation_ClipExtents:
		w.openExtentMap(group, key, value).clip(mutation.ClipExtents.Offset, mutation.ClipExtents.EndOffset)
	case *wire.Operation_ClearMarks:
		w.clearMarks(NewSpan(group, key, mutation.ClearMarks.EndKey), mutation.ClearMarks.BeforeTimestamp)
		return w.Get(group, key)
	case nil, *wire.Operation_Delegate, *wire.Operation_Checkpoint: // Package machine keeps the delegations.
		return w.changeMark(group, key, previous, operation.MarkChange)
	default:
		w.recordError(fmt.Errorf("mutation %T is %w", mutation, wire.ErrUnknownContent))
		return previous
	}
	value.IsMarked = isMarkedAfter(previous, operation.MarkChange)
	w.writeVersion(group, key, previous, value)
	return value
}

// copyValue returns a copy of value whose fields can be changed, or an empty value for nil.
func copyValue(value *wire.Value) *wire.Value {
	return &wire.Value{
		Timestamp: value.GetTimestamp(),
		Data:      value.GetData(),
		Fields:    slices.Clone(value.GetFields()),
		Payload:   value.GetPayload(),
	}
}

func (w *Writer) changeField(value *wire.Value, change *wire.FieldChange) {
	extendFields(value, int(change.FieldIndex)+1)
	field := &value.Fields[change.FieldIndex]
	switch change.Kind {
	case wire.FieldChange_SET:
		*field = change.Operand
	case wire.FieldChange_ADD:
		*field += change.Operand
	case wire.FieldChange_MAXIMUM:
		*field = max(*field, change.Operand)
	case wire.FieldChange_SET_TO_TIMESTAMP:
		*field = w.Timestamp
	}
}

func extendFields(value *wire.Value, fieldCount int) {
	if missingCount := fieldCount - len(value.Fields); missingCount > 0 {
		value.Fields = append(value.Fields, make([]int64, missingCount)...)
	}
}

func isMarkedAfter(previous *wire.Value, change wire.Operation_MarkChange) bool {
	return change == wire.Operation_SET_MARK || change == wire.Operation_KEEP_MARK && previous.GetIsMarked()
}

// changeMark changes only the mark, which makes no new version.
func (w *Writer) changeMark(group uint64, key []byte, previous *wire.Value, change wire.Operation_MarkChange) *wire.Value {
	if previous == nil || isMarkedAfter(previous, change) == previous.IsMarked {
		return previous
	}
	value := copyValue(previous)
	value.IsMarked = !previous.IsMarked
	w.writeRow(group, key, previous, value)
	return value
}

func (w *Writer) clearMarks(span Span, beforeTimestamp int64) {
	for engineKey := range w.ScanEngine(getEngineSpan(engine.TableMark, span)) {
		group, key := engine.DecodeKey(engineKey)
		if value := w.Get(group, key); value.GetTimestamp() < beforeTimestamp {
			w.changeMark(group, key, value, wire.Operation_CLEAR_MARK)
		}
	}
}
