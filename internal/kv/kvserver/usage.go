package kvserver

import (
	"cmp"
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/kv/mvcc"
	"github.com/nereidfs/nereid/internal/kv/statemachine"
	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// maxUncountedGroupCount bounds wire.UsageReport.UncountedGroups.
const maxUncountedGroupCount = 1024

// usageView is the state and the rows of a range at one instant.
type usageView struct {
	server *rangeServer
	// report.Counters holds only the changes in the state.
	report   *wire.UsageReport
	snapshot *engine.Snapshot
}

// captureState runs under the replica's read lock, possibly several times.
func (v *usageView) captureState(descriptor *wire.RangeDescriptor) error {
	v.close()
	state := v.server.GetState()
	v.snapshot = v.server.store.engine.NewSnapshot()
	v.report = &wire.UsageReport{
		FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup, Generation: descriptor.Generation,
		Timestamp: state.Timestamp, Counters: state.Usage.CloneVT().GetChanges(),
	}
	return nil
}

func (v *usageView) close() {
	if v.snapshot != nil {
		_ = v.snapshot.Close() // Closing a snapshot cannot fail.
	}
}

// buildReport performs action. firstGroup is the start of a wire.UsageRequest_LIST_UNCOUNTED.
func (v *usageView) buildReport(action wire.UsageRequest_Action, firstGroup uint64) (*wire.UsageReport, error) {
	reader, report := mvcc.NewReader(v.snapshot, 0), v.report
	defer func() { v.server.store.requestMetrics.readKeyCount.Add(uint64(reader.GetKeyCount())) }()
	if action == wire.UsageRequest_LIST_UNCOUNTED {
		report.Counters, report.UncountedGroups = nil, listUncountedGroups(reader, firstGroup, report.LastGroup)
		return report, reader.Err()
	}
	table := reader.SumUsageRows(report.FirstGroup, report.LastGroup)
	table.AddCounters(report.Counters)
	if action == wire.UsageRequest_AUDIT {
		for _, value := range reader.ScanCountedKeys(report.FirstGroup, report.LastGroup) {
			account, usage := value.GetCharge()
			table.AddUsage(account, usage.Negate())
		}
	}
	report.Counters = table.ListCounters()
	return report, reader.Err()
}

func listUncountedGroups(reader *mvcc.Reader, firstGroup, lastGroup uint64) (groups []uint64) {
	for group, value := range reader.ScanCountedKeys(firstGroup, lastGroup) {
		if value.GetField(wire.UsageFieldOwner) == 0 {
			if groups = append(groups, group); len(groups) == maxUncountedGroupCount {
				break
			}
		}
	}
	return groups
}

// reportUsage answers a wire.UsageRequest. It revokes no delegation. A READ waits
// for the locks that exist at its start, because their transactions may have been acknowledged.
func (r *rangeServer) reportUsage(ctx context.Context, group uint64, request *wire.UsageRequest) (*wire.UsageReport, error) {
	view := &usageView{server: r}
	defer view.close()
	var startTimestamp int64
	if _, err := r.retryReadUntilUnlocked(ctx, func() (_ int64, conflict *statemachine.Lock, err error) {
		err = r.replica.Read(ctx, func(descriptor *wire.RangeDescriptor) error {
			if startTimestamp = cmp.Or(startTimestamp, r.GetState().Timestamp+1); request.Action == wire.UsageRequest_READ {
				conflict = r.FindReadConflict(mvcc.Span{FirstGroup: descriptor.FirstGroup, LastGroup: descriptor.LastGroup}, startTimestamp)
			}
			return view.captureState(descriptor)
		})
		return 0, conflict, err
	}); err != nil {
		return nil, err
	}
	if group < view.report.FirstGroup || group > view.report.LastGroup {
		return nil, statemachine.ErrOutOfBounds
	}
	return view.buildReport(request.Action, group)
}

// ListUsageReports returns the counters of the metadata ranges that this node leads, which may be stale.
// It omits a range whose timestamp is in knownTimestamps, under its first group.
func (s *Store) ListUsageReports(knownTimestamps map[uint64]int64) (reports []*wire.UsageReport, err error) {
	if !s.tasks.BeginTask() {
		return nil, errClosed
	}
	defer s.tasks.EndTask()
	for _, r := range s.listLedMetadataRanges() {
		view := &usageView{server: r}
		// View fails only for a replica that has been removed.
		_ = r.replica.View(func(descriptor *wire.RangeDescriptor) error {
			if timestamp, isKnown := knownTimestamps[descriptor.FirstGroup]; isKnown && timestamp == r.GetState().Timestamp {
				return nil
			}
			return view.captureState(descriptor)
		})
		if view.report != nil {
			report, readErr := view.buildReport(wire.UsageRequest_READ, 0)
			reports, err = append(reports, report), errors.Join(err, readErr)
			view.close()
		}
	}
	return reports, err
}
