// Package backoff computes the delays between repeated attempts.
package backoff

import (
	"math/rand/v2"
	"time"
)

// Exponential is a delay that starts at Initial and doubles up to Max.
type Exponential struct {
	Initial, Max time.Duration
}

// GetDelay returns Initial after doublingCount doublings. A negative doublingCount counts as 0.
func (e Exponential) GetDelay(doublingCount int) time.Duration {
	if doublingCount = max(doublingCount, 0); e.Initial > e.Max>>doublingCount {
		return e.Max
	}
	return e.Initial << doublingCount
}

// DrawDelay returns a random duration in the upper half of GetDelay, so that callers that fail together do not retry together.
func (e Exponential) DrawDelay(doublingCount int) time.Duration {
	halfDelay := e.GetDelay(doublingCount) / 2
	return halfDelay + rand.N(halfDelay+1)
}
