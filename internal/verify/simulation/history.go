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

// maxStepCount bounds the transitions and comparisons in the search for a linearization of one object. Unlike a timeout, it replays.
const maxStepCount = 20_000_000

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

// settles reports whether unknown can no longer take effect once c has returned.
func (c call) settles(unknown call) bool {
	return !c.isUnknown && c.client == unknown.client && c.getInode() == unknown.getInode() && c.startTime > unknown.endTime
}

// findCallToSettle returns an operation whose inode the client should read instead of making another change, or nil.
// The search for a linearization is exponential in the number of unknown outcomes that overlap.
func (s *simulation) findCallToSettle(c *client, object string) operation {
	unsettledCount := 0
	for _, other := range s.clients {
		unsettledCount += len(other.unsettledCalls[object])
	}
	if unsettled := c.unsettledCalls[object]; len(unsettled) > 0 && (unsettledCount > 2 || drawBool(0.7)) {
		return unsettled[0].operation
	}
	return nil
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
		c.unsettledCalls[object] = slices.DeleteFunc(c.unsettledCalls[object], recorded.settles)
		if err != nil {
			c.unsettledCalls[object] = append(c.unsettledCalls[object], recorded)
		}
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
	calls = slices.Clone(calls)
	for index := range calls {
		calls[index].endTime = findDeadline(calls[index], calls[index+1:])
	}
	calls = resolveAppends(calls)
	operations := make([]porcupine.Operation, len(calls))
	for index, recorded := range calls {
		operations[index] = porcupine.Operation{Input: index, Call: recorded.startTime, Return: recorded.endTime}
	}
	stepCount, wasAccepted := 0, make([]bool, len(calls))
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state(nil)} },
		Equal: func(left, right any) bool {
			stepCount++
			return slices.Equal(left.(state), right.(state))
		},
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
func findDeadline(recorded call, laterCalls []call) int64 {
	if !recorded.isUnknown {
		return recorded.endTime
	}
	for _, later := range laterCalls {
		if later.settles(recorded) {
			return later.endTime
		}
	}
	return math.MaxInt64
}
