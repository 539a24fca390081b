package mapping

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// maxStoreThreadCount bounds the concurrent notifications of one call of updateInPlace. A page can need 2,048 of them.
const maxStoreThreadCount = 4

// errInterruptedUpdate repeats the update of an interval after a drop.
var errInterruptedUpdate = errors.New("a drop has interrupted the update of a page")

// inPlaceState is the part of mappedFile that describes the updates in place.
type inPlaceState struct {
	// pendingUpdates is keyed by the offset of the page. The updates of one page never overlap.
	pendingUpdates map[int64]*pageUpdate
	// interruptionCount counts the running invalidations, during which no notification starts. It changes under the mutex.
	interruptionCount atomic.Int32
	// commitWaiterCount counts the calls of updateCopies that wait for commitLock.
	commitWaiterCount atomic.Int32
}

// pageUpdate is the part of an updated copy that the kernel has yet to get.
type pageUpdate struct {
	page   *pageCopy
	offset int64
	runs   []byteRun
	// formerData and formerLength are those of page before the update.
	formerData   []byte
	formerLength int
	// buffer is nil until the notifications start.
	buffer *storeBuffer
	// storedRunCount counts the notifications that have succeeded. notifyingThreadID is 0 unless one has yet to be counted. They need no mutex.
	storedRunCount    atomic.Int32
	notifyingThreadID atomic.Uint32
}

// updateInPlace stores the changed bytes of interval in the kernel's pages, whose other bytes keep their stores.
// It uses notifications, because a write to the mapping inode would need the lock that msync holds.
func (f *mappedFile) updateInPlace(ctx context.Context, interval pagereads.Interval) error {
	for {
		if err := f.waitForInvalidations(ctx); err != nil {
			return err
		}
		_ = f.server.spillCopies() // Only a page read can be refused.
		updates, err := f.updateCopies(ctx, interval)
		if err := cmp.Or(err, f.storeUpdates(updates)); !errors.Is(err, errInterruptedUpdate) {
			return err
		}
	}
}

func (f *mappedFile) waitForInvalidations(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.interruptionCount.Load() > 0 {
		if err := f.changed.Wait(ctx, &f.mutex); err != nil {
			return err
		}
	}
	return nil
}

func (f *mappedFile) storeUpdates(updates []*pageUpdate) error {
	defer f.beginBlockingStep()()
	var workers errgroup.Group
	workers.SetLimit(maxStoreThreadCount)
	for _, update := range updates {
		workers.Go(func() error { return f.storeRuns(update) })
	}
	return workers.Wait()
}

// storeRuns gives the runs of update to the kernel and ends it, unless the kernel reads their page again first.
// A program can then see the new bytes and replace them at once, and a later notification would undo its store.
func (f *mappedFile) storeRuns(update *pageUpdate) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	buffer, err := acquireStoreBuffer()
	if err == nil {
		defer buffer.release()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pendingUpdates[update.offset] != update {
		return update.getResult()
	}
	if f.pages.copies[update.offset] != update.page {
		update.runs = nil // The kernel no longer has the page.
	} else if err == nil {
		update.buffer, err = buffer, buffer.setContent(update.page.data)
	}
	runs, threadID := update.runs, uint32(unix.Gettid())
	f.mutex.Unlock()
	for err == nil && len(runs) > 0 && f.interruptionCount.Load() == 0 {
		if err = f.storeRun(update, threadID, runs[0]); err == nil {
			runs = runs[1:]
		}
	}
	f.mutex.Lock()
	if f.pendingUpdates[update.offset] != update {
		return update.getResult()
	}
	if f.endUpdateLocked(update, runs); err != nil {
		return describeKernelError("update a page", f.inode, err)
	}
	f.recordPageUpdateLocked()
	return update.getResult()
}

// getResult requires the mutex, and that u has ended.
func (u *pageUpdate) getResult() error {
	if len(u.runs) > 0 {
		return errInterruptedUpdate
	}
	return nil
}

// endUpdateLocked ends update, of which the kernel has not got omittedRuns. The copy returns to their former bytes,
// which a writeback would otherwise take for stores that undo the change.
func (f *mappedFile) endUpdateLocked(update *pageUpdate, omittedRuns []byteRun) {
	delete(f.pendingUpdates, update.offset)
	if update.runs = omittedRuns; len(omittedRuns) > 0 {
		update.page.revertRuns(omittedRuns, update.formerData, update.formerLength)
		f.pages.setFingerprint(update.offset, unknownFingerprint)
	}
	f.pages.endUpdate(update.page)
	f.changed.Broadcast()
}

// endUpdatesLocked precedes the supply of the page at pageOffset, whose lock its page read holds.
func (f *mappedFile) endUpdatesLocked(pageOffset int64) {
	if page := f.pages.copies[pageOffset]; page != nil && page.retrievalCount > 0 && page.length > 0 {
		f.recordFailureLocked(errUndecidedStore)
	}
	update := f.pendingUpdates[pageOffset]
	if update == nil {
		return
	}
	if update.buffer != nil {
		if err := update.buffer.cancelStores(); err != nil {
			f.recordFailureLocked(err)
		}
	}
	f.endUpdateLocked(update, nil)
}

