package liveness

import (
	"slices"
	"time"
)

// Observation is what a node knows of one wall clock. Its times are on the node's monotonic clock.
type Observation struct {
	// Origin is the latest one, as WallClock defines it.
	Origin int64
	// IsKnown is false until the first RecordOrigin.
	IsKnown bool
	// The clock had about that origin from startTime to endTime, unless startTime is the later.
	startTime, endTime time.Duration
	recordTime         time.Duration
}

// RecordOrigin adds a reading that was taken between minReadTime and now.
func (o *Observation) RecordOrigin(origin int64, minReadTime, now time.Duration) {
	if !o.IsKnown || now-o.recordTime > Duration || time.Duration(origin-o.Origin).Abs() > MaxClockOffset {
		o.startTime = now
	}
	o.Origin, o.IsKnown, o.endTime, o.recordTime = origin, true, minReadTime, now
}

// isMoveConfirmed reports whether most clocks were at nextOrigin or beyond it at one instant.
// The latest readings are not enough, because one clock can be corrected before another goes wrong.
func isMoveConfirmed(observations []Observation, origin, nextOrigin int64) bool {
	var startTimes, endTimes []time.Duration
	for _, o := range observations {
		confirmsIncrease := origin < nextOrigin && nextOrigin <= o.Origin
		confirmsDecrease := o.Origin <= nextOrigin && nextOrigin < origin
		if o.startTime <= o.endTime && (confirmsIncrease || confirmsDecrease) {
			startTimes, endTimes = append(startTimes, o.startTime), append(endTimes, o.endTime)
		}
	}
	slices.Sort(startTimes)
	slices.Sort(endTimes)
	for index, startTime := range startTimes {
		if endedCount, _ := slices.BinarySearch(endTimes, startTime); 2*(index+1-endedCount) > len(observations) {
			return true
		}
	}
	return nextOrigin == origin
}
