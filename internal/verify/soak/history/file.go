package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/anishathalye/porcupine"
)

// BlockCount is the maximum size of a modeled file. All offsets and sizes of
// the model count blocks, whose lengths in bytes the workload chooses.
const BlockCount = 12

// EditKind is a way to change a file.
type EditKind string

// The kinds of edits.
const (
	Write    EditKind = "write"
	Punch    EditKind = "punch"
	Truncate EditKind = "truncate"
)

// Edit changes the blocks [First, End), or truncates the file to End blocks.
type Edit struct {
	Kind       EditKind
	First, End int
	WriteID    uint32
}

// FileOperation is a change if it has Edits, a stat if IsStat, and otherwise a read.
type FileOperation struct {
	Call
	// Name is the interface that was used. It does not affect the check.
	Name string
	// Edits take effect in order, as one step.
	Edits []Edit

	IsStat bool
	Size   int

	// A read asked for the blocks [FirstBlock, EndBlock) and got WriteIDs, with 0 for a hole.
	FirstBlock, EndBlock int
	WriteIDs             []uint32
	// IsPrefix means that a fault ended the read early, so its length says nothing about the size.
	IsPrefix bool

	// settledCount is the number of failed changes of the same client that must precede this one.
	settledCount int
}

func (o FileOperation) String() string {
	switch {
	case len(o.Edits) > 0:
		return fmt.Sprintf("%v %s %v", o.Call, o.Name, o.Edits)
	case o.IsStat:
		return fmt.Sprintf("%v %s = %d", o.Call, o.Name, o.Size)
	default:
		return fmt.Sprintf("%v %s [%d, %d) = %v", o.Call, o.Name, o.FirstBlock, o.EndBlock, o.WriteIDs)
	}
}

type fileState struct {
	size int
	// writeIDs is 0 at and after size.
	writeIDs [BlockCount]uint32
	// failedClients has one rune for each change so far that failed with EIO: its client. It is sorted.
	failedClients string
}

// CheckFile checks that the calls on an initially empty file are linearizable.
func CheckFile(operations []FileOperation) error {
	var recorded []porcupine.Operation
	for _, operation := range operations {
		returnTime := int64(operation.End)
		if operation.Err != nil {
			if len(operation.Edits) == 0 {
				continue
			}
			returnTime = never
		}
		for _, other := range operations {
			if settles(other, operation) {
				returnTime = min(returnTime, int64(other.End))
			}
			if settles(operation, other) {
				operation.settledCount++
			}
		}
		recorded = append(recorded, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: returnTime})
	}
	return checkLinearizable(fileState{}, recorded, stepFile)
}

// settles reports whether failed can only take effect before later. A mount
// settles an EIO before its next change to the same file.
func settles(later, failed FileOperation) bool {
	return failed.isUnsettled() && later.Client == failed.Client && later.Start >= failed.End && later.Err == nil && len(later.Edits) > 0
}

func (o FileOperation) isUnsettled() bool { return len(o.Edits) > 0 && errors.Is(o.Err, syscall.EIO) }

func stepFile(state fileState, operation FileOperation) []fileState {
	if operation.IsStat {
		return allowIf(operation.Size == state.size, state)
	}
	if len(operation.Edits) == 0 {
		expected := state.writeIDs[min(operation.FirstBlock, state.size):min(operation.EndBlock, state.size)]
		if operation.IsPrefix {
			expected = expected[:min(len(expected), len(operation.WriteIDs))]
		}
		return allowIf(slices.Equal(expected, operation.WriteIDs), state)
	}
	if operation.isUnsettled() {
		state.failedClients = string(slices.Sorted(slices.Values(append([]rune(state.failedClients), rune(operation.Client)))))
	}
	if operation.settledCount > 0 && strings.Count(state.failedClients, string(rune(operation.Client))) < operation.settledCount {
		return nil
	}
	changed := state
	for _, edit := range operation.Edits {
		switch edit.Kind {
		case Write:
			for index := edit.First; index < edit.End; index++ {
				changed.writeIDs[index] = edit.WriteID
			}
			changed.size = max(changed.size, edit.End)
		case Punch:
			clear(changed.writeIDs[edit.First:edit.End])
		case Truncate:
			clear(changed.writeIDs[edit.End:])
			changed.size = edit.End
		}
	}
	if operation.Err != nil {
		return []fileState{changed, state}
	}
	return []fileState{changed}
}
