package replication

import (
	"runtime"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/kv/replication/liveness"
)

// runLoadSampler lets the monitors of the disk and the link separate queueing from service time, and feeds that of the processor.
func (l *linkProber) runLoadSampler() {
	h := l.host
	for startTime := time.Now(); clock.Sleep(h.ctx, liveness.TickInterval); startTime = time.Now() {
		runtime.Gosched() // A timer bypasses the run queue, in which syncs and probes wait.
		sample := liveness.LoadSample{
			Time: h.readClock(), SchedulerDelay: time.Since(startTime) - liveness.TickInterval, ByteCount: h.config.Server.CountServedBytes(),
		}
		h.syncMonitor.RecordLoad(sample)
		h.processorMonitor.RecordSample(sample.SchedulerDelay, h.listProcessorReports(), sample.Time)
		sample.ByteCount = h.config.Server.CountTransferredBytes() + h.config.Client.CountTransferredBytes()
		sample.HeartbeatRoundTrip = l.getMinHeartbeatRoundTrip()
		l.monitor.RecordLoad(sample)
	}
}

func (l *linkProber) getMinHeartbeatRoundTrip() (minRoundTrip time.Duration) {
	for index, p := range l.host.listLivePeers() {
		if roundTrip := time.Duration(p.heartbeatRoundTrip.Load()); index == 0 || roundTrip < minRoundTrip {
			minRoundTrip = roundTrip
		}
	}
	return minRoundTrip
}

func (h *Host) listProcessorReports() (reports []liveness.ProcessorReport) {
	for _, p := range h.listLivePeers() {
		reports = append(reports, liveness.ProcessorReport{RunQueueDelay: time.Duration(p.runQueueDelay.Load()), AvoidsLeadership: p.avoidsLeadership.Load()})
	}
	return reports
}
