package mapping

// The writers stop waiting about 0.1 s after a subscription has expired, which is too short to drop thousands of dirty
// pages. So the writeback starts at the first missed renewal, and the expiry starts early by the time that it will need.

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

const (
	watchInterval = 25 * time.Millisecond
	// missedRenewalDelay exceeds the interval between two renewals of a subscription.
	missedRenewalDelay = 500 * time.Millisecond
	// maxLaunderedPageCount is the number of copies above which it pays to flush a file before its invalidation.
	maxLaunderedPageCount = 32
	// These are about four times what a drop takes on an idle machine.
	fileDropDuration  = 2 * time.Millisecond
	blockDropDuration = 30 * time.Microsecond
	copyDropDuration  = 4 * time.Microsecond
)

// expiryState is the part of mappedFile that describes the expiries.
type expiryState struct {
	// expiryCount counts the expiries and the ends of the subscription.
	expiryCount int
	// grantEnd is the expiry of the subscription, which watchFiles has first seen at grantTime.
	grantEnd, grantTime clock.Instant
	// These report what watchFiles has started since grantTime.
	hasFlushedEarly, hasExpiredEarly bool
}

// Expire implements fs.Cache. Afterwards each fault sends a request, also beyond the known end of the file.
func (f *mappedFile) Expire() {
	if !f.server.tasks.BeginTask() {
		return
	}
	defer f.server.tasks.EndTask()
	f.mutex.Lock()
	f.expiryCount++
	hasPages := f.hasPages
	f.mutex.Unlock()
	if !hasPages {
		f.coverSize(unboundedSize)
		return
	}
	// A lowering can be waiting for a writeback.
	f.server.dropCount.Add(1)
	defer f.server.dropCount.Add(-1)
	f.coverSize(unboundedSize)
	sequence := f.dropAllPages()
	f.server.startStep(func(ctx context.Context) { f.discardCopies(ctx, sequence) })
}

// dropAllPages does not wait for the cluster. It returns the argument for discardCopies.
func (f *mappedFile) dropAllPages() (sequence uint64) {
	s := f.server
	s.dropCount.Add(1)
	defer s.dropCount.Add(-1)
	_ = s.dropSlots.Acquire(context.Background(), 1) // It cannot fail.
	defer s.dropSlots.Release(1)
	f.mutex.Lock()
	sequence, copyCount := f.pages.sequence, len(f.pages.copies)
	f.mutex.Unlock()
	if copyCount > maxLaunderedPageCount {
		f.startFlush()
	}
	f.dropPages(pagereads.NewSuffix(0))
	return sequence
}

// discardCopies follows dropAllPages. A kernel that writes back from temporary pages drops a page before its writeback has arrived.
func (f *mappedFile) discardCopies(ctx context.Context, sequence uint64) {
	if f.flushWithoutCaller(ctx) == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.server.budget.pageCount.Add(-int64(f.pages.discardCopies(sequence)))
	}
}

// watchFiles prepares the expiries of the open files that have pages, and settles their updates.
func (s *Server) watchFiles(ctx context.Context) {
	for clock.Sleep(ctx, watchInterval) {
		var lateFiles []*mappedFile
		var dropDuration time.Duration
		for _, file := range s.listWatchedFiles() {
			file.settleUpdates()
			if duration, isLate := file.watchRenewal(); isLate {
				lateFiles, dropDuration = append(lateFiles, file), dropDuration+duration
			}
		}
		for _, file := range lateFiles {
			file.expireEarly(dropDuration)
		}
	}
}

// watchRenewal reports whether the subscription has missed a renewal, and then how long the drop of the pages may take.
func (f *mappedFile) watchRenewal() (dropDuration time.Duration, isLate bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.set == nil {
		return 0, false
	}
	now := clock.Now()
	if grantEnd := f.set.GetExpiry(); grantEnd != f.grantEnd {
		f.grantEnd, f.grantTime, f.hasFlushedEarly, f.hasExpiredEarly = grantEnd, now, false, false
	}
	// A short grant is renewed at its half.
	if now.Sub(f.grantTime) < min(missedRenewalDelay, f.grantEnd.Sub(f.grantTime)*2/3) {
		return 0, false
	}
	if !f.hasFlushedEarly {
		f.hasFlushedEarly = true
		f.startFlush()
	}
	return fileDropDuration + time.Duration(len(f.pages.fingerprints))*blockDropDuration + time.Duration(len(f.pages.copies))*copyDropDuration, true
}

// expireEarly starts the expiry if the subscription ends within dropDuration.
func (f *mappedFile) expireEarly(dropDuration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if remaining := f.grantEnd.Sub(clock.Now()); !f.hasExpiredEarly && remaining > 0 && remaining < dropDuration {
		f.hasExpiredEarly = f.server.tasks.StartTask(f.Expire)
	}
}
