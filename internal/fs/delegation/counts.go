package delegation

import (
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// refusalLabels names each wire.GrantRefusal in the metrics.
var refusalLabels = [...]string{
	wire.GrantRefusal_REFUSED_AT_APPLY:       "precondition",
	wire.GrantRefusal_REFUSED_FOR_CONTENTION: "contention",
	wire.GrantRefusal_REFUSED_FOR_SUBSCRIBER: "subscriber",
	wire.GrantRefusal_REFUSED_FOR_SPACE:      "space",
}

// Counts holds the totals of one client since it started.
type Counts struct {
	Grants, Records, Checkpoints, Returns, Revocations uint64
	// LogChanges counts as neither a return nor a grant.
	LogChanges uint64
	// Refusals is indexed by wire.GrantRefusal. MissingLogs counts the grants for which no log could be opened.
	Refusals    [len(refusalLabels)]uint64
	MissingLogs uint64
}

type counters struct {
	grants, records, checkpoints, returns, revocations, logChanges, missingLogs atomic.Uint64
	refusals                                                                    [len(refusalLabels)]atomic.Uint64
}

// GetCounts returns the totals so far.
func (m *Manager) GetCounts() Counts {
	c := &m.counters
	counts := Counts{
		Grants: c.grants.Load(), Records: c.records.Load(), Checkpoints: c.checkpoints.Load(), Returns: c.returns.Load(),
		Revocations: c.revocations.Load(), LogChanges: c.logChanges.Load(), MissingLogs: c.missingLogs.Load(),
	}
	for refusal := range c.refusals {
		counts.Refusals[refusal] = c.refusals[refusal].Load()
	}
	return counts
}

// WriteMetrics writes the counts.
func (c Counts) WriteMetrics(w metrics.Writer) {
	w.WriteCounter("delegation_grants_total", "Write delegations that the client was granted.", float64(c.Grants))
	w.WriteCounter("delegation_records_total", "Writes that were sent to the log of a delegation.", float64(c.Records))
	w.WriteCounter("delegation_checkpoints_total", "Checkpoints of write delegations that continued afterwards.", float64(c.Checkpoints))
	w.WriteCounter("delegation_returns_total", "Write delegations that the client ended.", float64(c.Returns))
	w.WriteCounter("delegation_revocations_total", "Write delegations of the client that a node ended.", float64(c.Revocations))
	w.WriteCounter("delegation_log_changes_total", "Checkpoints that moved a write delegation to another log.", float64(c.LogChanges))
	const refusalName, refusalHelp = "delegation_refusals_total", "Write delegations that the client asked for and did not get."
	for refusal, label := range refusalLabels {
		w.WriteCounter(refusalName, refusalHelp, float64(c.Refusals[refusal]), "reason", label)
	}
	w.WriteCounter(refusalName, refusalHelp, float64(c.MissingLogs), "reason", "no_log")
}
