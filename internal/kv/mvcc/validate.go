package mvcc

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// ValidateOperation checks everything that does not depend on the stored state.
// A leader calls it before it proposes, so that a mutation cannot fail at apply.
func ValidateOperation(operation *wire.Operation) error {
	if len(operation.Key) > wire.MaxKeySize {
		return fmt.Errorf("the key has %d bytes, and the limit is %d", len(operation.Key), wire.MaxKeySize)
	}
	if _, isKnown := wire.Operation_MarkChange_name[int32(operation.MarkChange)]; !isKnown {
		return fmt.Errorf("mark change %d is unknown", operation.MarkChange)
	}
	for _, condition := range slices.Concat(operation.Conditions, operation.Guards) {
		if _, isKnown := wire.Condition_Kind_name[int32(condition.Kind)]; !isKnown {
			return fmt.Errorf("condition kind %d is unknown", condition.Kind)
		}
		if condition.Offset < 0 || condition.EndOffset < condition.Offset {
			return fmt.Errorf("condition interval [%d, %d) is not valid", condition.Offset, condition.EndOffset)
		}
	}
	switch mutation := operation.Mutation.(type) {
	case *wire.Operation_Put:
		return validateValue(mutation.Put)
	case *wire.Operation_Update:
		return validateChanges(mutation.Update.Changes)
	case *wire.Operation_WriteExtent:
		if _, isKnown := wire.WriteExtent_Mode_name[int32(mutation.WriteExtent.Mode)]; !isKnown {
			return fmt.Errorf("extent mode %d is unknown", mutation.WriteExtent.Mode)
		}
		if mutation.WriteExtent.Extent == nil {
			return errors.New("the extent is absent")
		}
		return validateExtent(mutation.WriteExtent.Extent)
	case *wire.Operation_ClipExtents:
		if mutation.ClipExtents.Offset < 0 {
			return fmt.Errorf("clip offset %d is negative", mutation.ClipExtents.Offset)
		}
	}
	return nil
}

func validateValue(value *wire.Value) error {
	switch {
	case len(value.Data) > wire.MaxDataSize:
		return fmt.Errorf("the value has %d bytes, and the limit is %d", len(value.Data), wire.MaxDataSize)
	case len(value.Fields) > wire.MaxFieldCount:
		return fmt.Errorf("the value has %d fields, and the limit is %d", len(value.Fields), wire.MaxFieldCount)
	case value.Payload != nil:
		return value.Payload.Validate()
	}
	return nil
}

func validateChanges(changes []*wire.FieldChange) error {
	for _, change := range changes {
		if _, isKnown := wire.FieldChange_Kind_name[int32(change.Kind)]; !isKnown {
			return fmt.Errorf("field change kind %d is unknown", change.Kind)
		}
		if change.FieldIndex >= wire.MaxFieldCount {
			return fmt.Errorf("field index %d is not below %d", change.FieldIndex, wire.MaxFieldCount)
		}
	}
	return nil
}

func validateExtent(extent *wire.Extent) error {
	switch {
	case extent.Length <= 0:
		return errors.New("the extent's length is not positive")
	case min(extent.Offset, extent.SourceOffset) < 0 || max(extent.Offset, extent.SourceOffset) > math.MaxInt64-extent.Length:
		return fmt.Errorf("an extent of %d bytes at offset %d and source offset %d is out of bounds", extent.Length, extent.Offset, extent.SourceOffset)
	case extent.SourceId != 0 && len(extent.Data) > 0:
		return errors.New("the extent has both a source and inline data")
	case extent.SourceId == 0 && extent.IsCoded:
		return errors.New("a coded extent has no source")
	case extent.SourceId == 0 && (extent.Length != int64(len(extent.Data)) || extent.Length > wire.MaxDataSize):
		return fmt.Errorf("an inline extent of length %d has %d bytes, and the limit is %d", extent.Length, len(extent.Data), wire.MaxDataSize)
	}
	return nil
}
