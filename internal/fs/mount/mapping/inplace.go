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
		f.mutex.Lock()
		if update.page.supplySequence != update.supplySequence {
			update.runs = nil // The kernel has read the page again.
		}
		f.mutex.Unlock()
		for _, run := range update.runs {
			// The kernel reads the copy once it has the lock of the page. If a page read has that first, it gets the bytes of that read.
			err = errors.Join(err, describeKernelError("update a page", f.inode,
				f.server.connection.StorePages(f.nodeID, update.offset+int64(run.startIndex), update.page.data[run.startIndex:run.endIndex])))
		}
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
