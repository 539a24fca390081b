// Package routing maps groups to ranges. Clients and nodes use it to cache routes.
package routing

import (
	"cmp"
	"sync"

	"github.com/google/btree"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// Table is a set of routes that do not overlap. It may have gaps, and it is
// safe for concurrent use. Routes are immutable once inserted.
type Table struct {
	mutex   sync.RWMutex
	entries *btree.BTreeG[entry]
}

type entry struct {
	lastGroup uint64
	route     *wire.Route
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{entries: btree.NewG(16, func(a, b entry) bool { return a.lastGroup < b.lastGroup })}
}

// Insert replaces the routes that route overlaps if it is newer than all of them,
// and reports whether it did. Routes are ordered by generation, then by whether
// they name a leader, and then by term. A candidate's term proves nothing: it may
// fail before any peer hears of it, while the leader of a lower term continues.
func (t *Table) Insert(route *wire.Route) bool {
	descriptor := route.GetRange()
	if descriptor == nil || descriptor.FirstGroup > descriptor.LastGroup {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var overlapped []entry
	t.entries.AscendGreaterOrEqual(entry{lastGroup: descriptor.FirstGroup}, func(existing entry) bool {
		if !existing.route.Range.OverlapsRange(descriptor) {
			return false
		}
		overlapped = append(overlapped, existing)
		return true
	})
	for _, existing := range overlapped {
		if !isNewer(route, existing.route) {
			return false
		}
	}
	for _, existing := range overlapped {
		t.entries.Delete(existing)
	}
	t.entries.ReplaceOrInsert(entry{lastGroup: descriptor.LastGroup, route: route})
	return true
}

func isNewer(route, existing *wire.Route) bool {
	return cmp.Or(
		cmp.Compare(route.Range.Generation, existing.Range.Generation),
		cmp.Compare(min(route.LeaderNodeId, 1), min(existing.LeaderNodeId, 1)),
		cmp.Compare(route.Term, existing.Term),
	) > 0
}

// Find returns the route of the range that contains group, or nil.
func (t *Table) Find(group uint64) *wire.Route {
	var found *wire.Route
	t.Ascend(group, func(route *wire.Route) bool {
		if route.Range.ContainsGroup(group) {
			found = route
		}
		return false
	})
	return found
}

// Ascend visits the routes that end at or after firstGroup, in order, until
// visit returns false. visit must not call the table.
func (t *Table) Ascend(firstGroup uint64, visit func(*wire.Route) bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.entries.AscendGreaterOrEqual(entry{lastGroup: firstGroup}, func(e entry) bool { return visit(e.route) })
}
