package mapping

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// pageUpdate is the part of an updated copy that the kernel has yet to get.
type pageUpdate struct {
	page           *pageCopy
	offset         int64
	supplySequence uint64
	runs           []byteRun
}

// updateInPlace stores the changed bytes of interval in the kernel's pages, whose other bytes keep their stores.
// It uses notifications, because a write to the mapping inode would need the lock that msync holds.
func (f *mappedFile) updateInPlace(ctx context.Context, interval pagereads.Interval) error {
	_ = f.server.spillCopies() // Only a page read can be refused.
	updates, err := f.updateCopies(ctx, interval)
	defer f.beginBlockingStep()()
	for _, update := range updates {
		err = errors.Join(err, describeKernelError("update a page", f.inode, f.storeRuns(update)))
		f.mutex.Lock()
		f.pages.endUpdate(update.page)
		f.changed.Broadcast()
		f.mutex.Unlock()
	}
	if err != nil && len(updates) > 0 {
		f.dropPages(interval)
	}
	return err
}

// storeRuns gives the runs of update to the kernel, unless that reads their page again first. A program can
// then see the new bytes and replace them at once, and a later notification would undo its store.
func (f *mappedFile) storeRuns(update pageUpdate) error {
	buffer, err := acquireStoreBuffer()
	if err != nil {
		return err
	}
	defer buffer.release()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pages.copies[update.offset] != update.page || update.page.supplySequence != update.supplySequence {
		return nil
	}
	if f.runningStores == nil {
		f.runningStores = map[*storeBuffer]int64{}
	}
	f.runningStores[buffer] = update.offset
	defer delete(f.runningStores, buffer)
	// The notification of an earlier update can get the lock of the page after this one.
	for running, offset := range f.runningStores {
		if offset == update.offset {
			err = errors.Join(err, running.setContent(update.page.data))
		}
	}
	f.mutex.Unlock()
	for runs := update.runs; err == nil && len(runs) > 0; runs = runs[1:] {
		err = f.server.connection.StorePages(f.nodeID, update.offset+int64(runs[0].startIndex), buffer.memory[runs[0].startIndex:runs[0].endIndex])
	}
	f.mutex.Lock()
	if _, isRunning := f.runningStores[buffer]; !isRunning {
		return nil
	}
	return err
}

// endUpdatesLocked precedes the supply of the page at pageOffset, whose lock its page read holds.
func (f *mappedFile) endUpdatesLocked(pageOffset int64) {
	if page := f.pages.copies[pageOffset]; page != nil && page.retrievalCount > 0 && page.length > 0 {
		f.recordFailureLocked(errUndecidedStore)
	}
	for buffer, offset := range f.runningStores {
		if offset == pageOffset {
			if err := buffer.cancelStores(); err != nil {
				f.recordFailureLocked(err)
			}
			delete(f.runningStores, buffer)
		}
	}
}

// updateCopies reads interval into the copies of its pages.
func (f *mappedFile) updateCopies(ctx context.Context, interval pagereads.Interval) (updates []pageUpdate, _ error) {
	f.commitLock.Lock()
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
		if runs := f.pages.updateCopy(offset, content); len(runs) > 0 {
			updates = append(updates, pageUpdate{page, offset, page.supplySequence, runs})
		}
	}
	return updates, nil
}
