package statemachine

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// maxProposerCount bounds wire.RangeState.Proposers, which is stored with each batch of commands.
// Earlier proposers are rows of engine.TableProposer.
const maxProposerCount = 8

// proposerTable publishes wire.RangeState.Proposers to callers that do not hold the replica's lock.
//
// A range that is restored from a backup counts the same commands, terms and
// indexes again, but never under the same proposer, whose ID ends with its process.
type proposerTable struct {
	mutex sync.Mutex
	// proposers is in order of sequence.
	proposers []*wire.Proposer
}

func (h *proposerTable) load(state *wire.RangeState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.proposers = state.Proposers
}

// countCommand records a command of proposerID in state. The commands of a recovery, and of wire version 2, have none.
// It returns the proposers that have left state.
func (h *proposerTable) countCommand(state *wire.RangeState, proposerID uint64) (evicted []*wire.Proposer) {
	if proposerID == 0 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	last := h.getLastProposer()
	if last.GetId() == proposerID {
		last.Sequence++
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(h.proposers), func(proposer *wire.Proposer) bool { return proposer.Id == proposerID })
	evicted = others[:max(len(others)+1-maxProposerCount, 0)]
	h.proposers = others[len(evicted):]
	h.proposers = append(h.proposers, &wire.Proposer{Id: proposerID, Sequence: last.GetSequence() + 1})
	state.Proposers = h.proposers
	return evicted
}

func encodeProposerKey(firstGroup, proposerID uint64) []byte {
	return engine.EncodeKey(engine.TableProposer, firstGroup, binary.BigEndian.AppendUint64(nil, proposerID))
}

// PrepareSplit gives right, the right half of a split, its copy of the earlier proposers.
func (m *Machine) PrepareSplit(batch *engine.Batch, right *wire.RangeDescriptor) error {
	reader := mvcc.NewReader(m.engine, 0)
	for engineKey, encoded := range reader.ScanEngine(engine.GetGroupSpan(engine.TableProposer, m.descriptor.FirstGroup, m.descriptor.FirstGroup)) {
		_, key := engine.DecodeKey(engineKey)
		if err := batch.Set(engine.EncodeKey(engine.TableProposer, right.FirstGroup, key), encoded); err != nil {
			return err
		}
	}
	return reader.Err()
}

// getLastProposer requires mutex.
func (h *proposerTable) getLastProposer() *wire.Proposer {
	if len(h.proposers) == 0 {
		return nil
	}
	return h.proposers[len(h.proposers)-1]
}

// GetLastCommand identifies the last applied command, or returns nil. It needs no lock.
func (m *Machine) GetLastCommand() *wire.Proposer {
	m.proposerTable.mutex.Lock()
	defer m.proposerTable.mutex.Unlock()
	return m.proposerTable.getLastProposer().CloneVT()
}

// HasRecentCommand is HasCommand for the most recent proposers. It needs no lock.
func (m *Machine) HasRecentCommand(command *wire.Proposer) bool {
	m.proposerTable.mutex.Lock()
	defer m.proposerTable.mutex.Unlock()
	return slices.ContainsFunc(m.proposerTable.proposers, func(proposer *wire.Proposer) bool {
		return proposer.Id == command.GetId() && command.GetSequence() <= proposer.Sequence
	})
}

// HasCommand reports whether the machine has applied command, a result of GetLastCommand.
func (m *Machine) HasCommand(command *wire.Proposer) (bool, error) {
	if m.HasRecentCommand(command) {
		return true, nil
	}
	encoded, closer, err := m.engine.Get(encodeProposerKey(m.descriptor.FirstGroup, command.GetId()))
	if errors.Is(err, engine.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	proposer := &wire.Proposer{}
	err = errors.Join(proposer.UnmarshalVT(encoded), closer.Close())
	return command.GetSequence() <= proposer.Sequence, err
}
