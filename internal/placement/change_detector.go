package placement

import (
	"maps"
	"time"
)

// The sizes are changing until they have stayed within changePercent of their total for settlingDuration.
const (
	changePercent    = 2
	settlingDuration = 15 * time.Second
)

// changeDetector compares the sizes of the ranges with those at the last change.
type changeDetector struct {
	referenceBytes map[uint64]int64
	changeTime     time.Time
}

// observeSizes reports whether the sizes, which are indexed by range ID, are changing.
func (d *changeDetector) observeSizes(sizeBytes map[uint64]int64, now time.Time) bool {
	var totalBytes, changedBytes int64
	for rangeID, size := range sizeBytes {
		totalBytes += size
		changedBytes += max(size-d.referenceBytes[rangeID], d.referenceBytes[rangeID]-size)
	}
	if changedBytes > totalBytes/100*changePercent {
		d.referenceBytes, d.changeTime = maps.Clone(sizeBytes), now
	}
	return now.Sub(d.changeTime) < settlingDuration
}
