package replication

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
	"github.com/nereidfs/nereid/internal/storage/payload"
)

var errWrongRange = errors.New("group is outside the range")

// Operation codes of registerMachine. A command is a code, a group and an argument.
const (
	// codeSwap stores the argument in the group's register, and returns the previous value.
	codeSwap byte = iota
	// codePutPayload stores the payload reference in the argument, under its ID.
	codePutPayload
	// codeDeletePayload undoes codePutPayload.
	codeDeletePayload
)

func encodeCommand(code byte, group uint64, argument []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{code}, group), argument...)
}

// registerMachine has one register and a set of payloads in each group. Its
// encoded state is a checksum of all commands, so replicas that diverge differ.
type registerMachine struct {
	payloads *payload.Store
	checksum uint32
}

func (m *registerMachine) Load(_ *wire.RangeDescriptor, state []byte) error {
	m.checksum = 0
	if len(state) > 0 {
		m.checksum = binary.BigEndian.Uint32(state)
	}
	return nil
}

func (m *registerMachine) EncodeState() []byte      { return binary.BigEndian.AppendUint32(nil, m.checksum) }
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
	reference := &wire.PayloadReference{}
	if err := reference.UnmarshalVT(argument); err != nil {
		return nil, err
	}
	id := reference.GetID()
	key := engine.EncodeKey(engine.TableReference, group, id[:])
	if code == codePutPayload {
		return "", errors.Join(batch.Set(key, argument), m.payloads.AddReference(batch, reference, key))
	}
	return "", errors.Join(batch.Delete(key), m.payloads.RemoveReference(batch, reference, key))
}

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
