package flowcontrol

import (
	"strings"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/net/credit"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// GetStatistics returns the state of the credits for received bytes and for reads.
func (r *Receiver) GetStatistics() (writes, reads credit.Statistics) {
	return r.writes.getStatistics(), r.reads.getStatistics()
}

// WriteMetrics writes the credits and the pressure.
func (r *Receiver) WriteMetrics(w metrics.Writer) {
	writes, reads := r.GetStatistics()
	for direction, statistics := range map[string]credit.Statistics{"write": writes, "read": reads} {
		w.WriteGauge("credit_window_bytes", "Bytes for which the node grants credits at once.", float64(statistics.WindowBytes), "direction", direction)
		w.WriteGauge("credit_granted_bytes", "Bytes of the credits whose transfers are in progress.", float64(statistics.GrantedBytes), "direction", direction)
		w.WriteGauge("credit_waiting_bytes", "Bytes of the transfers that wait for a credit.", float64(statistics.WaitingBytes), "direction", direction)
		w.WriteGauge("credit_queue_delay_seconds", "Average time for which the next transfer of each waiting client has waited.", statistics.QueueDelay.Seconds(), "direction", direction)
	}
	w.WriteGauge("credit_allowance_bytes", "Bytes that clients may send without asking for a credit.", float64(writes.AllowanceBytes))
	w.WriteGauge("credit_expired_bytes", "Bytes that have not arrived within the lifetime of their credit.", float64(writes.ExpiredBytes))
	pressure := r.GetPressure()
	for _, resource := range []wire.Pressure_Resource{wire.Pressure_PROCESSOR, wire.Pressure_DISK, wire.Pressure_NETWORK} {
		w.WriteBool("saturated", "Whether work queues for the resource.", pressure.GetResource() == resource, "resource", strings.ToLower(resource.String()))
	}
}
