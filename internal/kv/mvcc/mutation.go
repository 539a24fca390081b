package mvcc

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Mutate runs the mutations of operations, which must have passed ValidateOperation and wire.CheckKnown.
// It returns the values that they request, without data and payload, and nil for each operation in a Remainder.
func (w *Writer) Mutate(operations []*wire.Operation) (returnedValues []*wire.Value) {
	return w.runOperations(operations, nil)
}

// runOperations resumes the first of operations if progress is not nil.
func (w *Writer) runOperations(operations []*wire.Operation, progress *wire.Continuation) (returnedValues []*wire.Value) {
	defer w.flushBuffer()
	w.cost = 0 // Every call makes progress.
	for _, operation := range operations {
		if !operation.IsMutation() && !operation.ReturnsValue {
			continue
		}
		value := w.runOperation(operation, progress)
		progress = nil
		switch {
		case !operation.ReturnsValue:
		case len(w.remainders) > 0:
			returnedValues = append(returnedValues, nil)
		default:
			returnedValues = append(returnedValues, &wire.Value{Timestamp: value.GetTimestamp(), Fields: slices.Clone(value.GetFields()), IsMarked: value.GetIsMarked()})
		}
	}
	return returnedValues
}

// runOperation returns the resulting value, unless operation becomes part of a Remainder.
func (w *Writer) runOperation(operation *wire.Operation, progress *wire.Continuation) *wire.Value {
	if len(w.remainders) > 0 || w.isAtCostLimit() {
		w.deferOperation(operation, nil)
		return nil
	}
	value := w.Get(operation.Group, operation.Key)
	// The guards of a resumed operation held when it started.
	if progress == nil && getFalseIndex(operation.Guards, value) >= 0 {
		return value
	}
	if value, progress = w.mutateKey(operation, value, progress); progress != nil {
		w.deferOperation(operation, progress)
	}
	return value
}

// mutateKey returns the value that replaces previous, which it does not modify. At the cost limit,
// it also returns the progress with which a later Writer calls it again. The first call passes nil.
func (w *Writer) mutateKey(operation *wire.Operation, previous *wire.Value, progress *wire.Continuation) (_ *wire.Value, next *wire.Continuation) {
	group, key := operation.Group, operation.Key
	value := copyValue(previous)
	switch mutation := operation.Mutation.(type) {
	case *wire.Operation_Put:
		value.Data, value.Fields, value.Payload, value.Retention = mutation.Put.Data, mutation.Put.Fields, mutation.Put.Payload, mutation.Put.Retention
	case *wire.Operation_Delete:
		w.writeVersion(group, key, previous, nil)
		return nil, nil
	case *wire.Operation_Update:
		for _, change := range mutation.Update.Changes {
			w.changeField(value, change)
		}
	case *wire.Operation_WriteExtent:
		next = w.openExtentMap(group, key, value).write(mutation.WriteExtent, progress)
	case *wire.Operation_ClipExtents:
		next = w.openExtentMap(group, key, value).clip(mutation.ClipExtents.Offset, mutation.ClipExtents.EndOffset, progress)
	case *wire.Operation_ClearMarks:
		next = w.clearMarks(NewSpan(group, key, mutation.ClearMarks.EndKey), mutation.ClearMarks.BeforeTimestamp, progress)
		return w.Get(group, key), next
	case *wire.Operation_AddUsage:
		for _, counter := range mutation.AddUsage.Counters {
			w.observer.ObserveUsage(counter.GetAccount(), counter.GetUsage())
		}
		return previous, nil
	case nil, *wire.Operation_Delegate, *wire.Operation_Checkpoint: // Package statemachine keeps the delegations.
		return w.changeMark(group, key, previous, operation.MarkChange), nil
	default:
		w.recordError(fmt.Errorf("mutation %T is %w", mutation, wire.ErrUnknownContent))
		return previous, nil
	}
	value.IsMarked = isMarkedAfter(previous, operation.MarkChange)
	w.writeVersion(group, key, previous, value)
	return value, next
}

// copyValue returns a copy of value whose fields can be changed, or an empty value for nil.
func copyValue(value *wire.Value) *wire.Value {
	return &wire.Value{
		Timestamp: value.GetTimestamp(),
		Data:      value.GetData(),
		Fields:    slices.Clone(value.GetFields()),
		Payload:   value.GetPayload(),
		Retention: value.GetRetention(),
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
		*field = cmp.Or(change.Operand, w.Timestamp) - w.TimestampOffset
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

func (w *Writer) clearMarks(span Span, beforeTimestamp int64, progress *wire.Continuation) *wire.Continuation {
	if progress != nil {
		span.FirstKey = progress.Key
	}
	for engineKey := range w.ScanEngine(getEngineSpan(engine.TableMark, span)) {
		group, key := engine.DecodeKey(engineKey)
		if w.isAtCostLimit() {
			return &wire.Continuation{Key: slices.Clone(key)}
		}
		w.cost += visitCost
		if value := w.Get(group, key); value.GetTimestamp() < beforeTimestamp {
			w.changeMark(group, key, value, wire.Operation_CLEAR_MARK)
		}
	}
	return nil
}
