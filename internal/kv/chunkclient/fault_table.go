package chunkclient

import (
	"sync"
	"time"
)

// A node whose fault recurs between minFaultGap and maxFaultGap after the last one is avoided for avoidancePeriod.
// A single fault may be a pause or a reset connection, and must not multiply the traffic of a saturated network.
const (
	minFaultGap     = 200 * time.Millisecond
	maxFaultGap     = 4 * time.Second
	avoidancePeriod = 2 * time.Second
)

// faultTable holds the last fault of one kind for each node. It is safe for concurrent use.
type faultTable struct {
	// faults maps a node ID to its fault.
	faults sync.Map
}

type fault struct {
	time       time.Time
	isRepeated bool
}

func (h *faultTable) recordFault(nodeID uint64) {
	gap := maxFaultGap
	if previous, exists := h.faults.Load(nodeID); exists {
		gap = time.Since(previous.(fault).time)
	}
	if gap >= minFaultGap {
		h.faults.Store(nodeID, fault{time.Now(), gap < maxFaultGap})
	}
}

func (h *faultTable) hasRepeatedFault(nodeID uint64) bool {
	last, exists := h.faults.Load(nodeID)
	return exists && last.(fault).isRepeated && time.Since(last.(fault).time) < avoidancePeriod
}
