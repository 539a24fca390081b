package soak

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// stallLimit is the longest that a call may take while at most one node is faulty.
	stallLimit = 2 * time.Second
	// lockWaitLimit adds the time within which the locks of a dead mount are released.
	lockWaitLimit = 15*time.Second + stallLimit
	// noMount is the mount index of a command, and of a fault that affects nodes.
	noMount = -1
	// ongoing is the end of a fault from which the cluster has not yet recovered.
	ongoing = time.Duration(math.MaxInt64)
)

// faultInterval lasts from before a fault is injected until the cluster has recovered from it.
type faultInterval struct {
	name       string
	start, end time.Duration
	// breaksMajority is true if several nodes are faulty.
	breaksMajority bool
	mountIndex     int
	// killsMount is true if the fault ends the process of mount mountIndex.
	killsMount bool
}

// timeline records the faults, which never overlap, in order.
type timeline struct {
	mutex  sync.Mutex
	faults []faultInterval
}

func (t *timeline) beginFault(fault faultInterval) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fault.end = ongoing
	t.faults = append(t.faults, fault)
}

func (t *timeline) endFault(end time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.faults[len(t.faults)-1].end = end
}

func (t *timeline) listOverlapping(call history.Call) (faults []faultInterval) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, fault := range slices.Backward(t.faults) {
		if fault.end < call.Start {
			break
		}
		if fault.start <= call.End {
			faults = append(faults, fault)
		}
	}
	return faults
}

// isCutOff reports whether the client of call may have been unable to reach a majority during it.
func (t *timeline) isCutOff(call history.Call) bool {
	return slices.ContainsFunc(t.listOverlapping(call), func(fault faultInterval) bool {
		return fault.breaksMajority || fault.mountIndex != noMount && fault.mountIndex == call.Mount
	})
}

// isMountKilled reports whether a fault killed the mount of call during it.
func (t *timeline) isMountKilled(call history.Call) bool {
	return slices.ContainsFunc(t.listOverlapping(call), func(fault faultInterval) bool {
		return fault.killsMount && fault.mountIndex == call.Mount
	})
}

// getFaultName names the earliest fault that overlaps call.
func (t *timeline) getFaultName(call history.Call) string {
	faults := t.listOverlapping(call)
	if len(faults) == 0 {
		return "no fault"
	}
	return faults[len(faults)-1].name
}

// checkAvailability returns an error if call failed or exceeded limit although its client could reach a majority.
func (t *timeline) checkAvailability(call history.Call, limit time.Duration) error {
	duration := call.End - call.Start
	if !call.IsIndeterminate() && duration <= limit || t.isCutOff(call) {
		return nil
	}
	return fmt.Errorf("%v took %v during %s", call, duration.Round(time.Millisecond), t.getFaultName(call))
}
