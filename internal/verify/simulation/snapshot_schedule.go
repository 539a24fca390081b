package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/kv/namedsnapshot"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/vfs"
)

const (
	// scheduleProbability is the share of the seeds with snapshots that also have a schedule.
	scheduleProbability = 0.25
	// shortageDuration is how long a disk stays full in checkShortage.
	shortageDuration = 2 * time.Minute
)

// scheduleObserver requires that a scheduled snapshot stays until a newer one of its period exists. Each period keeps one.
type scheduleObserver struct {
	*simulation
	// observed has each scheduled snapshot that a read has found readable.
	observed []*wire.NamedSnapshot
}

func startSchedule(s *simulation, c *client) *scheduleObserver {
	s.retryUntilSuccess("liveness", livenessTimeout, func() error {
		return namedsnapshot.NewCatalog(c.KV).SetSchedule(c.ctx, &wire.SnapshotSchedule{HourlyCount: 1, DailyCount: 1, WeeklyCount: 1})
	})
	return &scheduleObserver{simulation: s}
}

// listScheduled returns the readable scheduled snapshots, and reports each earlier one that has disappeared without a successor.
func (o *scheduleObserver) listScheduled(c *client) ([]*wire.NamedSnapshot, error) {
	expected := slices.Clone(o.observed) // A concurrent read can add a snapshot that is later than this read.
	snapshots, err := namedsnapshot.NewCatalog(c.KV).List(c.ctx)
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *wire.NamedSnapshot) bool {
		return !snapshot.IsReadable() || snapshot.Period == wire.NamedSnapshot_MANUAL
	})
	for _, earlier := range expected {
		if !slices.ContainsFunc(snapshots, func(snapshot *wire.NamedSnapshot) bool {
			return snapshot.Period == earlier.Period && snapshot.RequestId >= earlier.RequestId
		}) {
			o.reportViolation("snapshots", "snapshot %s has disappeared, although no command deleted it and its period has no newer one", earlier.Name)
		}
	}
	for _, snapshot := range snapshots {
		if !slices.ContainsFunc(o.observed, func(earlier *wire.NamedSnapshot) bool { return earlier.RequestId == snapshot.RequestId }) {
			o.observed = append(o.observed, snapshot)
		}
	}
	return snapshots, nil
}

// checkCatalog reports violations, and returns only the errors of an outage.
func (o *scheduleObserver) checkCatalog(c *client) error {
	_, err := o.listScheduled(c)
	return err
}

// checkShortage requires that the snapshots outlast a disk that another program has filled.
func (o *scheduleObserver) checkShortage(c *client) {
	o.retryUntilSuccess("liveness", 3*time.Minute+livenessTimeout, func() error { // The schedule repeats a failed creation after 2 minutes.
		snapshots, err := o.listScheduled(c)
		if err == nil && len(snapshots) < 3 {
			err = fmt.Errorf("the schedule has %d of its 3 snapshots", len(snapshots))
		}
		return err
	})
	index := rand.IntN(o.cluster.CountNodes())
	o.recordEvent("fault: the disk of node%d is full", index)
	o.faults.fullUsages = map[int]*vfs.DiskUsage{index: {TotalBytes: 16 << 30, UsedBytes: 16 << 30}}
	time.Sleep(shortageDuration)
	o.faults.fullUsages = nil
	o.retryUntilSuccess("liveness", livenessTimeout, func() error { return o.checkCatalog(c) })
}

// stopSchedule also deletes its snapshots, which would retain the chunks that later checks expect others to retain.
func (o *scheduleObserver) stopSchedule(c *client) {
	catalog := namedsnapshot.NewCatalog(c.KV)
	o.retryUntilSuccess("liveness", livenessTimeout, func() error { return catalog.SetSchedule(c.ctx, nil) })
	o.retryUntilSuccess("liveness", livenessTimeout, func() error {
		snapshots, err := catalog.List(c.ctx)
		for _, snapshot := range snapshots {
			if snapshot.Period != wire.NamedSnapshot_MANUAL {
				err = errors.Join(err, catalog.Delete(c.ctx, snapshot.Name))
			}
		}
		return err
	})
}
