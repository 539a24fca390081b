package wire

import (
	"errors"
	"fmt"
	"reflect"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknownContent reports a field or an enum value that the schema of this program lacks.
var ErrUnknownContent = errors.New("unknown to this version of the program")

// CheckKnown returns ErrUnknownContent if message, at any depth, has a field or an
// enum value that the schema lacks. The decoder reads an unknown member of a oneof
// as an absent one, so whoever acts on a replicated message must call this first.
// A reserved field passes, because this version has dropped it on purpose.
//
// It runs in every apply, and therefore walks the generated structs. Package
// protorange allocates for each field (journal/design/unknown-content.md).
func CheckKnown(message proto.Message) error {
	return checkPointer(reflect.ValueOf(message))
}

// fieldCheck tests one field of a generated struct.
type fieldCheck struct {
	fieldIndex int
	check      func(reflect.Value) error
}

// fieldChecksByType maps the reflect.Type of a pointer to a message, or to a member of a oneof, to its []fieldCheck.
var fieldChecksByType sync.Map

func checkPointer(pointer reflect.Value) error {
	if !pointer.IsValid() || pointer.IsNil() {
		return nil
	}
	return checkFields(pointer, getFieldChecks(pointer.Type()))
}

func getFieldChecks(pointerType reflect.Type) []fieldCheck {
	checks, isCached := fieldChecksByType.Load(pointerType)
	if !isCached {
		checks, _ = fieldChecksByType.LoadOrStore(pointerType, buildFieldChecks(pointerType))
	}
	return checks.([]fieldCheck)
}

func checkFields(pointer reflect.Value, checks []fieldCheck) error {
	if pointer.IsNil() {
		return nil
	}
	fields := pointer.Elem()
	for _, field := range checks {
		if err := field.check(fields.Field(field.fieldIndex)); err != nil {
			return err
		}
	}
	return nil
}

func buildFieldChecks(pointerType reflect.Type) (checks []fieldCheck) {
	for fieldIndex := range pointerType.Elem().NumField() {
		field := pointerType.Elem().Field(fieldIndex)
		check := buildValueCheck(field.Type)
		if field.Name == "unknownFields" {
			descriptor := reflect.Zero(pointerType).Interface().(proto.Message).ProtoReflect().Descriptor()
			check = func(value reflect.Value) error { return checkReserved(descriptor, value.Bytes()) }
		}
		if check != nil {
			checks = append(checks, fieldCheck{fieldIndex, check})
		}
	}
	return checks
}

// buildValueCheck returns nil for a type whose values are all known.
func buildValueCheck(valueType reflect.Type) func(reflect.Value) error {
	switch valueType.Kind() {
	case reflect.Pointer:
		if valueType.Elem().Kind() == reflect.Struct {
			// A message can contain itself, so its checks are built at the first use.
			getChecks := sync.OnceValue(func() []fieldCheck { return getFieldChecks(valueType) })
			return func(pointer reflect.Value) error { return checkFields(pointer, getChecks()) }
		}
		if check := buildValueCheck(valueType.Elem()); check != nil {
			return func(optional reflect.Value) error {
				if optional.IsNil() {
					return nil
				}
				return check(optional.Elem())
			}
		}
	case reflect.Interface:
		return func(oneof reflect.Value) error { return checkPointer(oneof.Elem()) }
	case reflect.Slice:
		if check := buildValueCheck(valueType.Elem()); check != nil {
			return func(list reflect.Value) (err error) {
				for index := 0; index < list.Len() && err == nil; index++ {
					err = check(list.Index(index))
				}
				return err
			}
		}
	case reflect.Map:
		if check := buildValueCheck(valueType.Elem()); check != nil {
			return func(entries reflect.Value) (err error) {
				for iterator := entries.MapRange(); err == nil && iterator.Next(); {
					err = check(iterator.Value())
				}
				return err
			}
		}
	case reflect.Int32:
		if enum, isEnum := reflect.Zero(valueType).Interface().(protoreflect.Enum); isEnum {
			descriptor := enum.Descriptor()
			return func(value reflect.Value) error { return checkEnum(descriptor, protoreflect.EnumNumber(value.Int())) }
		}
	}
	return nil
}

func checkEnum(descriptor protoreflect.EnumDescriptor, number protoreflect.EnumNumber) error {
	if number != 0 && descriptor.Values().ByNumber(number) == nil {
		return fmt.Errorf("value %d of %s is %w", number, descriptor.FullName(), ErrUnknownContent)
	}
	return nil
}

func checkReserved(descriptor protoreflect.MessageDescriptor, unknownFields []byte) error {
	for len(unknownFields) > 0 {
		number, _, length := protowire.ConsumeField(unknownFields)
		if length < 0 || !descriptor.ReservedRanges().Has(number) {
			return fmt.Errorf("field %d of %s is %w", number, descriptor.FullName(), ErrUnknownContent)
		}
		unknownFields = unknownFields[length:]
	}
	return nil
}
