package monitor

import (
	"fmt"
	"slices"

	"github.com/nereidfs/nereid/internal/cluster/capacity"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// DescribeChunks returns one line about the redundancy of chunks.
func DescribeChunks(chunks ChunkStatus) string {
	summary := FormatCount(int(chunks.DegradedCount), "chunk") + " with a missing copy or fragment"
	switch {
	case chunks.UncountedRangeCount > 0:
		return fmt.Sprintf("%s, %d of them unreadable, and an unknown number of unreadable chunks in %s without a live replica",
			summary, chunks.UnreadableCount, FormatCount(chunks.UncountedRangeCount, "range"))
	case chunks.SpareCount == nil:
		return summary
	case chunks.UnreadableCount > 0:
		return fmt.Sprintf("%s, %d of them unreadable", summary, chunks.UnreadableCount)
	default:
		return fmt.Sprintf("%s; the worst survives %s", summary, FormatCount(*chunks.SpareCount, "more failure"))
	}
}

func findDegradedChunks(status *Status) []Problem {
	switch chunks := status.Chunks; {
	case chunks.UnreadableCount > 0 || chunks.UncountedRangeCount > 0:
		return []Problem{{"chunks_unreadable", SeverityError, DescribeChunks(chunks),
			"Start every node that still has its disk. If none is left, 'nereid fsck' names the files to delete or restore.", []string{}}}
	case chunks.DegradedCount > 0:
		return []Problem{{"chunks_degraded", SeverityWarning, DescribeChunks(chunks),
			"They are restored in the background, once their ranges have all voters. Drain a node before you stop it.", []string{}}}
	default:
		return nil
	}
}

func findSealedRanges(status *Status) []Problem {
	rangeCount := 0
	for _, r := range status.Ranges {
		if r.IsSealed {
			rangeCount++
		}
	}
	if rangeCount == 0 {
		return nil
	}
	if isRewriteBlocked(status) {
		return []Problem{{"ranges_sealed", SeverityWarning, FormatCount(rangeCount, "coded range") + " waiting for the space to be rewritten as three copies",
			"Too few nodes or failure domains remain for the erasure code. If this lasts for minutes, delete files or snapshots, free space on the fullest disks, or add a node.", []string{}}}
	}
	return []Problem{{"ranges_sealed", SeverityWarning, FormatCount(rangeCount, "coded range") + " being rewritten as three copies",
		"Too few nodes or failure domains remain for the erasure code, so large files will take about twice the space. Add a node to stop this.", []string{}}}
}

// isRewriteBlocked reports whether gossip.Cache.CanCopyChunks is false for any group.
func isRewriteBlocked(status *Status) bool {
	nodes := status.indexNodes()
	hasSnapshot := status.Snapshots != nil && status.Snapshots.Count > 0
	lacksMargin := func(m NodeStatus) bool {
		return m.IsLive() && m.CapacityBytes > 0 && !capacity.HasRewriteSpace(m.CapacityBytes, m.UsedBytes, m.AvailableBytes, hasSnapshot)
	}
	return status.LacksSpaceForCopies || slices.ContainsFunc(status.Ranges, func(r RangeStatus) bool {
		return wire.GetSpace(uint64(r.FirstGroup)) == wire.SpaceReplicated && countVoters(r, nodes, lacksMargin) > 0
	})
}
