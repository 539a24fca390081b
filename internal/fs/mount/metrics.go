package mount

import "github.com/nereidfs/nereid/internal/base/metrics"

// WriteMetrics writes the metrics of the FUSE requests.
func (m *Mount) WriteMetrics(w metrics.Writer) {
	m.server.connection.WriteMetrics(w)
	m.server.fileSystem.GetDelegationCounts().WriteMetrics(w)
	m.server.fileSystem.WriteReadMetrics(w)
	staged := m.server.fileSystem.GetStagedBytes()
	const stagedHelp = "Bytes that the mount has stored in chunks."
	w.WriteCounter("mount_staged_bytes_total", stagedHelp, float64(staged.Coded), "space", "coded")
	w.WriteCounter("mount_staged_bytes_total", stagedHelp, float64(staged.Replicated), "space", "replicated")
	w.WriteCounter("mount_fallback_bytes_total", "Bytes that were replicated after a coded write had failed.", float64(staged.Fallback))
	w.WriteCounter("mount_relocated_bytes_total", "Staged bytes that avoided a failed, full or saturated range.", float64(staged.Relocated))
	w.WriteCounter("mount_uninspected_requests_total", "Reads and writes that were atomic only in pieces.", float64(m.GetUninspectedRequestCount()))
}
