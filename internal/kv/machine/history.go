package machine

import (
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxProposerCount bounds wire.RangeState.Proposers, which is stored with each batch of commands.
const maxProposerCount = 8

// history publishes wire.RangeState.Proposers to callers that do not hold the replica's lock.
//
// A range that is restored from a backup counts the same commands, terms and
// indexes again, but never under the same proposer, whose ID ends with its process.
type history struct {
	mutex sync.Mutex
	// proposers is in order of sequence.
	proposers []*wire.Proposer
}

func (h *history) load(state *wire.RangeState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.proposers = state.Proposers
}

// countCommand records a command of proposerID in state. The commands of a recovery, and of wire version 2, have none.
func (h *history) countCommand(state *wire.RangeState, proposerID uint64) {
	if proposerID == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	last := h.getLastProposer()
	if last.GetId() == proposerID {
		last.Sequence++
		return
	}
	others := slices.DeleteFunc(slices.Clone(h.proposers), func(proposer *wire.Proposer) bool { return proposer.Id == proposerID })
	h.proposers = others[max(len(others)+1-maxProposerCount, 0):]
	h.proposers = append(h.proposers, &wire.Proposer{Id: proposerID, Sequence: last.GetSequence() + 1})
	state.Proposers = h.proposers
}

// getLastProposer requires mutex.
func (h *history) getLastProposer() *wire.Proposer {
	if len(h.proposers) == 0 {
		return nil
	}
	return h.proposers[len(h.proposers)-1]
}

// GetLastCommand identifies the last applied command, or returns nil. It needs no lock.
func (m *Machine) GetLastCommand() *wire.Proposer {
	m.history.mutex.Lock()
	defer m.history.mutex.Unlock()
	return m.history.getLastProposer().CloneVT()
}

// LacksCommand reports whether the machine is certain not to have applied command, a result of GetLastCommand. It needs no lock.
func (m *Machine) LacksCommand(command *wire.Proposer) bool {
	m.history.mutex.Lock()
	defer m.history.mutex.Unlock()
	proposers := m.history.proposers
	for _, proposer := range proposers {
		if proposer.Id == command.GetId() {
			return command.GetSequence() > proposer.Sequence
		}
	}
	return len(proposers) < maxProposerCount || command.GetSequence() >= proposers[0].Sequence
}
