package liveness

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/quorum"
)

// MaxClockOffset is the largest tolerated difference of wall clocks. It exceeds
// Duration, because the delay of a heartbeat is part of the measured offset.
const MaxClockOffset = 2 * time.Second

// IsClockSkewed reports whether the median wall clock of a node and its peers is
// more than MaxClockOffset from the node's own.
func IsClockSkewed(peerOffsets []time.Duration) bool {
	var aheadCount, behindCount int
	for _, offset := range peerOffsets {
		if offset > MaxClockOffset {
			aheadCount++
		} else if offset < -MaxClockOffset {
			behindCount++
		}
	}
	return quorum.IsMajority(max(aheadCount, behindCount), len(peerOffsets)+1)
}