// interruptUpdates precedes an invalidation of interval, which resume must follow. It waits for the retrievals, which
// could otherwise find their pages dropped, and for the notifications, which wait only for locks that the invalidation needs too.
func (f *mappedFile) interruptUpdates(interval pagereads.Interval) (resume func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.interruptionCount.Add(1)
	for _, update := range f.pendingUpdates {
		if update.buffer == nil {
			f.endUpdateLocked(update, update.runs)
		}
	}
	for hasPageIn(f.pendingUpdates, interval) || f.hasRetrievalLocked(interval) {
		_ = f.changed.Wait(context.Background(), &f.mutex) // The end of the connection ends both.
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.interruptionCount.Add(-1)
		f.changed.Broadcast()
	}
}

func (f *mappedFile) hasRetrievalLocked(interval pagereads.Interval) bool {
	for pending := range f.retrievals {
		if hasPageIn(pending.pages, interval) {
			return true
		}
	}
	return false
}

// hasPageIn reports whether pages, which is keyed by offset, has a page of interval.
func hasPageIn[Value any](pages map[int64]Value, interval pagereads.Interval) bool {
	for offset := range pages {
		if interval.Overlaps(pagereads.Interval{Offset: offset, EndOffset: offset + pageLength}) {
			return true
		}
	}
	return false
}

// InterceptStores makes function precede each notification that updates bytes of a page of nodeID. Its error replaces that notification.
func (s *Server) InterceptStores(function func(nodeID uint64) error) {
	s.storeInterceptor.Store(&function)
}

// storeRun sends the notification of the next run of update from threadID, the calling thread.
func (f *mappedFile) storeRun(update *pageUpdate, threadID uint32, run byteRun) error {
	if intercept := f.server.storeInterceptor.Load(); intercept != nil {
		if err := (*intercept)(f.nodeID); err != nil {
			return err
		}
	}
	update.notifyingThreadID.Store(threadID)
	defer update.notifyingThreadID.Store(0)
	err := f.server.connection.StorePages(f.nodeID, update.offset+int64(run.startIndex), update.buffer.memory[run.startIndex:run.endIndex])
	if err == nil {
		update.storedRunCount.Add(1)
	}
	return err
}

// updateCopies reads interval into the copies of its pages.
func (f *mappedFile) updateCopies(ctx context.Context, interval pagereads.Interval) (updates []*pageUpdate, _ error) {
	f.server.connection.WaitForHandover()
	endWait := holdCount(&f.commitWaiterCount)
	f.commitLock.Lock()
	endWait()
	defer f.commitLock.Unlock()
	f.mutex.Lock()
	sequence := f.pages.sequence
	f.mutex.Unlock()
	data := make([]byte, interval.EndOffset-interval.Offset)
	view, err := f.content.OpenViewWithoutReadahead(ctx, interval.Offset, int64(len(data)))
	if err != nil {
		return nil, err
	}
	defer view.Close()
	length, err := view.ReadAt(ctx, data, interval.Offset)
	if err != nil {
		return nil, err
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.admitSnapshotLocked(view.GetSize(), interval); err != nil {
		return nil, err
	}
	if pagereads.RoundUp(view.GetSize()) < interval.EndOffset {
		return nil, errOutdatedSnapshot // A truncation has removed a page, which the next attempt drops.
	}
	if f.interruptionCount.Load() > 0 {
		return nil, errInterruptedUpdate
	}
	if f.recordPageUpdateLocked(); f.pendingUpdates == nil {
		f.pendingUpdates = map[int64]*pageUpdate{}
	}
	for offset, content := range splitPages(data[:length], interval.Offset) {
		page, err := f.loadCopyLocked(offset)
		if err != nil {
			f.recordFailureLocked(err)
			return updates, err // The next attempt drops the page.
		}
		if page == nil || page.supplySequence > sequence {
			continue
		}
		fingerprint := view.GetFingerprint(offset, offset+pageLength)
		for _, queued := range f.commits {
			if queued.overlayStores(content, offset) {
				fingerprint = unknownFingerprint
			}
		}
		f.pages.setFingerprint(offset, fingerprint)
		if len(content) == page.length && bytes.Equal(content, page.data) {
			continue
		}
		// A writeback that the guard has answered must precede the update, because its page can no longer be retrieved.
		if len(updates) == 0 {
			if f.guardEntry.RecordUpdate(offset, interval.EndOffset); f.server.connection.HasPendingHandover() {
				f.pages.setFingerprint(offset, unknownFingerprint)
				return nil, errInterruptedUpdate
			}
		}
		update := &pageUpdate{page: page, offset: offset, formerData: bytes.Clone(page.data), formerLength: page.length}
		if update.runs = f.pages.updateCopy(offset, content); len(update.runs) > 0 {
			updates, f.pendingUpdates[offset] = append(updates, update), update
		}
	}
	return updates, nil
}
