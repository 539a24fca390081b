package logclient

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// Only records for one node can share a call, and in a large cluster the logs of a client rarely have a node in common.
// Once it knows more than maxUnsharedNodeCount nodes, every sharedLogCount consecutive logs of short records
// therefore get one group, and the logs of a group get one spare. More would load the nodes too unevenly.
const (
	maxUnsharedNodeCount = 12
	sharedLogCount       = 4
)

// sharedGroup is the group of the client's latest logs of short records.
type sharedGroup struct {
	group      uint64
	logCount   int
	choiceTime time.Time
}

// findSharedRangeLocked returns the range of t.shared if the range takes a further log, and its nodes are as healthy as the nodes with bestCost.
func (t *logTransport) findSharedRangeLocked(bestCost logCost, excludedGroups []uint64) *wire.RangeDescriptor {
	if len(t.nodes) <= maxUnsharedNodeCount || t.shared.logCount >= sharedLogCount || time.Since(t.shared.choiceTime) > logReportLifetime {
		return nil
	}
	descriptor := t.client.router.Routes.Find(t.shared.group).GetRange()
	if descriptor == nil || !descriptor.AcceptsLogs() || slices.ContainsFunc(excludedGroups, descriptor.ContainsGroup) {
		return nil
	}
	cost := t.computeCostLocked(listNodeIDs(descriptor))
	if cost.load = bestCost.load; cost.compare(bestCost) > 0 {
		return nil
	}
	return descriptor
}

// findSharedSpareLocked returns the member whose node is the spare of another log in the writer's group, or nil.
func (w *Writer) findSharedSpareLocked() *logMember {
	for _, other := range w.transport.writersByGroup[w.log.Group] {
		for _, member := range w.members {
			if other.spare != nil && other.spare.node == member.node {
				return member
			}
		}
	}
	return nil
}

func (t *logTransport) removeWriterLocked(w *Writer) {
	group := w.log.Group
	t.writersByGroup[group] = slices.DeleteFunc(t.writersByGroup[group], func(other *Writer) bool { return other == w })
	if len(t.writersByGroup[group]) == 0 {
		delete(t.writersByGroup, group)
	}
}
