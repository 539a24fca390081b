package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// SnapshotStatus summarizes the named snapshots.
type SnapshotStatus struct {
	// Count includes the damaged snapshots.
	Count        int      `json:"count"`
	DamagedNames []string `json:"damaged_names,omitempty"`
	// RetainedBytes counts what only snapshots keep, without redundancy.
	RetainedBytes     int64 `json:"retained_bytes"`
	NewestUnixSeconds int64 `json:"newest_unix_seconds,omitempty"`
	// ScheduleFailure is the reason for which a due snapshot does not exist.
	ScheduleFailure string `json:"schedule_failure,omitempty"`
	LacksSpace      bool   `json:"lacks_space,omitempty"`
}

// BuildSnapshotStatus returns the zero value for a nil catalog.
func BuildSnapshotStatus(catalog *wire.SnapshotCatalog) SnapshotStatus {
	status := SnapshotStatus{RetainedBytes: catalog.GetRetainedBytes(), ScheduleFailure: catalog.GetScheduleFailure(), LacksSpace: catalog.GetLacksSpace()}
	for _, snapshot := range catalog.GetSnapshots() {
		if snapshot.IsReadable() {
			status.Count++
			status.NewestUnixSeconds = time.Unix(0, snapshot.CreationTime).Unix()
		}
		if snapshot.State == wire.NamedSnapshot_DAMAGED {
			status.DamagedNames = append(status.DamagedNames, QuoteName(snapshot.Name))
		}
	}
	return status
}

func findSnapshotProblems(status *Status) (problems []Problem) {
	snapshots := status.Snapshots
	if snapshots == nil {
		return nil
	}
	addProblem := func(kind string, severity Severity, summary, action string) {
		problems = append(problems, Problem{kind, severity, summary, action, []string{}})
	}
	if snapshots.ScheduleFailure != "" {
		addProblem("snapshot_schedule_failing", SeverityError, fmt.Sprintf("The snapshot schedule is failing: %q", snapshots.ScheduleFailure),
			"Remove the cause. The schedule tries again by itself.")
	}
	if snapshots.LacksSpace && snapshots.Count > 0 {
		addProblem("snapshots_lack_space", SeverityWarning,
			fmt.Sprintf("Less than %d%% of the space is available, and snapshots retain %s", namedsnapshot.MinAvailablePercent, humanize.IBytes(uint64(snapshots.RetainedBytes))),
			"No snapshot is created, and the scheduled ones are deleted, except the newest. Delete snapshots and files, or add a node.")
	}
	if count := len(snapshots.DamagedNames); count > 0 {
		addProblem("snapshot_damaged", SeverityWarning, fmt.Sprintf("%s damaged by a recovery: %s", FormatCount(count, "snapshot"), formatNames(snapshots.DamagedNames)),
			"Reads in the recovered ranges fail with EIO. Copy what you need, and run 'nereid snapshot delete'.")
	}
	if snapshots.Count > 0 && slices.ContainsFunc(status.Ranges, func(r RangeStatus) bool { return r.IsSealed }) {
		addProblem("snapshots_keep_coded_chunks", SeverityWarning, "Too few nodes remain for the erasure code, and the chunks of snapshots cannot be rewritten as copies",
			"Add a node, or delete the snapshots from before the loss.")
	}
	return problems
}
