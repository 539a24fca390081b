package payload

import "github.com/nereidfs/nereid/internal/base/metrics"

// WriteMetrics writes the metrics of the exchange and of its store.
func (e *Exchange) WriteMetrics(w metrics.Writer) {
	statistics, usage := e.GetStatistics(), e.store.GetUsage()
	w.WriteGauge("disk_capacity_bytes", "Space that the node may use.", float64(usage.CapacityBytes))
	w.WriteGauge("disk_used_bytes", "Space that the payloads and the engine use.", float64(usage.UsedBytes))
	w.WriteGauge("disk_available_bytes", "Space for new data, without the reserve.", float64(usage.AvailableBytes))
	w.WriteHistogram("payload_sync_duration_seconds", "Duration of the syncs of payload segments.", &e.store.files.syncDurations)
	w.WriteCounter("payload_pulls_total", "Payloads fetched from peers.", float64(statistics.PullCount))
	w.WriteCounter("payload_pulled_bytes_total", "Bytes of the payloads fetched from peers.", float64(statistics.PulledBytes))
	w.WriteCounter("payload_checksum_failures_total", "Reads that found a stored payload corrupt or unreadable.", float64(statistics.CorruptCount))
	w.WriteCounter("payload_repairs_total", "Corrupt payloads that were overwritten with the copy of a peer.", float64(statistics.RepairCount))
}
