package coordinator

import (
	"cmp"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// listGaps returns the metadata groups that are in none of covered, in order. It sorts covered.
func listGaps(covered []*wire.GroupInterval) (gaps []*wire.GroupInterval) {
	slices.SortFunc(covered, func(a, b *wire.GroupInterval) int { return cmp.Compare(a.FirstGroup, b.FirstGroup) })
	nextGroup := wire.FirstMetadataGroup
	for _, interval := range covered {
		if interval.FirstGroup > nextGroup {
			gaps = append(gaps, &wire.GroupInterval{FirstGroup: nextGroup, LastGroup: interval.FirstGroup - 1})
		}
		nextGroup = max(nextGroup, interval.LastGroup+1)
	}
	if nextGroup < wire.FirstDataGroup {
		gaps = append(gaps, &wire.GroupInterval{FirstGroup: nextGroup, LastGroup: wire.FirstDataGroup - 1})
	}
	return gaps
}
