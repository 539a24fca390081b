package backoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/base/backoff"
)

func TestDelayDoublesUpToTheMaximum(t *testing.T) {
	exponential := backoff.Exponential{Initial: time.Second, Max: 5 * time.Second}
	for doublingCount, expectedSeconds := range map[int]float64{-1: 1, 0: 1, 1: 2, 2: 4, 3: 5, 1000: 5} {
		assert.InDelta(t, expectedSeconds, exponential.GetDelay(doublingCount).Seconds(), 0)
		assert.InDelta(t, 0.75*expectedSeconds, exponential.DrawDelay(doublingCount).Seconds(), 0.25*expectedSeconds)
	}
}
