package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// period is one kind of scheduled snapshot.
type period struct {
	kind     wire.NamedSnapshot_Period
	duration time.Duration
	// nameLayout is an argument of time.Time.Format.
	nameLayout string
	getCount   func(*wire.SnapshotSchedule) uint32
}

var periods = []period{
	{wire.NamedSnapshot_HOURLY, time.Hour, "hourly-2006-01-02T15", (*wire.SnapshotSchedule).GetHourlyCount},
	{wire.NamedSnapshot_DAILY, 24 * time.Hour, "daily-2006-01-02", (*wire.SnapshotSchedule).GetDailyCount},
	{wire.NamedSnapshot_WEEKLY, 7 * 24 * time.Hour, "weekly-2006-01-02", (*wire.SnapshotSchedule).GetWeeklyCount},
}

// formatName names the interval that contains now, in UTC. A week begins on Monday, as the zero time.Time does.
func (p period) formatName(now time.Time) string {
	return now.UTC().Truncate(p.duration).Format(p.nameLayout)
}

// applySchedule requests the snapshots that are due, and deletes and returns those that exceed the count of their period.
func applySchedule(catalog *wire.SnapshotCatalog, version int64, current planInputs) (surplus []*wire.NamedSnapshot) {
	isComplete := true
	for _, p := range periods {
		count := int(p.getCount(catalog.Schedule))
		if count == 0 {
			continue
		}
		if catalog.IsRecovered {
			// Lost replicas may have acknowledged the snapshot of this interval, whose name must not get later contents.
			recordScheduledName(catalog, p, p.formatName(current.now))
		}
		kept := slices.DeleteFunc(slices.Clone(catalog.Snapshots), func(snapshot *wire.NamedSnapshot) bool { return !snapshot.IsReadable() || snapshot.Period != p.kind })
		for _, snapshot := range kept[:max(len(kept)-count, 0)] {
			snapshot.State, surplus = wire.NamedSnapshot_DELETING, append(surplus, snapshot)
		}
		isComplete = requestIfDue(catalog, version, p, current) && isComplete
	}
	if catalog.IsRecovered = false; isComplete {
		catalog.ScheduleFailure = ""
	}
	return surplus
}

func recordScheduledName(catalog *wire.SnapshotCatalog, p period, name string) {
	if catalog.LastScheduledNames == nil {
		catalog.LastScheduledNames = map[int32]string{}
	}
	catalog.LastScheduledNames[int32(p.kind)] = name
}

// requestIfDue reports whether the current interval of p has had its snapshot. One that was deleted is not created again.
func requestIfDue(catalog *wire.SnapshotCatalog, version int64, p period, current planInputs) (isComplete bool) {
	name := p.formatName(current.now)
	var failure string
	switch snapshot := catalog.FindSnapshot(name); {
	case snapshot.IsReadable() || catalog.LastScheduledNames[int32(p.kind)] == name:
		recordScheduledName(catalog, p, name)
		return true
	case snapshot.GetState() == wire.NamedSnapshot_FAILED:
		failure = snapshot.Failure
	case snapshot != nil:
	case current.refusal != nil:
		failure = current.refusal.Error()
	case findFirstInState(catalog, wire.NamedSnapshot_CREATING) != nil:
		// Each period deletes its oldest snapshot before the next one needs room below the limit.
	case len(catalog.Snapshots) >= namedsnapshot.MaxCount && findFirstInState(catalog, wire.NamedSnapshot_DELETING) != nil:
	default:
		if _, err := namedsnapshot.AddRequest(catalog, version, name, p.kind); err != nil {
			failure = err.Error()
		}
	}
	if failure != "" {
		catalog.ScheduleFailure = fmt.Sprintf("%s was not created: %s", name, failure)
	}
	return false
}
