package history

import (
	"cmp"
	"fmt"
	"slices"
)

// Increment is one critical section: it takes an exclusive lock, reads Value
// from a counter, and writes Value+1.
type Increment struct {
	Lock, Write Call
	Value       uint64
}

// CheckCounter checks mutual exclusion and fencing on a counter that began at
// 0, and had finalValue after all increments returned. A successful write
// proves that the lock was held from its grant until the write began.
func CheckCounter(increments []Increment, finalValue uint64) error {
	acknowledged := slices.DeleteFunc(slices.Clone(increments), func(increment Increment) bool { return increment.Write.Err != nil })
	slices.SortFunc(acknowledged, func(a, b Increment) int { return cmp.Compare(a.Lock.End, b.Lock.End) })
	// Each failed write can explain one skipped value.
	failedCount := uint64(len(increments) - len(acknowledged))
	var previous Increment
	var nextValue uint64
	for _, increment := range append(acknowledged, Increment{Lock: Call{Start: never, End: never}, Value: finalValue}) {
		if increment.Lock.End < previous.Write.Start {
			return fmt.Errorf("lock %v was granted between lock %v and its successful write %v", increment.Lock, previous.Lock, previous.Write)
		}
		if increment.Value < nextValue || increment.Value > nextValue+failedCount {
			return fmt.Errorf("the counter is %d after write %v, expected %d to %d", increment.Value, previous.Write, nextValue, nextValue+failedCount)
		}
		failedCount -= increment.Value - nextValue
		previous, nextValue = increment, increment.Value+1
	}
	return nil
}
