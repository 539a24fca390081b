package replication

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

var errWrongRange = errors.New("group is outside the range")

// Operation codes of registerMachine. A command is a code, a group and an argument.
const (
	// codeSwap stores the argument in the group's register, and returns the previous value.
	codeSwap byte = iota
	// codePutMirroredRow stores a row that rowMirror observes, with the argument as its key.
	codePutMirroredRow
	// codeDeleteMirroredRow undoes codePutMirroredRow.
	codeDeleteMirroredRow
)

func encodeCommand(code byte, group uint64, argument []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{code}, group), argument...)
}

// registerMachine has one register and a set of mirrored rows in each group. Its
// encoded state is a checksum of all commands, so replicas that diverge differ.
type registerMachine struct {
	checksum uint32
}

func (m *registerMachine) Load(_ *wire.RangeDescriptor, state []byte) error {
	m.checksum = 0
	if len(state) > 0 {
		m.checksum = binary.BigEndian.Uint32(state)
	}
	return nil
}

func (m *registerMachine) EncodeState() []byte                                     { return binary.BigEndian.AppendUint32(nil, m.checksum) }
func (m *registerMachine) PrepareSplit(*engine.Batch, *wire.RangeDescriptor) error { return nil }

func (m *registerMachine) CheckMerge() error { return nil }

func (m *registerMachine) PrepareMerge(_ *engine.Batch, right StateMachine) ([]byte, error) {
	return binary.BigEndian.AppendUint32(nil, wire.ComputeChecksum(slices.Concat(m.EncodeState(), right.EncodeState()))), nil
}

func (m *registerMachine) EncodeSplitState() []byte { return m.EncodeState() }

func (m *registerMachine) Apply(batch *engine.Batch, descriptor *wire.RangeDescriptor, command []byte) (any, error) {
	m.checksum = wire.ComputeChecksum(slices.Concat(m.EncodeState(), command))
	code, group, argument := command[0], binary.BigEndian.Uint64(command[1:]), command[9:]
	if !descriptor.ContainsGroup(group) {
		return errWrongRange, nil
	}
	if code == codeSwap {
		previous, err := readRegister(batch, group)
		return previous, errors.Join(err, batch.Set(engine.EncodeKey(engine.TableLatest, group, nil), argument))
	}
	key := engine.EncodeKey(engine.TableReference, group, argument)
	if code == codePutMirroredRow {
		return "", errors.Join(batch.Set(key, nil), batch.Set(encodeMirrorKey(key), nil))
	}
	return "", errors.Join(batch.Delete(key), batch.Delete(encodeMirrorKey(key)))
}

// rowMirror is a RowObserver that keeps a record outside the replicated tables for each row of engine.TableReference.
type rowMirror struct {
	db *engine.Engine
}

func encodeMirrorKey(key []byte) []byte {
	return append([]byte{byte(engine.TablePayload)}, key...)
}

func (rowMirror) ObserveDeletion(batch *engine.Batch, descriptor *wire.RangeDescriptor) error {
	start, end := engine.GetGroupSpan(engine.TableReference, descriptor.FirstGroup, descriptor.LastGroup)
	return batch.DeleteRange(encodeMirrorKey(start), encodeMirrorKey(end))
}

func (rowMirror) ObserveInstalledRow(batch *engine.Batch, _ *wire.RangeDescriptor, key, _ []byte) error {
	if engine.Table(key[0]) != engine.TableReference {
		return nil
	}
	return batch.Set(encodeMirrorKey(key), nil)
}

func (m rowMirror) ObserveLoss(lost engine.Span, _ []*wire.RangeDescriptor) error {
	return m.db.WriteBatch(engine.NoSync, func(batch *engine.Batch) error {
		return batch.DeleteRange(encodeMirrorKey(lost.Start), encodeMirrorKey(lost.End))
	})
}

func (rowMirror) PrepareRecovery(*wire.RangeDescriptor, bool) error { return nil }

func readRegister(reader engine.Reader, group uint64) (string, error) {
	value, closer, err := reader.Get(engine.EncodeKey(engine.TableLatest, group, nil))
	if errors.Is(err, engine.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer closer.Close()
	return string(value), nil
}
