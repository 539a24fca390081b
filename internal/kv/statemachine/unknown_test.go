package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// addUnknownField gives message the field 99, as a later version may.
func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nil))
	return message
}

func TestApplyStopsWithoutEffectOnContentOfALaterVersion(t *testing.T) {
	id := &wire.RequestID{Timestamp: 1}
	commands := map[*wire.Command]string{
		addUnknownField(&wire.Command{}):                                "field 99 of nereid.wire.Command",
		{Body: &wire.Command_Hold{Hold: &wire.HoldRequest{Action: 99}}}: "value 99 of nereid.wire.HoldRequest.Action",
	}
	for operation, cause := range map[*wire.Operation]string{
		addUnknownField(kvclient.Check(group, counterKey)):                                           "field 99 of nereid.wire.Operation",
		kvclient.Put(group, counterKey, addUnknownField(&wire.Value{})):                              "field 99 of nereid.wire.Value",
		kvclient.Check(group, counterKey, &wire.Condition{Kind: 99}):                                 "value 99 of nereid.wire.Condition.Kind",
		kvclient.Delete(group, counterKey).WithGuards(&wire.Condition{Kind: 99}):                     "value 99 of nereid.wire.Condition.Kind",
		kvclient.Update(group, counterKey, &wire.FieldChange{Kind: 99}):                              "value 99 of nereid.wire.FieldChange.Kind",
		kvclient.WriteExtent(group, counterKey, &wire.WriteExtent{Mode: 99, Extent: &wire.Extent{}}): "value 99 of nereid.wire.WriteExtent.Mode",
		{Group: group, Key: counterKey, MarkChange: 99}:                                              "value 99 of nereid.wire.Operation.MarkChange",
	} {
		operations := []*wire.Operation{kvclient.Put(group, counterKey, &wire.Value{}), operation}
		commands[&wire.Command{Body: &wire.Command_Commit{Commit: &wire.CommitCommand{RequestId: id, Operations: operations}}}] = cause
		commands[&wire.Command{Body: &wire.Command_Prepare{Prepare: &wire.PrepareRequest{AttemptId: id, Operations: operations}}}] = cause
	}
	r := newTestRange(t)
	for command, cause := range commands {
		command.Group = group
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		batch := r.engine.NewIndexedBatch(0)
		emptyLength := batch.Len()
		_, err = r.Apply(batch, r.descriptor, encoded)
		require.ErrorIs(t, err, wire.ErrUnknownContent, cause)
		require.ErrorContains(t, err, cause)
		require.Equal(t, emptyLength, batch.Len(), cause)
		require.Empty(t, r.EncodeState(), cause)
	}
}

// A snapshot brings the state and the prepared operations without their commands.
func TestLoadStopsOnContentOfALaterVersion(t *testing.T) {
	r := newTestRange(t)
	require.ErrorIs(t, r.Load(r.descriptor, encodeState(addUnknownField(&wire.RangeState{}))), wire.ErrUnknownContent)

	id := &wire.RequestID{Timestamp: 1}
	prepare := &wire.PrepareRequest{AttemptId: id, Operations: []*wire.Operation{addUnknownField(kvclient.Check(group, counterKey))}}
	encoded, err := (&wire.LockRow{Group: group, AttemptId: id, Prepare: prepare}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, r.engine.Set(encodeRequestKey(engine.TableLock, group, id), encoded, engine.NoSync))
	require.ErrorIs(t, r.Load(r.descriptor, nil), wire.ErrUnknownContent)
}

func TestApplyStopsOnAValueOfALaterVersion(t *testing.T) {
	r := newTestRange(t)
	value, err := addUnknownField(&wire.Value{Timestamp: 1}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, r.engine.Set(engine.EncodeKey(engine.TableLatest, group, counterKey), value, engine.NoSync))
	commit := &wire.CommitCommand{Operations: []*wire.Operation{kvclient.Update(group, counterKey, kvclient.AddToField(0, 1))}}
	command, err := (&wire.Command{Group: group, Body: &wire.Command_Commit{Commit: commit}}).MarshalVT()
	require.NoError(t, err)
	_, err = r.Apply(r.engine.NewIndexedBatch(0), r.descriptor, command)
	require.ErrorIs(t, err, wire.ErrUnknownContent)
}
