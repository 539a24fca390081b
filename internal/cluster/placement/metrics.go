package placement

import (
	"strings"
	"sync"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Metrics counts the actions that one node has executed.
type Metrics struct {
	mutex  sync.Mutex
	counts map[actionOutcome]float64
}

type actionOutcome struct {
	kind      wire.PlacementAction_Kind
	hasFailed bool
}

func (m *Metrics) recordAction(kind wire.PlacementAction_Kind, err error) {
	if _, isKnown := wire.PlacementAction_Kind_name[int32(kind)]; isKnown {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.counts[actionOutcome{kind, err != nil}]++
	}
}

// WriteMetrics writes the counts of every kind of action.
func (m *Metrics) WriteMetrics(w metrics.Writer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for number, name := range wire.PlacementAction_Kind_name {
		kind, label := wire.PlacementAction_Kind(number), strings.ToLower(name)
		w.WriteCounter("placement_actions_total", "Completed repairs, moves and transfers of leadership.", m.counts[actionOutcome{kind, false}], "kind", label)
		w.WriteCounter("placement_action_errors_total", "Failed repairs, moves and transfers of leadership.", m.counts[actionOutcome{kind, true}], "kind", label)
	}
}
