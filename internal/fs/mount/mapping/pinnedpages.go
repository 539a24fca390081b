package mapping

// An expiry drops the pages that a direct read has pinned as its buffer. The mount that serves the read then needs to know.

import (
	"slices"
	"time"
)

// dropRiskDuration exceeds the time for which a read can outlast the end of an outage.
const dropRiskDuration = time.Minute

// MayDropPinnedPages reports whether an expiry of pages that can take stores may be near, or has been recent.
func (s *Server) MayDropPinnedPages() bool {
	// A mount that has been stopped has yet to notice its expiries.
	return s != nil && (time.Since(s.lastDropRisk.getTime()) < dropRiskDuration || time.Since(s.lastWatch.getTime()) > missedRenewalDelay)
}

// HasDroppedPinnedPages reports whether such an expiry is due, is running, or has ended after startTime.
func (s *Server) HasDroppedPinnedPages(startTime time.Time) bool {
	return s != nil && slices.ContainsFunc(s.listWatchedFiles(), func(f *mappedFile) bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.needsCopies && (f.runningExpiryCount.Load() > 0 || f.lastExpiry.getTime().After(startTime) || f.set != nil && f.set.HasExpired())
	})
}

// recordDropRisk follows a missed renewal, and precedes an expiry.
func (f *mappedFile) recordDropRisk() {
	if f.mayHaveStores.Load() {
		f.server.lastDropRisk.recordProgress()
	}
}
