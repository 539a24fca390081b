package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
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
	// Largest has up to maxLargestSnapshotCount snapshots that retain bytes, in descending order of those.
	Largest []SnapshotSize `json:"largest,omitempty"`
}

const maxLargestSnapshotCount = 3

// SnapshotSize counts the file bytes of which a snapshot is the newest holder.
type SnapshotSize struct {
	Name          string `json:"name"`
	RetainedBytes int64  `json:"retained_bytes"`
}

// BuildSnapshotStatus returns the zero value for a nil catalog.
func BuildSnapshotStatus(catalog *wire.SnapshotCatalog) SnapshotStatus {
	status := SnapshotStatus{RetainedBytes: catalog.GetRetainedBytes(), ScheduleFailure: catalog.GetScheduleFailure(), LacksSpace: catalog.GetLacksSpace()}
	for _, snapshot := range catalog.GetSnapshots() {
		if snapshot.IsReadable() {
			status.Count++
			status.NewestUnixSeconds = time.Unix(0, snapshot.CreationTime).Unix()
		}
		if snapshot.IsReadable() && snapshot.RetainedBytes > 0 {
			status.Largest = append(status.Largest, SnapshotSize{QuoteName(snapshot.Name), snapshot.RetainedBytes})
		}
		if snapshot.State == wire.NamedSnapshot_DAMAGED {
			status.DamagedNames = append(status.DamagedNames, QuoteName(snapshot.Name))
		}
	}
	slices.SortStableFunc(status.Largest, func(a, b SnapshotSize) int { return cmp.Compare(b.RetainedBytes, a.RetainedBytes) })
	status.Largest = status.Largest[:min(len(status.Largest), maxLargestSnapshotCount)]
	return status
}

// describeShortage returns the texts of the problem snapshots_lack_space.
func (s *SnapshotStatus) describeShortage() (summary, action string) {
	summary = fmt.Sprintf("Less than %d%% of the space is available, and snapshots retain %s", namedsnapshot.MinAvailablePercent, humanize.IBytes(uint64(s.RetainedBytes)))
	if len(s.Largest) == 0 {
		return summary, "No snapshot is created. Start the nodes that are down, free the full disks, or add a node."
	}
	var sizes []string
	for _, snapshot := range s.Largest {
		sizes = append(sizes, fmt.Sprintf("%s (%s)", snapshot.Name, humanize.IBytes(uint64(snapshot.RetainedBytes))))
	}
	return summary + ". The largest: " + strings.Join(sizes, ", "),
		"No snapshot is created. Add a node, or run 'nereid snapshot delete'. Bytes return once no older snapshot has them either."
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
		summary, action := snapshots.describeShortage()
		addProblem("snapshots_lack_space", SeverityWarning, summary, action)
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
