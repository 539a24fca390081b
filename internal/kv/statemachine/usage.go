package statemachine

import (
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// The usage of an account is the sum, over all ranges, of its rows in engine.TableUsage and of its element
// of wire.RangeUsage. The state is stored with each batch in any case, so the usual command writes no further row.
//
// A split divides the keys and not the counters, so only the sum over all ranges equals the usage of the keys.

// maxUsageChangeCount bounds wire.RangeUsage.Changes.
const maxUsageChangeCount = 4

// dropForeignUsage removes the changes that the other half of a split counts.
func (m *Machine) dropForeignUsage() {
	if !m.descriptor.ContainsGroup(m.state.Usage.GetGroup()) {
		m.state.Usage = nil
	}
}

// ObserveUsage implements mvcc.Observer.
func (e *evaluation) ObserveUsage(account wire.Account, difference wire.Usage) {
	if e.state.Usage == nil {
		e.state.Usage = &wire.RangeUsage{Group: e.descriptor.FirstGroup}
	}
	usage := e.state.Usage
	var change *wire.UsageCounter
	if index := slices.IndexFunc(usage.Changes, func(other *wire.UsageCounter) bool { return other.GetAccount() == account }); index >= 0 {
		change = usage.Changes[index]
		usage.Changes = slices.Delete(usage.Changes, index, index+1)
	} else {
		change = &wire.UsageCounter{Project: account.Project, UserId: account.UserID}
	}
	if change.AddUsage(difference); change.GetUsage() != (wire.Usage{}) {
		usage.Changes = append(usage.Changes, change)
	}
	for len(usage.Changes) > maxUsageChangeCount {
		e.writer.AddToUsageRow(usage.Group, usage.Changes[0])
		usage.Changes = slices.Delete(usage.Changes, 0, 1)
	}
}
