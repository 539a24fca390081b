package statemachine

import "github.com/nereidfs/nereid/internal/net/wire"

const (
	// maxFilterSenderCount bounds the memory of an outcomeFilter. It exceeds the number of mounts that
	// may write to one range, because each overflow makes the next requests look up their outcomes.
	maxFilterSenderCount = 4096
	sequenceWindowLength = 64
)

// outcomeFilter proves for most new requests that the range stores no outcome of
// theirs. The lookup of an absent row would visit every level of the engine.
//
// Every stored ID has a timestamp of at most baseTimestamp, or is covered by the
// window of its sender. The filter is not replicated, because it changes no result.
type outcomeFilter struct {
	baseTimestamp int64
	windows       map[uint64]sequenceWindow
	// maxTimestamp is the highest timestamp of an ID that was added.
	maxTimestamp int64
}

// sequenceWindow covers the sequence numbers that were added, and all that are at least
// sequenceWindowLength below lastSequence. Concurrent requests of a sender apply in any order.
type sequenceWindow struct {
	lastSequence uint64
	// Bit i of addedBits stands for lastSequence-i.
	addedBits uint64
}

func (f *outcomeFilter) mayContain(id *wire.RequestID) bool {
	if id.GetTimestamp() <= f.baseTimestamp {
		return true
	}
	window := f.windows[id.GetSenderId()]
	distance := window.lastSequence - id.GetSequence()
	return id.GetSequence() <= window.lastSequence && (distance >= sequenceWindowLength || window.addedBits>>distance&1 != 0)
}

// dropWindows frees the memory of the filter.
func (f *outcomeFilter) dropWindows() {
	f.baseTimestamp, f.windows = max(f.baseTimestamp, f.maxTimestamp), nil
}

func (f *outcomeFilter) addID(id *wire.RequestID) {
	window, hasSender := f.windows[id.GetSenderId()]
	if !hasSender && len(f.windows) == maxFilterSenderCount {
		f.dropWindows()
	}
	if f.windows == nil {
		f.windows = map[uint64]sequenceWindow{}
	}
	lastSequence := max(window.lastSequence, id.GetSequence())
	addedBits := window.addedBits<<(lastSequence-window.lastSequence) | 1<<(lastSequence-id.GetSequence())
	f.windows[id.GetSenderId()] = sequenceWindow{lastSequence: lastSequence, addedBits: addedBits}
	f.maxTimestamp = max(f.maxTimestamp, id.GetTimestamp())
}
