package payloadserver

import (
	"sync/atomic"
	"time"
)

// rateWindow spans the pauses between the copies of two ranges.
const rateWindow = 5 * time.Second

// rateMeter derives the rate of a counter over the last rateWindow.
type rateMeter struct {
	bytesPerSecond atomic.Int64
	// samples belongs to the caller of recordTotal, and has the oldest first.
	samples []rateSample
}

type rateSample struct {
	time       time.Time
	totalBytes uint64
}

func (m *rateMeter) recordTotal(totalBytes uint64, now time.Time) {
	m.samples = append(m.samples, rateSample{now, totalBytes})
	for len(m.samples) > 2 && now.Sub(m.samples[0].time) > rateWindow {
		m.samples = m.samples[1:]
	}
	if first := m.samples[0]; now.After(first.time) {
		m.bytesPerSecond.Store(int64(float64(totalBytes-first.totalBytes) / now.Sub(first.time).Seconds()))
	}
}

// GetBackfillRate returns the bytes per second of the copies and fragments that the node has recently fetched from its peers.
func (s *Server) GetBackfillRate() int64 { return s.backfillRate.bytesPerSecond.Load() }
