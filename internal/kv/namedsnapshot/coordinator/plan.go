package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// creationTimeout is the time after which a failed attempt is not repeated.
	creationTimeout = time.Minute
	// failureLifetime is how long a FAILED element stays in the catalog. The schedule then tries again.
	failureLifetime = 2 * time.Minute
)

var errLacksSpace = fmt.Errorf("less than %d%% of the cluster's space is available", namedsnapshot.MinAvailablePercent)

// planInputs is what the rules know apart from the catalog.
type planInputs struct {
	now        time.Time
	lacksSpace bool
	// refusal, if not nil, prevents creations.
	refusal error
}

// advanceCatalog makes the changes that need no answer of a range. catalog has version.
// It returns the snapshots that the schedule deletes. A lack of space deletes none: ENOSPC loses no data, and a deletion does.
func advanceCatalog(catalog *wire.SnapshotCatalog, version int64, current planInputs) (surplus []*wire.NamedSnapshot) {
	if catalog.LacksSpace = current.lacksSpace; current.lacksSpace {
		current.refusal = errLacksSpace
	}
	catalog.Snapshots = slices.DeleteFunc(catalog.Snapshots, func(snapshot *wire.NamedSnapshot) bool {
		return snapshot.State == wire.NamedSnapshot_FAILED && getStateAge(snapshot, current.now) >= failureLifetime
	})
	for _, snapshot := range catalog.Snapshots {
		if snapshot.State == wire.NamedSnapshot_CREATING && current.refusal != nil {
			failCreation(snapshot, current.refusal, current.now)
		}
	}
	return applySchedule(catalog, version, current)
}

// getStateAge also counts a step of the clock into the past, which must not prolong a state.
func getStateAge(snapshot *wire.NamedSnapshot, now time.Time) time.Duration {
	return now.Sub(time.Unix(0, snapshot.StateTime)).Abs()
}

func failCreation(snapshot *wire.NamedSnapshot, cause error, now time.Time) {
	snapshot.State, snapshot.StateTime, snapshot.Failure, snapshot.AttemptId = wire.NamedSnapshot_FAILED, now.UnixNano(), cause.Error(), 0
}

func findFirstInState(catalog *wire.SnapshotCatalog, state wire.NamedSnapshot_State) *wire.NamedSnapshot {
	for _, snapshot := range catalog.Snapshots {
		if snapshot.State == state {
			return snapshot
		}
	}
	return nil
}

// beginAttempt gives the oldest request a new attempt and returns it, or returns nil. catalog has version.
func beginAttempt(catalog *wire.SnapshotCatalog, version int64, now time.Time) *wire.NamedSnapshot {
	request := findFirstInState(catalog, wire.NamedSnapshot_CREATING)
	if request == nil {
		return nil
	}
	if request.AttemptCount == 0 {
		request.StateTime = now.UnixNano()
	}
	request.AttemptId = version + 1
	request.AttemptCount++
	return request
}

// finishAttempt records the result of the attempt of request, unless a deletion or another attempt has ended it.
func finishAttempt(catalog *wire.SnapshotCatalog, request *wire.NamedSnapshot, chosen cut, failure error, now time.Time) {
	snapshot := namedsnapshot.FindRequest(catalog, request)
	switch {
	case snapshot == nil || snapshot.State != wire.NamedSnapshot_CREATING || snapshot.AttemptId != request.AttemptId:
	case failure == nil:
		snapshot.State, snapshot.Failure = wire.NamedSnapshot_READY, ""
		snapshot.Timestamp, snapshot.CreationTime = chosen.timestamp, chosen.timestamp-chosen.timestampOffset
	case getStateAge(snapshot, now) >= creationTimeout:
		failCreation(snapshot, failure, now)
	default:
		snapshot.AttemptId, snapshot.Failure = 0, failure.Error()
	}
}

// buildListing returns the attempts that ranges must keep.
func buildListing(catalog *wire.SnapshotCatalog, version int64) *wire.SnapshotListing {
	listing := &wire.SnapshotListing{CatalogVersion: version}
	for _, snapshot := range catalog.Snapshots {
		if snapshot.AttemptId != 0 && snapshot.State != wire.NamedSnapshot_DELETING {
			listing.Snapshots = append(listing.Snapshots, &wire.ListedSnapshot{AttemptId: snapshot.AttemptId, Timestamp: snapshot.Timestamp})
		}
	}
	return listing
}

// finishReconciliation records in catalog that every range has answered the listing of reconciled, an earlier version.
func finishReconciliation(catalog, reconciled *wire.SnapshotCatalog, response *wire.SnapshotStepResponse) {
	catalog.Snapshots = slices.DeleteFunc(catalog.Snapshots, func(snapshot *wire.NamedSnapshot) bool {
		return namedsnapshot.FindRequest(reconciled, snapshot).GetState() == wire.NamedSnapshot_DELETING
	})
	catalog.RetainedBytes = response.HistoryBytes
	for _, snapshot := range catalog.Snapshots {
		snapshot.RetainedBytes = response.RetainedBytes[snapshot.Timestamp]
		catalog.RetainedBytes += snapshot.RetainedBytes
		if snapshot.IsReadable() && slices.Contains(response.DamagedTimestamps, snapshot.Timestamp) {
			snapshot.State = wire.NamedSnapshot_DAMAGED
		}
	}
}
