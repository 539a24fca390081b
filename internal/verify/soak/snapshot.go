package soak

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/verify/soak/history"
)

const (
	// maxRetainedSnapshotCount leaves the rounds under way room below the cluster's limit of 64.
	maxRetainedSnapshotCount = 32
	// clockSkewFlag stays below the offset at which a node ignores its own clock.
	clockSkewFlag = "--node-flag=--simulated-clock-skew=500ms"
	snapshotEvent = "snapshots checked"
)

var snapshotWorkloads = []workloadSchedule{
	{"snapshot-tree", time.Second, 2, executeTreeSnapshot},
	{"snapshot-sequence", time.Second, 2, executeSequenceSnapshot},
}

// listWorkloads returns the schedules of a run without overload.
func listWorkloads(takesSnapshots bool) []workloadSchedule {
	if takesSnapshots {
		return slices.Concat(workloads, snapshotWorkloads)
	}
	return workloads
}

// roundSnapshot is the snapshot of one round, and has the name of its directory.
type roundSnapshot struct {
	round       *round
	creation    history.Call
	hasReturned atomic.Bool
	// firstObservation is empty until the snapshot has been read.
	firstObservation string
}

// create returns when the command has. Even a failed one can leave a snapshot, so the round always deletes it.
func (s *roundSnapshot) create() {
	s.round.cleanups = append(s.round.cleanups, func() {
		s.round.retry(func(*client) bool {
			_, err := s.round.run.cluster.RunCommand(nil, "snapshot", "delete", s.round.directory)
			return err == nil || strings.Contains(err.Error(), "snapshot does not exist")
		})
	})
	_, s.creation = s.round.newClient(noMount).runCommand(nil, "snapshot", "create", s.round.directory)
	s.hasReturned.Store(true)
}

// getName returns the name, in the directory of the round, that name has in the snapshot.
func (s *roundSnapshot) getName(name string) string {
	return ".snapshots/" + s.round.directory + "/" + name
}

// recordObservation checks that every read of the snapshot gives the same result.
func (s *roundSnapshot) recordObservation(result any) {
	observation := fmt.Sprint(result)
	if s.firstObservation == "" {
		s.firstObservation = observation
		s.round.run.report.addCount(snapshotEvent, 1)
	} else if observation != s.firstObservation {
		s.round.addViolation(fmt.Errorf("the snapshot has changed from %s to %s", s.firstObservation, observation))
	}
}

// getOutcome permits a second verification while few snapshots await one.
func (s *roundSnapshot) getOutcome(verify func(*client) bool) outcome {
	slots := s.round.run.retainedSnapshots
	if !slots.TryAcquire(1) {
		return outcome{verify: verify}
	}
	s.round.cleanups = append(s.round.cleanups, func() { slots.Release(1) })
	return outcome{verify: verify, sizeBytes: 1}
}
