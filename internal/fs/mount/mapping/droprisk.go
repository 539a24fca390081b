package mapping

import "time"

// dropRiskDuration exceeds the timeout of the commits that a drop has started.
const dropRiskDuration = time.Minute

// mayHaveDroppedStores reports whether the mount or its guard may be dropping pages with stores, or has recently.
func (s *Server) mayHaveDroppedStores() bool {
	// A mount that has been stopped has yet to notice its expiries.
	return time.Since(s.lastDropRisk.getTime()) < dropRiskDuration || time.Since(s.lastWatch.getTime()) > missedRenewalDelay
}

// recordDropRisk follows a missed renewal, and precedes an expiry.
func (f *mappedFile) recordDropRisk() {
	if f.mayHaveStores.Load() {
		f.server.lastDropRisk.recordProgress()
	}
}
