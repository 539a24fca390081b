package simulation

import (
	"math/rand/v2"
	"time"
)

func drawBool(probability float64) bool { return rand.Float64() < probability }

func drawElement[T any](elements ...T) T { return elements[rand.IntN(len(elements))] }

// drawSubset keeps each element with probability, and at least one.
func drawSubset[T any](probability float64, elements ...T) []T {
	var subset []T
	for _, element := range elements {
		if drawBool(probability) {
			subset = append(subset, element)
		}
	}
	if len(subset) == 0 {
		return []T{drawElement(elements...)}
	}
	return subset
}

// drawDuration returns a duration below limit, and prefers short ones.
func drawDuration(limit time.Duration) time.Duration { return rand.N(limit) >> rand.IntN(3) }
