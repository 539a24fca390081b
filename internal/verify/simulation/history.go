package simulation

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"maps"
	"math"
	"slices"
	"time"
)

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
	s.checkCallError(c, input, startTime, err)
	return err
}

// checkLinearizability returns the steps of its longest search. An undecided history is a violation, because it may hide one.
func (h *history) checkLinearizability(reportViolation func(property, format string, arguments ...any)) (longestStepCount int) {
	for _, object := range slices.Sorted(maps.Keys(h.callsByObject)) {
		result, blocked, stepCount := checkCalls(h.callsByObject[object])
		if longestStepCount = max(longestStepCount, stepCount); result != verdictLinearizable {
			reportViolation("linearizability", "the history of %s is %s: no order was found for call %d-%d of %s: %v -> %s",
				object, result, blocked.startTime, blocked.endTime, blocked.client, blocked.operation, blocked.result)
		}
	}
	return longestStepCount
}

// checkCalls is findLinearization for calls as they were recorded.
func checkCalls(calls []call) (result verdict, blocked call, stepCount int) {
	calls = slices.Clone(calls)
	for index := range calls {
		calls[index].endTime = findDeadline(calls[index], calls[index+1:])
	}
	return findLinearization(resolveAppends(calls))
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
