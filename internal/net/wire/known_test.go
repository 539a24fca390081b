package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const unknownNumber = 999

// visitUnknownContent puts unknown content into each field of message in turn, at any depth, and calls visit meanwhile.
// It does not enter a type that is among its ancestors, because the schema is recursive.
func visitUnknownContent(message protoreflect.Message, visit func(protoreflect.FullName), ancestors ...protoreflect.FullName) {
	message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, unknownNumber, protowire.VarintType), 1))
	visit(message.Descriptor().FullName())
	message.SetUnknown(nil)
	if slices.Contains(ancestors, message.Descriptor().FullName()) {
		return
	}
	ancestors = append(ancestors, message.Descriptor().FullName())
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Message() != nil && field.IsList():
			visitUnknownContent(message.Mutable(field).List().AppendMutable().Message(), visit, ancestors...)
		case field.Message() != nil:
			visitUnknownContent(message.Mutable(field).Message(), visit, ancestors...)
		case field.Enum() != nil:
			message.Set(field, protoreflect.ValueOfEnum(unknownNumber))
			visit(field.Enum().FullName())
		}
		message.Clear(fields.Get(index))
	}
}

func TestCheckKnownFindsUnknownContentInEveryField(t *testing.T) {
	for _, root := range []proto.Message{&Command{}, &RangeRequest{}, &RaftEntryHeader{}, &RangeState{}, &LockRow{}} {
		visitUnknownContent(root.ProtoReflect(), func(name protoreflect.FullName) {
			encoded, err := proto.Marshal(root)
			require.NoError(t, err)
			decoded := root.ProtoReflect().New().Interface()
			require.NoError(t, decoded.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(encoded))
			require.ErrorIs(t, CheckKnown(decoded), ErrUnknownContent, name)
			require.ErrorContains(t, CheckKnown(decoded), "999 of "+string(name))
		})
		require.NoError(t, CheckKnown(root))
	}
}

func BenchmarkCheckKnown(b *testing.B) {
	command := &Command{Body: &Command_Commit{Commit: &CommitCommand{RequestId: &RequestID{}, Operations: []*Operation{
		{Mutation: &Operation_WriteExtent{WriteExtent: &WriteExtent{Extent: &Extent{Data: make([]byte, 16<<10)}}}},
		{
			Conditions: []*Condition{{Kind: Condition_FIELD_AT_LEAST}},
			Mutation:   &Operation_Update{Update: &Update{Changes: []*FieldChange{{Kind: FieldChange_SET_TO_TIMESTAMP}, {Kind: FieldChange_MAXIMUM}}}},
		},
	}}}}
	for b.Loop() {
		if err := CheckKnown(command); err != nil {
			b.Fatal(err)
		}
	}
}
