package placement

import (
	"cmp"
	"math"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// loadTolerance is the relative change of a range's load that counts as noise.
const loadTolerance = 1.0 / 8

// loadTable holds the loads of the ranges by range ID. It ignores small changes, so that a steady load gives Plan
// a constant input. Noise would otherwise cross one of its thresholds from time to time, and cause an action.
type loadTable map[uint64]*wire.RangeLoad

// recordLoad takes the ownership of load.
func (t loadTable) recordLoad(rangeID uint64, load *wire.RangeLoad) {
	if known := t[rangeID]; known != nil && isWithinNoise(known, load) {
		known.SplitGroup = cmp.Or(load.SplitGroup, known.SplitGroup)
	} else {
		t[rangeID] = load
	}
}

func isWithinNoise(known, load *wire.RangeLoad) bool {
	difference := max(math.Abs(load.LeaderCores-known.LeaderCores), math.Abs(load.FollowerCores-known.FollowerCores))
	return load.LastGroup == known.LastGroup && difference <= loadTolerance*known.LeaderCores && math.Abs(load.SplitShare-known.SplitShare) <= loadTolerance
}
