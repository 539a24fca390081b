package maintenance

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// backlogKinds classifies marked rows. The first kind that accepts a row counts it.
var backlogKinds = [...]struct {
	name       string
	acceptsRow func(*wire.Row) bool
}{
	{"intents", func(row *wire.Row) bool { return schema.IsDataGroup(row.Group) }},
	{"orphans", isOrphanRow},
	{"extents", func(row *wire.Row) bool { return schema.IsInode(row.Group) }},
	{"ended_sessions", isEndedSessionRow},
}

// Metrics measures the background work of one node.
type Metrics struct {
	backlogLengths [len(backlogKinds)]atomic.Int64
	leadsEpoch     atomic.Bool
	// sessionCount is nil unless the node advances the epoch, and its last attempt has read every session group.
	sessionCount        atomic.Pointer[int64]
	expiredSessionCount atomic.Uint64
	// stalledClients is valid together with sessionCount.
	stalledClients atomic.Pointer[[]string]
	// encodedBytes were rewritten out of the replicated space, and evacuatedBytes out of sealed ranges.
	encodedBytes, evacuatedBytes atomic.Int64
}

// measureBacklog wraps the scans of a caller that visits every mark.
func (m *Metrics) measureBacklog(scanMarks ScanMarksFunc) ScanMarksFunc {
	return func(ctx context.Context, visit func(*wire.Row) bool) error {
		var lengths [len(backlogKinds)]int64
		leadsEpoch := false
		err := scanMarks(ctx, func(row *wire.Row) bool {
			leadsEpoch = leadsEpoch || isEpochRow(row)
			for index, kind := range backlogKinds {
				if kind.acceptsRow(row) {
					lengths[index]++
					break
				}
			}
			return visit(row)
		})
		for index, length := range lengths {
			m.backlogLengths[index].Store(length)
		}
		if m.leadsEpoch.Store(leadsEpoch); !leadsEpoch {
			m.sessionCount.Store(nil)
		}
		return err
	}
}

// GetSessionCount returns the live sessions of the cluster, or nil if this node has no current count.
func (m *Metrics) GetSessionCount() *int64 { return m.sessionCount.Load() }

// ListStalledClients describes the clients that keep failing to pin an open file, if this node has a current session count.
func (m *Metrics) ListStalledClients() []string {
	if m.GetSessionCount() == nil {
		return nil
	}
	return *m.stalledClients.Load()
}

// getSessionGauge returns a value whose sum over the nodes is the session count, or NaN while the count is unknown.
func (m *Metrics) getSessionGauge() float64 {
	switch count := m.GetSessionCount(); {
	case count != nil:
		return float64(*count)
	case m.leadsEpoch.Load():
		return math.NaN()
	default:
		return 0
	}
}

// GetRecodedBytes returns the bytes that were rewritten out of the replicated space, and out of sealed ranges.
func (m *Metrics) GetRecodedBytes() (encodedBytes, evacuatedBytes int64) {
	return m.encodedBytes.Load(), m.evacuatedBytes.Load()
}

// WriteMetrics writes the backlogs, the recoded bytes and the sessions.
func (m *Metrics) WriteMetrics(w metrics.Writer) {
	for index, kind := range backlogKinds {
		w.WriteGauge("maintenance_backlog", "Keys that await background work in the ranges that the node leads.", float64(m.backlogLengths[index].Load()), "kind", kind.name)
	}
	const recodedHelp = "File bytes that the node rewrote to change their space."
	w.WriteCounter("recoded_bytes_total", recodedHelp, float64(m.encodedBytes.Load()), "from", "replicated")
	w.WriteCounter("recoded_bytes_total", recodedHelp, float64(m.evacuatedBytes.Load()), "from", "coded")
	w.WriteGauge("sessions", "Live client sessions. One node reports them all, and the others report 0.", m.getSessionGauge())
	w.WriteCounter("sessions_expired_total", "Sessions that the node ended because their client was unresponsive.", float64(m.expiredSessionCount.Load()))
}
