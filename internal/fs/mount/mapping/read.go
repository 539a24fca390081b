package mapping

import (
	"context"
	"errors"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// errBeyondEnd fails a page read with a page that is not in the file. A fault then gives SIGBUS, and the kernel
// repeats a readahead page by page. A short reply would lower the kernel's size to the middle of a page.
var errBeyondEnd = errors.New("the page is beyond the end of the file")

func (b backingFile) readPages(ctx context.Context, destination []byte, offset int64) error {
	f, source := b.file, b.file.content
	ctx, read := f.reads.BeginRead(ctx, offset, len(destination))
	defer read.End()
	set, err := f.recordPageRead(offset + int64(len(destination)))
	if b.handle != nil {
		// Each description has a readahead of its own.
		source = b.handle.request.File
	}
	if err == nil {
		err = f.waitForCopySpace()
	}
	for isAccepted := false; err == nil && !isAccepted; {
		if read.BeginAttempt(); f.server.isEnding.Load() {
			return context.Canceled
		}
		// After an expiry, the writers wait again only from the renewal.
		if _, err = set.Confirm(ctx, fs.ContentVersion{}, true); err == nil {
			isAccepted, err = f.attemptRead(ctx, read, set, source, destination, offset)
		}
	}
	if err != nil && errors.Is(context.Cause(ctx), errBeyondEnd) {
		return errBeyondEnd
	}
	return err
}

// recordPageRead precedes a page read up to endOffset, and returns the subscription for it.
func (f *mappedFile) recordPageRead(endOffset int64) (*fs.CacheSet, error) {
	f.server.mutex.Lock()
	f.server.watchedFiles[f] = struct{}{}
	f.server.mutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The first O_RDWR handle must restart this read, for which no call of showChanges has waited.
	f.hasPages, f.hasUncopiedPages = true, f.hasUncopiedPages || !f.needsCopies
	switch {
	case f.set == nil:
		return nil, errors.New("no handle of the mapped file is readable")
	case f.isLowering && endOffset > f.kernelSize:
		return nil, errBeyondEnd
	}
	return f.set, nil
}

// attemptRead fills destination, and reports false if a drop has skipped read meanwhile.
func (f *mappedFile) attemptRead(ctx context.Context, read *pagereads.Read, set *fs.CacheSet, source *fs.File, destination []byte, offset int64) (isAccepted bool, _ error) {
	if err := source.AdmitPageRead(ctx, f); err != nil {
		return false, err
	}
	f.mutex.Lock()
	mayGetStores := f.needsCopies
	f.mutex.Unlock()
	if mayGetStores {
		if err := set.BeginWritableCache(ctx, f); err != nil {
			return false, err
		}
	}
	endOffset := offset + int64(len(destination))
	if err := f.waitForCommits(ctx, pagereads.Interval{Offset: offset, EndOffset: endOffset}); err != nil {
		return false, err
	}
	view, err := source.OpenView(ctx, offset, endOffset-offset)
	if err != nil {
		return false, err
	}
	defer view.Close()
	if mayGetStores {
		view.SkipOtherMappings()
	}
	length, err := view.ReadAt(ctx, destination, offset)
	if err != nil {
		return false, err
	}
	if pagereads.RoundUp(view.GetSize()) < endOffset {
		f.startLowering()
		return false, errBeyondEnd
	}
	clear(destination[length:])
	f.detectLostReadsBeforeSupply(pagereads.Interval{Offset: offset, EndOffset: endOffset})
	return f.supplyPages(read, view, destination[:length], offset), nil
}

// supplyPages records that the kernel gets data, the bytes of view at offset, unless a drop has skipped read.
func (f *mappedFile) supplyPages(read *pagereads.Read, view *fs.View, data []byte, offset int64) (isAccepted bool) {
	f.writableMutex.Lock()
	defer f.writableMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.needsCopies && !f.mayHaveStores.Swap(true) {
		f.mutex.Unlock()
		f.server.addWritableFileCount(1)
		f.server.config.FileSystem.SetUnlockHook(f.server.waitForHandedOverWritebacks)
		f.server.config.OnWritable(f.inode)
		f.mutex.Lock()
	}
	if !read.AcceptAttempt() {
		return false
	}
	f.guardEntry.RecordPages(offset+int64(len(data)), f.needsCopies)
	f.recordSupplyLocked(offset+int64(len(data)), view.GetSize())
	f.hasUncopiedPages = f.hasUncopiedPages || !f.needsCopies
	formerCount := len(f.pages.copies)
	for pageOffset, content := range splitPages(data, offset) {
		f.pages.setFingerprint(pageOffset, view.GetFingerprint(pageOffset, pageOffset+pageLength))
		if f.needsCopies {
			f.endUpdatesLocked(pageOffset)
			f.pages.copyPage(pageOffset, content)
		}
	}
	f.server.budget.pageCount.Add(int64(len(f.pages.copies) - formerCount))
	return true
}
