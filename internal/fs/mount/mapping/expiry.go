package mapping

// A cut-off mount must drop its pages before the writers stop waiting. The writeback starts at the first missed renewal,
// a file without stores expires early, and the writers wait for the rest of the drop (droptime.go).

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
	// A file is dropped by up to maxDropThreadCount threads, in multiples of dropSpanLength.
	maxDropThreadCount = 16
	dropSpanLength     = 16 << 20
)

// expiryState is the part of mappedFile that describes the expiries.
type expiryState struct {
	// expiryCount counts the expiries and the ends of the subscription.
	expiryCount int
	// runningExpiryCount needs no mutex.
	runningExpiryCount atomic.Int32
	// grantEnd is the expiry of the subscription, which watchFiles has first seen at grantTime.
	grantEnd, grantTime clock.Instant
	// These report what watchFiles has started since grantTime.
	hasFlushedEarly, hasExpiredEarly bool
	// expiryMargin is the last one that was requested.
	expiryMargin time.Duration
	// mappingLengths has the result of caller.MeasureMappings.
	mappingLengths []int64
}

// Expire implements fs.Cache. Afterwards each fault sends a request, also beyond the known end of the file.
func (f *mappedFile) Expire() {
	if !f.server.tasks.BeginTask() {
		return
	}
	defer f.server.tasks.EndTask()
	f.mutex.Lock()
	f.expiryCount++
	hasPages, hasMargin, startTime := f.hasPages, f.expiryMargin > 0, clock.Now()
	f.mutex.Unlock()
	// The guard repeats a drop that does not end at once, unless the writers wait for a long one.
	if hasMargin {
		f.guardEntry.RecordDrop(startTime)
	}
	defer f.guardEntry.RecordDrop(startTime)
	if !hasPages {
		f.coverSize(unboundedSize)
		return
	}
	// A lowering can be waiting for a writeback.
	defer holdCount(&f.server.dropCount)()
	defer holdCount(&f.runningExpiryCount)()
	f.recordDropRisk()
	f.coverSize(unboundedSize)
	watchPages := f.retainDirtyPages()
	sequence := f.dropAllPages()
	f.guardEntry.RecordDrop(startTime)
	watchPages()
	f.server.startStep(func(ctx context.Context) { f.discardCopies(ctx, sequence, selectEveryBlock) })
}

// dropAllPages does not wait for the cluster. It returns the argument for discardCopies.
func (f *mappedFile) dropAllPages() (sequence uint64) {
	s := f.server
	defer holdCount(&s.dropCount)()
	defer f.beginBlockingStep()()
	_ = s.dropSlots.Acquire(context.Background(), 1) // It cannot fail.
	defer s.dropSlots.Release(1)
	f.mutex.Lock()
	sequence, copyCount := f.pages.sequence, len(f.pages.copies)
	spans := f.pages.listSpans(pagereads.NewSuffix(0), dropSpanLength)
	f.mutex.Unlock()
	if copyCount > maxLaunderedPageCount {
		f.startFlush()
	}
	// The kernel removes each page from every process that maps it.
	if len(spans) > 1 {
		var workers sync.WaitGroup
		for part := range slices.Chunk(spans, (len(spans)+maxDropThreadCount-1)/maxDropThreadCount) {
			workers.Go(func() {
				f.dropPages(pagereads.Interval{Offset: part[0].Offset, EndOffset: part[len(part)-1].EndOffset})
			})
		}
		workers.Wait()
	}
	f.dropPages(pagereads.NewSuffix(0))
	return sequence
}

// holdCount adds 1 to counter until release.
func holdCount(counter *atomic.Int32) (release func()) {
	counter.Add(1)
	return func() { counter.Add(-1) }
}

// watchFiles prepares the expiries of the open files that have pages, settles their updates, and bounds their copies.
func (s *Server) watchFiles(ctx context.Context) {
	for clock.Sleep(ctx, watchInterval) {
		all, writable, late := dropDurations{}, dropDurations{}, dropDurations{}
		wasStopped := time.Since(s.lastWatch.getTime()) > missedRenewalDelay
		for _, file := range s.listWatchedFiles() {
			file.settleUpdates()
			duration, isWritable := file.estimateDrop()
			if all[file] = duration; isWritable {
				writable[file] = duration
			}
			isLate := file.watchRenewal()
			if isLate {
				late[file] = duration
			}
			if isLate || wasStopped {
				file.recordDropRisk()
			}
		}
		s.lastWatch.recordProgress()
		writable = writable.addContention()
		for file, duration := range all.addContention() {
			file.requestExpiryMargin(duration, writable[file])
		}
		for file, duration := range late.addContention() {
			file.expireEarly(duration)
		}
		s.enforceCopyBudget()
	}
}

// watchRenewal reports whether the subscription has missed a renewal, and then starts the writeback.
func (f *mappedFile) watchRenewal() (isLate bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.set == nil {
		return false
	}
	now := clock.Now()
	if grantEnd := f.set.GetExpiry(); grantEnd != f.grantEnd {
		f.grantEnd, f.grantTime, f.hasFlushedEarly, f.hasExpiredEarly = grantEnd, now, false, false
	}
	// A short grant is renewed at its half.
	if now.Sub(f.grantTime) < min(missedRenewalDelay, f.grantEnd.Sub(f.grantTime)*2/3) {
		return false
	}
	if !f.hasFlushedEarly {
		f.hasFlushedEarly = true
		f.startFlush()
	}
	return true
}

// expireEarly starts the expiry if the subscription ends within dropDuration. That happens in ordinary failovers,
// and a drop loses the bytes of a direct read into its page. So a file that can have stores only gets its writebacks answered.
func (f *mappedFile) expireEarly(dropDuration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch remaining := f.grantEnd.Sub(clock.Now()); {
	case f.hasExpiredEarly || remaining <= 0 || remaining >= dropDuration:
	case !f.isWritableLocked():
		f.hasExpiredEarly = f.server.tasks.StartTask(f.Expire)
	default:
		f.hasExpiredEarly = f.server.startStep(func(ctx context.Context) {
			defer holdCount(&f.server.dropCount)()
			clock.Sleep(ctx, remaining)
		})
	}
}
