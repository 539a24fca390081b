package payload

import "github.com/nereidfs/nereid/internal/base/metrics"

// WriteMetrics writes the metrics of the disk and of its payloads.
func (s *Store) WriteMetrics(w metrics.Writer) {
	usage := s.GetUsage()
	w.WriteGauge("disk_capacity_bytes", "Space that the node may use.", float64(usage.CapacityBytes))
	w.WriteGauge("disk_used_bytes", "Space that the payloads and the engine use.", float64(usage.UsedBytes))
	w.WriteGauge("disk_available_bytes", "Space for new data, without the reserve.", float64(usage.AvailableBytes))
	w.WriteGauge("disk_engine_capacity_bytes", "Size of the engine's separate device, or 0 without one.", float64(usage.EngineCapacityBytes))
	w.WriteGauge("disk_engine_available_bytes", "Space on the engine's separate device, without the reserve.", float64(usage.EngineAvailableBytes))
	w.WriteHistogram("payload_sync_duration_seconds", "Duration of the syncs of payload segments.", &s.files.syncDurations)
	w.WriteCounter("payload_checksum_failures_total", "Stored payloads that a read found corrupt or unreadable.", float64(s.corruptCount.Load()))
	w.WriteCounter("payload_repairs_total", "Corrupt payloads that were restored from peers.", float64(s.repairCount.Load()))
}

// GetCorruptionCounts returns how many payloads were found corrupt since Open, and how many were repaired.
func (s *Store) GetCorruptionCounts() (corruptCount, repairCount uint64) {
	return s.corruptCount.Load(), s.repairCount.Load()
}
