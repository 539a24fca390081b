package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// generateHistory returns a legal history, in which each call overlaps up to 2*overlapCount others.
func generateHistory(random *rand.Rand, callCount int, overlapCount int64, unknownProbability float64, drawOperation func(index int) operation) (calls []call) {
	var current state
	for index := range callCount {
		recorded := call{operation: drawOperation(index), startTime: int64(index) - random.Int64N(overlapCount), endTime: int64(index) + random.Int64N(overlapCount)}
		after, result := recorded.apply(current)
		recorded.result, recorded.isUnknown = result, !recorded.isReadOnly() && random.Float64() < unknownProbability
		if recorded.isUnknown && random.IntN(2) == 0 {
			recorded.endTime = math.MaxInt64
		}
		if !recorded.isUnknown || random.IntN(2) == 0 {
			current = after
		}
		calls = append(calls, recorded)
	}
	return calls
}

func drawFileOperation(random *rand.Rand, index int, actions ...fileAction) operation {
	return fileOperation{steps: []fileStep{{actions[random.IntN(len(actions))], random.IntN(3), 1 + random.IntN(3), uint64(3*index + 1)}}}
}

func checkWithPorcupine(calls []call) verdict {
	var operations []porcupine.Operation
	for _, recorded := range calls {
		operations = append(operations, porcupine.Operation{Input: recorded, Call: recorded.startTime, Return: recorded.endTime})
	}
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{state(nil)} },
		Equal: func(left, right any) bool { return slices.Equal(left.(state), right.(state)) },
		Step: func(before, input, _ any) []any {
			if after, result := input.(call).apply(before.(state)); input.(call).isUnknown {
				return []any{before, after}
			} else if result == input.(call).result {
				return []any{after}
			}
			return nil
		},
	}
	if porcupine.CheckOperations(model.ToModel(), operations) {
		return verdictLinearizable
	}
	return verdictIllegal
}

func TestSearchAgreesWithPorcupine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawLocation := func() location { return location{1, byte('a' + random.IntN(2))} }
	for name, drawOperation := range map[string]func(int) operation{
		"file": func(index int) operation {
			return drawFileOperation(random, index, actionWrite, actionWrite, actionAppend, actionTruncate, actionPunch, actionStat, actionRead, actionRead)
		},
		"namespace": func(index int) operation {
			action := []namespaceAction{actionCreate, actionUnlink, actionRename, actionLookup, actionList}[random.IntN(5)]
			return namespaceOperation{action: action, source: drawLocation(), target: drawLocation(), tag: inodeTag(6 + 2*index)}
		},
	} {
		counts := map[verdict]int{}
		for range 5000 {
			calls := generateHistory(random, 12, 3, 0.2, drawOperation)
			first, second := &calls[random.IntN(len(calls))], &calls[random.IntN(len(calls))]
			first.startTime, first.endTime, second.startTime, second.endTime = second.startTime, second.endTime, first.startTime, first.endTime
			actual, _, _ := findLinearization(calls)
			require.Equal(t, checkWithPorcupine(calls), actual, "%#v", calls)
			counts[actual]++
		}
		require.Greater(t, min(counts[verdictLinearizable], counts[verdictIllegal]), 1000, name)
	}
}

func TestSearchDecidesManyOverlappingCalls(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	actions := append(slices.Repeat([]fileAction{actionStat, actionRead}, 4), actionWrite, actionAppend)
	calls := generateHistory(random, 500, 40, 0, func(index int) operation { return drawFileOperation(random, index, actions...) })
	result, _, _ := findLinearization(calls)
	require.Equal(t, verdictLinearizable, result)

	stale := call{operation: newFileOperation(actionStat, 0, 0), startTime: 1000, endTime: 1001, result: "0"}
	result, blocked, _ := findLinearization(append(calls, stale))
	require.Equal(t, verdictIllegal, result)
	require.Equal(t, stale, blocked)
}
