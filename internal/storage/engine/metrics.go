package engine

import (
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/metrics"
)

// stallMeter measures the write stalls of the engine, which do not overlap.
type stallMeter struct {
	startTime atomic.Pointer[time.Time]
	durations metrics.Histogram
}

func (m *stallMeter) beginStall() { m.startTime.Store(new(time.Now())) }

func (m *stallMeter) endStall() {
	if startTime := m.startTime.Swap(nil); startTime != nil {
		m.durations.RecordDuration(time.Since(*startTime))
	}
}

// WriteMetrics writes the metrics of the engine, which must be open.
func (e *Engine) WriteMetrics(w metrics.Writer) {
	measured := e.Metrics()
	w.WriteHistogram("engine_stall_duration_seconds", "Periods in which the engine accepted no write.", &e.stalls.durations)
	w.WriteHistogram("engine_admission_wait_seconds", "Time for which large writes waited for flushes.", &e.admission.waitTimes)
	w.WriteGauge("engine_disk_bytes", "Size of the files of the engine.", float64(measured.DiskSpaceUsage()))
	w.WriteGauge("engine_memtable_bytes", "Size of the memtables.", float64(measured.MemTable.Size))
	w.WriteGauge("engine_compaction_debt_bytes", "Estimated bytes that await compaction.", float64(measured.Compact.EstimatedDebt))
	w.WriteGauge("engine_read_amplification", "Number of levels that a read may visit.", float64(measured.ReadAmp()))
	w.WriteCounter("engine_flushes_total", "Flushes of memtables.", float64(measured.Flush.Count))
	w.WriteCounter("engine_compactions_total", "Compactions.", float64(measured.Compact.Count))
	w.WriteCounter("engine_cache_hits_total", "Hits in the block cache.", float64(measured.BlockCache.Hits))
	w.WriteCounter("engine_cache_misses_total", "Misses in the block cache.", float64(measured.BlockCache.Misses))
}
