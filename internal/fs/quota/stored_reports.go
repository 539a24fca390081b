package quota

// The coordinator stores the usage of the projects in each range. It stands in for the report of a range that is
// unavailable, also in a later term, so that the changes in all other ranges still count. No key means no such usage.

import (
	"maps"
	"slices"

	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// decodeReports takes the values of the schema.RangeUsageKey. It omits a damaged one, which the round then replaces.
func decodeReports(values map[uint64]*wire.Value) (reports reportSet) {
	for _, firstGroup := range slices.Sorted(maps.Keys(values)) {
		if report := (&wire.UsageReport{}); report.UnmarshalVT(values[firstGroup].Data) == nil && report.FirstGroup == firstGroup && firstGroup <= report.LastGroup {
			reports.addReport(report, "")
		}
	}
	return reports
}

// completeReports returns collected, with the reports of stored for the groups that it lacks. A split or a
// merge moves counters, so a stored report is replaced only as a whole, and until then hides those that overlap it.
func completeReports(collected, stored reportSet) reportSet {
	for {
		kept := slices.DeleteFunc(slices.Clone(stored), func(report sourcedReport) bool { return collected.coversGroups(report.UsageReport) })
		usable := slices.DeleteFunc(slices.Clone(collected), func(report sourcedReport) bool {
			startIndex, endIndex := kept.findOverlapping(report.UsageReport)
			return startIndex < endIndex
		})
		if len(usable) == len(collected) {
			for _, report := range kept {
				usable.addReport(report.UsageReport, "")
			}
			return usable
		}
		collected = usable
	}
}

// buildReportChanges returns the operations that replace values, which are those of the schema.RangeUsageKey, by reports.
func buildReportChanges(values map[uint64]*wire.Value, reports reportSet) (operations []*wire.Operation) {
	surplus := maps.Clone(values)
	for _, report := range reports {
		usage := wire.UsageTable{}
		for _, counter := range report.Counters {
			if counter.Project != 0 {
				usage.AddUsage(wire.Account{Project: counter.Project}, counter.GetUsage())
			}
		}
		if len(usage) == 0 {
			continue
		}
		delete(surplus, report.FirstGroup)
		// Without its timestamp, a report changes only with the usage. Generated marshaling cannot fail.
		encoded, _ := (&wire.UsageReport{FirstGroup: report.FirstGroup, LastGroup: report.LastGroup, Generation: report.Generation, Counters: usage.ListCounters()}).MarshalVT()
		if value := values[report.FirstGroup]; !slices.Equal(value.GetData(), encoded) {
			operations = append(operations, kvclient.Put(schema.UsageGroup, schema.RangeUsageKey(report.FirstGroup), &wire.Value{Data: encoded}).WithGuards(kvclient.IsUnchanged(value)))
		}
	}
	for _, firstGroup := range slices.Sorted(maps.Keys(surplus)) {
		operations = append(operations, kvclient.Delete(schema.UsageGroup, schema.RangeUsageKey(firstGroup)).WithGuards(kvclient.IsUnchanged(surplus[firstGroup])))
	}
	return operations
}
