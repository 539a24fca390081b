package mount

// A request whose arguments the mount cannot read may be an overwrite or any part of an append.
// It is stored only where both mean the same. See journal/design/asynchronous-appends.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// getCachedSize returns the kernel's cached size at some time during the request.
func (w *directWrite) getCachedSize() int64 {
	if !w.hasCachedSize {
		w.cachedSize, w.isCachedSizeExact = w.cache.readCachedSize(w.offsets.latest)
		w.hasCachedSize = true
	}
	return w.cachedSize
}

// listAppendStarts returns the offsets at which the call of the request begins if it is an append.
func (w *directWrite) listAppendStarts() []int64 {
	return append(w.offsets.listAmbiguousSizes(), w.offsets.latest, w.getCachedSize())
}

// mayBeAppend reports whether the offset of the request allows a blocked append to be its source.
// An asynchronous overwrite can arrive while its submitter is appending the same bytes.
func (w *directWrite) mayBeAppend() bool {
	offset := w.request.Offset
	return offset >= w.offsets.latest || w.request.IsAppend && offset >= w.offsets.lowest || offset >= slices.Min(w.listAppendStarts())
}

// serveUnknownIntent stores the request only where that overwrites nothing, or where no
// append can be. mayAppend reports evidence of an append.
func (w *directWrite) serveUnknownIntent(ctx context.Context, single *caller.Call, mayAppend bool, inspectionError error) error {
	w.cache.appends.hasUnknownWriter.Store(true)
	starts := w.listAppendStarts()
	if mayAppend {
		// An append holds the inode lock, so only one at an ambiguous size can outlast a SETATTR.
		starts = append(starts, w.offsets.selectSince(w.cache.appends.getLastUpdateTime()).listRecentSizes()...)
	}
	// With O_APPEND, the estimates and the kernel must both exclude an append.
	isPositional := w.request.Offset < slices.Min(starts) && (!w.request.IsAppend || w.request.Offset < w.offsets.lowest && w.isCachedSizeExact)
	if isPositional && w.getSpan().endOffset <= w.getCachedSize() {
		if !w.request.IsAppend {
			w.cache.appends.recordLowerBound(slices.Min(starts))
		}
		return w.commitAtOffset(single, inspectionError)
	}
	if w.transaction != nil && !mayAppend {
		return w.commitAtOffset(single, inspectionError)
	}
	if w.transaction != nil || w.request.IsAppend && caller.IsDenied(inspectionError) && w.server.allowsSplitCalls {
		w.server.countUninspected(w.request, inspectionError)
		single.IsAppend = true
		return w.commitCall(single)
	}
	split, err := w.storeInOrder(ctx, single, isPositional, inspectionError)
	if split != nil {
		return w.serveSplitAppend(split)
	}
	return err
}

// storeInOrder stores the request, unless it returns the splitAppend that another request of the call has begun.
func (w *directWrite) storeInOrder(ctx context.Context, single *caller.Call, isPositional bool, inspectionError error) (_ *splitAppend, err error) {
	state := &w.cache.appends
	state.unknownWriteLock.Lock()
	defer state.unknownWriteLock.Unlock()
	if split := w.joinSplitAppend(); split != nil {
		return split, nil
	}
	if state.fillsGap(w) || isPositional {
		return nil, w.commitAtOffset(single, inspectionError)
	}
	w.server.countUninspected(w.request, inspectionError)
	if err = w.storeAtEnd(ctx, single, caller.IsDenied(inspectionError)); err != nil {
		w.recordAsynchronousFailure()
		w.recordRefusal()
		w.server.countAndLog(&w.server.refusedRequestCount, "a write failed whose arguments the mount cannot read", fmt.Errorf("%w; %w", err, inspectionError))
	}
	return nil, err
}

// storeAtEnd serves a request that may be at or past the cached size. The caller holds unknownWriteLock.
func (w *directWrite) storeAtEnd(ctx context.Context, single *caller.Call, isDenied bool) error {
	state, offset, starts := &w.cache.appends, w.request.Offset, w.listAppendStarts()
	stored := state.getExtension(w.handle)
	mayContinue := stored.mayContinue && stored.size <= offset && slices.Min(starts) <= stored.size
	isLikelyContinued := mayContinue && (slices.Min(starts) < stored.size || offset > stored.size)
	if w.request.IsAppend && (isDenied || !isLikelyContinued) {
		isFull := caller.IsFullRequest(w.request.Length)
		mayBeLast := caller.IsFullRequest(int(offset - slices.Min(starts)))
		isStart := slices.Contains(starts, offset) || !w.isCachedSizeExact && (offset == w.offsets.retainedSize || isDenied && !mayBeLast)
		switch {
		case !isFull && (isStart || isDenied && offset < w.getCachedSize()):
			if isDenied && isLikelyContinued && w.storeIfSize(ctx, stored.size) == nil {
				return nil
			}
			return w.commitCall(single)
		case isDenied && (isFull || mayBeLast):
			return fmt.Errorf("an append of more than one request would not be whole (--allow-split-calls permits it): %w", syscall.EPERM)
		}
	}
	if min(offset, slices.Max(starts)) >= fs.MaxFileSize {
		return fmt.Errorf("offset %d may be the inflated size: %w", offset, syscall.ESTALE)
	}
	var expectedSizes []int64
	if mayContinue {
		expectedSizes = append(expectedSizes, stored.size)
	}
	if start, isUnique := w.findAppendStart(); isUnique {
		expectedSizes = append(expectedSizes, start)
	}
	err := fmt.Errorf("the cached size has just changed to %d, so offset %d is ambiguous: %w", w.getCachedSize(), offset, syscall.ESTALE)
	for _, expectedSize := range slices.Compact(expectedSizes) {
		if err = w.storeIfSize(ctx, expectedSize); !errors.Is(err, syscall.ESTALE) {
			return err
		}
	}
	return err
}

// findAppendStart returns the size that the file must have for the request to be right as part of an append.
// There is none if the request can also be a later part of an append at a size that has been replaced.
func (w *directWrite) findAppendStart() (start int64, isUnique bool) {
	offset, start := w.request.Offset, int64(-1)
	if cachedSize := w.getCachedSize(); cachedSize <= offset {
		start = cachedSize
	} else {
		for _, size := range w.listAppendStarts() {
			if size <= offset {
				start = max(start, size)
			}
		}
	}
	isEarlierStart := func(size int64) bool { return size < start && caller.IsFullRequest(int(offset-size)) }
	if !w.isCachedSizeExact && start < w.offsets.retainedSize && w.offsets.retainedSize <= offset {
		return 0, false
	}
	return start, start >= 0 && !slices.ContainsFunc(w.offsets.listAmbiguousSizes(), isEarlierStart)
}

func (w *directWrite) storeIfSize(ctx context.Context, expectedSize int64) error {
	err := w.handle.file.WriteIfSize(ctx, getWriteCredentials(w.input), w.request.Data, w.request.Offset, expectedSize)
	if err == nil {
		w.cache.appends.recordExtension(w, expectedSize, true)
	}
	return err
}
