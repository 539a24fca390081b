package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func TestUndecidedErrorListsEveryCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := []Call{{Client: 1, End: time.Second}, {Client: 2, End: time.Minute}}
		var operations []porcupine.Operation
		for _, call := range calls {
			operations = append(operations, porcupine.Operation{Input: call, Return: int64(call.End)})
		}
		defer time.Sleep(10 * searchTimeout) // The search outlives its timeout.
		err := checkLinearizable(0, operations, func(state int, _ Call) []int {
			time.Sleep(2 * searchTimeout)
			return []int{state}
		})
		require.ErrorIs(t, err, ErrUndecided)
		for _, call := range calls {
			require.ErrorContains(t, err, call.String())
		}
	})
}
