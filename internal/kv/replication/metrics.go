package replication

import (
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/metrics"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
)

// NodeHealth compares a node with the live peers with which it shares ranges.
type NodeHealth struct {
	// ClockOffset is how far the wall clock is ahead of the median of the node and its peers.
	ClockOffset time.Duration
	// SyncLatency is the longest recent sync of the log.
	SyncLatency               time.Duration
	IsClockSkewed, IsDiskSlow bool
}

// GetNodeHealth uses the latest heartbeats.
func (h *Host) GetNodeHealth() NodeHealth {
	clockOffsets, syncLatencies := h.listPeerMeasurements()
	syncLatency, serviceTime := h.syncMonitor.GetLatency(h.readClock()), h.syncMonitor.GetServiceTime(h.readClock())
	health := NodeHealth{SyncLatency: syncLatency, IsClockSkewed: liveness.IsClockSkewed(clockOffsets), IsDiskSlow: liveness.IsDiskSlow(serviceTime, syncLatencies)}
	clockOffsets = append(clockOffsets, 0)
	slices.Sort(clockOffsets)
	health.ClockOffset = -clockOffsets[len(clockOffsets)/2]
	return health
}

func (h *Host) listPeerMeasurements() (clockOffsets, syncLatencies []time.Duration) {
	for _, p := range h.listPeers() {
		p.mutex.Lock()
		if p.link.GetState().IsLive() {
			clockOffsets, syncLatencies = append(clockOffsets, p.clockOffset), append(syncLatencies, time.Duration(p.syncLatency.Load()))
		}
		p.mutex.Unlock()
	}
	return clockOffsets, syncLatencies
}

// WriteMetrics writes the metrics of the Raft groups, the log and the clock.
func (h *Host) WriteMetrics(w metrics.Writer) {
	health := h.GetNodeHealth()
	w.WriteGauge("clock_offset_seconds", "Offset of the wall clock from the median of the peers, including the delay of a heartbeat.", health.ClockOffset.Seconds())
	w.WriteBool("clock_skewed", "Whether the node avoids leadership because of its clock.", health.IsClockSkewed)
	w.WriteBool("disk_slow", "Whether the node avoids leadership because of its sync latency.", health.IsDiskSlow)
	w.WriteBool("link_slow", "Whether the node avoids leadership because of its round trips.", h.linkProber.monitor.IsSlow())
	w.WriteBool("processor_slow", "Whether the node avoids leadership because its requests wait for a processor.", h.processorMonitor.IsSlow())
	w.WriteHistogram("log_sync_duration_seconds", "Time for which the Raft log waited for the disk.", &h.syncMonitor.Durations)
	w.WriteCounter("failover_campaigns_total", "Campaigns that replicas began because they had lost their leader.", float64(h.failoverCampaignCount.Load()))
	w.WriteCounter("elections_won_total", "Terms of leadership that began on the node, also by a transfer or a split.", float64(h.wonElectionCount.Load()))
}
