package statemachine

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// minPrefetchShare is the least number of commands for one goroutine.
	minPrefetchShare = 8
	// maxPrefetchedKeyCount covers the keys of a create, a rename or an unlink.
	maxPrefetchedKeyCount = 16
)

// decodedCommand is the result of decodeCommand for encoded.
type decodedCommand struct {
	encoded []byte
	command *wire.Command
	err     error
}

// decodeCommand returns a command whose keys and data alias encoded, a part of an immutable log entry.
func decodeCommand(encoded []byte) (*wire.Command, error) {
	command := &wire.Command{}
	return command, cmp.Or(command.UnmarshalVTUnsafe(encoded), wire.CheckKnown(command))
}

// PrefetchCommands decodes the next commands and caches their keys, in parallel. Both are most of the time of a create.
func (m *Machine) PrefetchCommands(descriptor *wire.RangeDescriptor, commands [][]byte) {
	m.prefetched = make([]decodedCommand, len(commands))
	for index, encoded := range commands {
		m.prefetched[index].encoded = encoded
	}
	var workers sync.WaitGroup
	for share := range slices.Chunk(m.prefetched, max(minPrefetchShare, len(commands)/runtime.GOMAXPROCS(0))) {
		workers.Go(func() { m.prefetchShare(descriptor, share) })
	}
	workers.Wait()
}

func (m *Machine) prefetchShare(descriptor *wire.RangeDescriptor, share []decodedCommand) {
	reader := m.GetCache().NewReader(m.engine)
	for index := range share {
		decoded := &share[index]
		decoded.command, decoded.err = decodeCommand(decoded.encoded)
		operations := decoded.command.GetCommit().GetOperations()
		for _, operation := range operations[:min(len(operations), maxPrefetchedKeyCount)] {
			if descriptor.ContainsGroup(operation.Group) {
				reader.Get(operation.Group, operation.Key)
			}
		}
	}
}

// takeCommand is decodeCommand, unless PrefetchCommands has done that.
func (m *Machine) takeCommand(encoded []byte) (*wire.Command, error) {
	prefetched := m.prefetched
	if m.prefetched = nil; len(prefetched) == 0 || !bytes.Equal(prefetched[0].encoded, encoded) {
		return decodeCommand(encoded)
	}
	if len(prefetched) > 1 {
		m.prefetched = prefetched[1:]
	}
	return prefetched[0].command, prefetched[0].err
}
