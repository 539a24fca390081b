package quota

import (
	"cmp"
	"slices"
	"sort"

	"github.com/nereidfs/nereid/internal/net/wire"
)

const lastMetadataGroup = wire.FirstDataGroup - 1

// reportSet holds the newest reports of disjoint ranges, in order. Splits and merges move counters
// between ranges, so a sum is meaningful only if the reports cover every metadata group.
type reportSet []sourcedReport

type sourcedReport struct {
	*wire.UsageReport
	// address is the address of the reporting node, if it is known.
	address string
}

// addReport replaces the reports that overlap report, unless one of them is newer.
func (s *reportSet) addReport(report *wire.UsageReport, address string) {
	reports := *s
	startIndex, endIndex := s.findOverlapping(report)
	if !slices.ContainsFunc(reports[startIndex:endIndex], func(other sourcedReport) bool {
		return cmp.Or(cmp.Compare(other.Generation, report.Generation), cmp.Compare(other.Timestamp, report.Timestamp)) > 0
	}) {
		*s = slices.Replace(reports, startIndex, endIndex, sourcedReport{report, address})
	}
}

// findOverlapping returns the indexes of the reports that share a group with report.
func (s *reportSet) findOverlapping(report *wire.UsageReport) (startIndex, endIndex int) {
	reports := *s
	return sort.Search(len(reports), func(index int) bool { return reports[index].LastGroup >= report.FirstGroup }),
		sort.Search(len(reports), func(index int) bool { return reports[index].FirstGroup > report.LastGroup })
}

// coversGroups reports whether each group of report has a report in s.
func (s *reportSet) coversGroups(report *wire.UsageReport) bool {
	startIndex, endIndex := s.findOverlapping(report)
	nextGroup := report.FirstGroup
	for _, other := range (*s)[startIndex:endIndex] {
		if other.FirstGroup > nextGroup {
			return false
		}
		nextGroup = other.LastGroup + 1
	}
	return nextGroup > report.LastGroup
}

// findGap returns the first interval of metadata groups that no report covers.
func (s *reportSet) findGap() (firstGroup, lastGroup uint64, isFound bool) {
	firstGroup = wire.FirstMetadataGroup
	for _, report := range *s {
		if report.FirstGroup > firstGroup {
			return firstGroup, report.FirstGroup - 1, true
		}
		firstGroup = report.LastGroup + 1
	}
	return firstGroup, lastMetadataGroup, firstGroup <= lastMetadataGroup
}

func (s *reportSet) sumCounters() wire.UsageTable {
	table := wire.UsageTable{}
	for _, report := range *s {
		table.AddCounters(report.Counters)
	}
	return table
}
