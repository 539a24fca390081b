package kvserver

import (
	"context"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// maxObservationGap is the time between two sweeps of a range above which its leader was paused or did not lead.
const maxObservationGap = 4 * sweepInterval

// reconnectionMargin allows for the age of the last heartbeat before an isolation, and for a new connection after it.
const reconnectionMargin = 5 * time.Second

// availabilityTracker remembers since when a replica has led without an interruption. A client cannot send
// heartbeats during an outage, so their absence counts only once the range has been available for activityTimeout.
type availabilityTracker struct {
	mutex                      sync.Mutex
	startTime, observationTime time.Duration
	hasObservation             bool
}

// isContinuouslyAvailable reports whether the replica has led for activityTimeout. Only a leader calls it, at least in each sweep.
func (r *rangeServer) isContinuouslyAvailable() bool {
	t := &r.availability
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := r.store.clock.source.ReadMonotonic()
	if !t.hasObservation || now-t.observationTime > maxObservationGap {
		t.startTime = now
	}
	t.observationTime, t.hasObservation = now, true
	return now-t.startTime >= activityTimeout
}

// isAbandoned reports whether the client of the undecided request id has stopped its heartbeats, given the timestamp of the last one.
func (r *rangeServer) isAbandoned(ctx context.Context, group uint64, id *wire.RequestID, heartbeatTimestamp int64) (bool, error) {
	// A client's calls wait through an isolation for its call timeout, so its transactions must too.
	extension := max(time.Duration(id.CallTimeoutSeconds)*time.Second+reconnectionMargin-activityTimeout, 0)
	if !r.isContinuouslyAvailable() || heartbeatTimestamp >= r.store.clock.getPastTimestamp(activityTimeout)-int64(extension) {
		return false, nil
	}
	// A leader whose followers have stalled disks serves reads, while the heartbeats wait in its log. This command follows them.
	if _, err := r.proposeCommand(ctx, &wire.Command{Group: group, Body: &wire.Command_Forget{Forget: &wire.ForgetCommand{}}}); err != nil {
		return false, err
	}
	outcome, err := r.readOutcome(ctx, group, id)
	return outcome.GetTimestamp() <= heartbeatTimestamp, err
}
