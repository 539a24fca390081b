package node

import (
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/cluster/monitor"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// problemMetrics exports the problems of `nereid status` itself, so that no kind can lack a metric.
//
// A status asks every node, so only the leader of one range reads it. That can take longer than the
// timeout of a scrape, which therefore gets the previous result and starts the next read.
type problemMetrics struct {
	isReading atomic.Bool
	latest    atomic.Pointer[monitor.Status]
}

// writeProblemMetrics requires that the caller holds one of i.tasks.
func (i *instance) writeProblemMetrics(w metrics.Writer, m *services) {
	const name, help = "problems", "Problems that nereid status reports. One node exports them."
	if replica := m.store.GetHost().FindReplica(wire.SnapshotCatalogGroup); replica == nil || !replica.IsLeader() {
		m.problems.latest.Store(nil)
	} else if m.problems.isReading.CompareAndSwap(false, true) {
		i.tasks.Go(func() {
			defer m.problems.isReading.Store(false)
			status, err := monitor.GetStatus(i.lifetime, i.client, i.listLiveAddresses())
			if err != nil && i.lifetime.Err() == nil {
				i.config.Logger.Warn("the problems for the metrics cannot be read", "error", err)
			}
			m.problems.latest.Store(status)
		})
	}
	type labels struct{ kind, severity string }
	counts := map[labels]float64{{}: 0} // The series without labels keeps the metric present.
	if status := m.problems.latest.Load(); status != nil {
		for _, problem := range status.Problems {
			counts[labels{problem.Kind, string(problem.Severity)}]++
		}
	}
	for key, count := range counts {
		w.WriteGauge(name, help, count, "kind", key.kind, "severity", key.severity)
	}
}
