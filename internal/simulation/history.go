package simulation

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// maxStepCount bounds the search for a linearization of one object. Unlike a timeout, it replays.
const maxStepCount = 3_000_000

// state is the value of a file or of the namespace. It is immutable, and empty at first.
type state []uint64

// operation is the input of a call, with its sequential specification.
type operation interface {
	fmt.Stringer
	apply(before state) (after state, result string)
	isReadOnly() bool
	// getInode returns an inode that the call certainly uses.
	getInode() uint64
}

// call is one element of a history. Its times are positions in the order of all events.
type call struct {
	operation
	client             string
	startTime, endTime int64
	result             string
	isUnknown          bool
}

type history struct {
	lastEventTime           int64
	callsByObject           map[string][]call
	callCount, unknownCount int
	digest                  hash.Hash
}

func newHistory() *history {
	return &history{callsByObject: map[string][]call{}, digest: sha256.New()}
}

// recordEvent adds a line to the digest and to the log.
func (s *simulation) recordEvent(format string, arguments ...any) {
	line := fmt.Sprintf(format, arguments...)
	fmt.Fprintln(s.history.digest, time.Now().UnixNano(), line)
	s.logger.Info(line)
}

// recordCall runs execute, and adds it to the history of object. An error of execute means an unknown outcome.
func (s *simulation) recordCall(c *client, object string, input operation, execute func() (result string, err error)) error {
	h := s.history
	h.lastEventTime++
	recorded, startTime := call{operation: input, client: c.Name, startTime: h.lastEventTime}, time.Now()
	result, err := execute()
	h.lastEventTime++
	recorded.endTime, recorded.result, recorded.isUnknown = h.lastEventTime, result, err != nil
	if h.callCount++; err != nil {
		h.unknownCount++
		result = "unknown: " + err.Error()
	}
	if err == nil || !input.isReadOnly() {
		h.callsByObject[object] = append(h.callsByObject[object], recorded)
	}
	s.recordEvent("call %d-%d (%v) %s %s: %v -> %s", recorded.startTime, recorded.endTime, time.Since(startTime), c.Name, object, input, result)
	s.checkError(c, input, err)
	return err
}

// checkLinearizability returns the number of objects whose search exceeded maxStepCount.
func (h *history) checkLinearizability(reportViolation func(property, format string, arguments ...any)) (undecidedCount int) {
	for _, object := range slices.Sorted(maps.Keys(h.callsByObject)) {
		switch result, blocked := checkCalls(h.callsByObject[object]); result {
		case porcupine.Illegal:
			reportViolation("linearizability", "%s: no order explains call %d-%d of %s: %v -> %s",
				object, blocked.startTime, blocked.endTime, blocked.client, blocked.operation, blocked.result)
		case porcupine.Unknown:
			undecidedCount++
		}
	}
	return undecidedCount
}

// checkCalls also returns the call that ends first among those that the model never accepted.
func checkCalls(calls []call) (porcupine.CheckResult, call) {
	operations := make([]porcupine.Operation, len(calls))
	for index, recorded := range calls {
		operations[index] = porcupine.Operation{Input: index, Call: recorded.startTime, Return: findDeadline(recorded, calls[index+1:])}
	}
	stepCount, wasAccepted := 0, make([]bool, len(calls))
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{state(nil)} },
		Equal: func(left, right any) bool { return slices.Equal(left.(state), right.(state)) },
		Step: func(before, input, _ any) []any {
			if stepCount++; stepCount > maxStepCount {
				return nil
			}
			index := input.(int)
			after, result := calls[index].apply(before.(state))
			if !calls[index].isUnknown && result != calls[index].result {
				return nil
			}
			if wasAccepted[index] = true; calls[index].isUnknown {
				return []any{before, after}
			}
			return []any{after}
		},
	}
	switch {
	case porcupine.CheckOperations(model.ToModel(), operations):
		return porcupine.Ok, call{}
	case stepCount > maxStepCount:
		return porcupine.Unknown, call{}
	}
	if index := slices.Index(wasAccepted, false); index >= 0 {
		return porcupine.Illegal, calls[index]
	}
	return porcupine.Illegal, calls[len(calls)-1]
}

// findDeadline returns the time by which recorded has taken effect, if it ever does.
// A client settles an unknown outcome before its next call on the inode.
func findDeadline(recorded call, laterCalls []call) int64 {
	if !recorded.isUnknown {
		return recorded.endTime
	}
	for _, later := range laterCalls {
		if !later.isUnknown && later.client == recorded.client && later.getInode() == recorded.getInode() && later.startTime > recorded.endTime {
			return later.endTime
		}
	}
	return math.MaxInt64
}
