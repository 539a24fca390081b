package runner

import "fmt"

// seedsPerUndecidedHistory allows about six times the usual share of undecided seeds, which is 1 in 3,000.
const seedsPerUndecidedHistory = 500

// CheckUndecidedSeeds fails a run of runCount seeds that left too many histories unchecked.
// A bug that causes unknown outcomes could otherwise hide every violation.
func CheckUndecidedSeeds(undecidedSeeds []uint64, runCount int) error {
	if limit := 1 + runCount/seedsPerUndecidedHistory; len(undecidedSeeds) > limit {
		return fmt.Errorf("%d of %d seeds had an undecided history, and the limit is %d: %v", len(undecidedSeeds), runCount, limit, undecidedSeeds)
	}
	return nil
}
