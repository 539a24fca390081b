package statemachine

import (
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// ErrNotShared reports a command of several appends that had no effect, and decided none of them.
var ErrNotShared = errors.New("the appends must commit separately")

// applySharedAppends commits every request of the command, or changes nothing. Each gets the
// outcome that it would have had alone, except that all have one timestamp.
func (e *evaluation) applySharedAppends(commit *wire.CommitCommand) *Result {
	isListed := make(map[wire.RequestKey]bool, len(commit.SharedAppends))
	for _, shared := range commit.SharedAppends {
		// A retry can be in the same command as its first attempt.
		if isListed[shared.RequestId.GetKey()] || e.findDecision(shared.RequestId) != nil {
			return &Result{Err: ErrNotShared}
		}
		isListed[shared.RequestId.GetKey()] = true
	}
	e.writer.CostLimit = 0 // Validation has bounded the operations, and each outcome needs the header now.
	combined := e.evaluateCommit(commit).Outcome
	if combined.GetStatus() != wire.Outcome_COMMITTED {
		return &Result{Err: ErrNotShared}
	}
	result := &Result{Outcome: combined, SharedOutcomes: make([]*wire.Outcome, len(commit.SharedAppends))}
	endOffset := combined.Values[0].GetField(wire.ExtentFieldLength)
	for index, shared := range slices.Backward(commit.SharedAppends) {
		outcome := combined.CloneVT()
		outcome.Values[0].Fields[wire.ExtentFieldLength] = endOffset
		endOffset -= shared.Length
		result.SharedOutcomes[index] = outcome
		e.storeOutcome(shared.RequestId, outcome)
	}
	return result
}
