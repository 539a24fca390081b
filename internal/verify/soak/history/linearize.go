package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = time.Minute
	// never is the return time of a call that can take effect arbitrarily late.
	never = math.MaxInt64
)

// ErrUndecided means that the search for a linearization timed out. The error that wraps it lists the history.
var ErrUndecided = errors.New("the search for a linearization timed out")

// checkLinearizable returns nil if some order of operations is legal for step,
// which returns the possible successors of a state. Otherwise the error lists
// the longest legal order and the operations that could not follow it.
func checkLinearizable[State comparable, Operation fmt.Stringer](initial State, operations []porcupine.Operation, step func(State, Operation) []State) error {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{initial} },
		Step: func(state, input, _ any) (successors []any) {
			for _, successor := range step(state.(State), input.(Operation)) {
				successors = append(successors, successor)
			}
			return successors
		},
	}
	switch porcupine.CheckOperationsTimeout(model.ToModel(), operations, searchTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("%w\ninitial state: %v\ncalls, by return time:\n%s", ErrUndecided, initial, formatOperations(sortByReturn(operations)))
	}

	_, information := porcupine.CheckOperationsVerbose(model.ToModel(), operations, searchTimeout)
	var longest []int
	for _, order := range information.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "initial state: %v\nlongest legal order:\n", initial)
	for _, index := range longest {
		fmt.Fprintf(&text, "  %v\n", operations[index].Input)
	}
	var remaining []porcupine.Operation
	for index, operation := range operations {
		if !slices.Contains(longest, index) {
			remaining = append(remaining, operation)
		}
	}
	remaining = sortByReturn(remaining)
	return fmt.Errorf("not linearizable at %v\n%sremaining calls, by return time:\n%s", remaining[0].Input, &text, formatOperations(remaining))
}

func sortByReturn(operations []porcupine.Operation) []porcupine.Operation {
	return slices.SortedFunc(slices.Values(operations), func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
}

func formatOperations(operations []porcupine.Operation) string {
	var text strings.Builder
	for _, operation := range operations {
		fmt.Fprintf(&text, "  %v\n", operation.Input)
	}
	return text.String()
}

// allowIf returns state as the only successor if isLegal, and otherwise none.
func allowIf[State any](isLegal bool, state State) []State {
	if !isLegal {
		return nil
	}
	return []State{state}
}
