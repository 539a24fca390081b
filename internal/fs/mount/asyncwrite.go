package mount

// A WRITE request shows O_APPEND, but neither RWF_APPEND nor RWF_NOAPPEND, and the
// requests of one asynchronous call arrive together. This file serves the requests
// that no blocked read or write call explains. See journal/design/asynchronous-appends.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// siblingTimeout bounds the wait of an ambiguous request for another of its call that only one submission explains.
const siblingTimeout = 250 * time.Millisecond

// asyncState is the part of a fileHandle that describes its asynchronous writes.
type asyncState struct {
	// splitAppend has requests that have not arrived. The inode lock admits one append at a time.
	splitAppend atomic.Pointer[splitAppend]
	// hasUsedAppendFlag reports that a request has matched a call with RWF_APPEND.
	hasUsedAppendFlag atomic.Bool
	// hasFailedWrite reports that a request has failed since the last truncation.
	hasFailedWrite atomic.Bool
	// failedThreadID is the submitter of a call of which a request has been refused, until the kernel's rollback. Otherwise it is 0.
	failedThreadID atomic.Uint32
}

// splitAppend is an asynchronous append of several requests. The first to arrive commits all of it, and all share its result.
type splitAppend struct {
	threadID uint32
	call     *caller.Call
	// firstOffsets holds the kernel's offset of the first byte, or several if the buffer repeats.
	firstOffsets  []int64
	arrivedLength atomic.Int64
	// arrivedOffsets is a set. A repeated offset belongs to a later call.
	arrivedOffsets sync.Map

	commit sync.Once
	err    error
}

// joinSplitAppend returns the handle's splitAppend if w is part of it. serveSplitAppend must then follow.
func (w *directWrite) joinSplitAppend() *splitAppend {
	split := w.handle.async.splitAppend.Load()
	if split == nil || split.threadID != w.request.ThreadID || !split.call.Contains(w.request, split.firstOffsets) {
		return nil
	}
	if _, isRepeated := split.arrivedOffsets.LoadOrStore(w.request.Offset, nil); isRepeated {
		return nil
	}
	if split.arrivedLength.Add(int64(w.request.Length)) >= split.call.Length {
		w.handle.async.splitAppend.CompareAndSwap(split, nil)
	}
	return split
}

func (w *directWrite) serveSplitAppend(split *splitAppend) error {
	w.recordDecision()
	discardPages(w.request.Data)
	w.isAcknowledgement = true
	split.commit.Do(func() {
		if split.err = w.commitCall(split.call); split.err == nil {
			w.cache.appends.recordKnownCall()
			split.err = w.completeChange()
		}
	})
	return split.err
}

// recordFailure follows any error of w.
func (w *directWrite) recordFailure(err error) {
	async := &w.handle.async
	async.hasFailedWrite.Store(true)
	// A kernel that sends the requests one by one sends no further one.
	if split := async.splitAppend.Load(); split != nil && split.threadID == w.request.ThreadID && !isAsynchronous(w.input.Flags) {
		async.splitAppend.CompareAndSwap(split, nil)
	}
	if w.getSpan().endOffset > w.offsets.lowest {
		w.cache.appends.endExtension()
	}
	if w.usesPosition {
		w.handle.position.releasePosition(w.request.Offset)
	}
	if w.transaction != nil {
		w.transaction.Fail(err)
	}
}

// recordAsynchronousFailure keeps the other requests of the call from committing all of it. The caller holds unknownWriteLock.
func (w *directWrite) recordAsynchronousFailure() {
	if isAsynchronous(w.input.Flags) && w.getSpan().endOffset > w.getCachedSize() {
		w.handle.async.failedThreadID.Store(w.request.ThreadID)
	}
}

// serveWithoutCall serves a request for which FindCall has returned single and inspectionError.
func (w *directWrite) serveWithoutCall(ctx context.Context, single *caller.Call, inspectionError error) error {
	if split := w.joinSplitAppend(); split != nil {
		return w.serveSplitAppend(split)
	}
	var err error
	isExtension := func() bool { return w.getSpan().endOffset > w.getCachedSize() }
	if w.usesPosition, err = w.server.claimPosition(w.handle, w.request, w.input.Flags, isExtension); err != nil {
		return err
	}
	if errors.Is(inspectionError, caller.ErrSplice) {
		w.recordInodeLock()
	}
	if !w.request.IsAppend && w.offsets.precedesEveryAppend(w.getSpan().endOffset-1) {
		return w.commitAtOffset(single, inspectionError)
	}
	intent, err := w.findIntent()
	async := &w.handle.async
	if intent.HasAppendFlag {
		async.hasUsedAppendFlag.Store(true)
	}
	switch {
	case err != nil:
		return err
	case intent.IsPositional || intent.IsNoBlockedAppend && !w.offsets.mayBeUnblockedAppend(w.request.Offset):
		w.recordDecision()
		return w.commitAtOffset(single, inspectionError)
	case intent.Append != nil && intent.Append.Length == single.Length:
		w.recordDecision()
		return w.commitCall(intent.Append)
	case intent.Append != nil:
		if split, err := w.beginSplitAppend(intent); err != nil {
			return err
		} else if split != nil {
			return w.serveSplitAppend(split)
		}
	case intent.IsAmbiguous && isAsynchronous(w.input.Flags) && (caller.IsFullRequest(w.request.Length) || w.request.Offset > w.getCachedSize()):
		if split := w.waitForSplitAppend(ctx); split != nil {
			return w.serveSplitAppend(split)
		}
	}
	mayAppend := w.request.IsAppend || intent.HasAppendFlag || intent.UsesRing && async.hasUsedAppendFlag.Load()
	return w.serveUnknownIntent(ctx, single, mayAppend, inspectionError)
}

// findIntent asks the kernel for its cached size only if a submission needs it.
func (w *directWrite) findIntent() (caller.Intent, error) {
	intent, err := w.server.inspector.FindIntent(w.request, func(offset int64) bool {
		return offset == w.offsets.latest || slices.Contains(w.listAppendStarts(), offset) ||
			offset > w.getCachedSize() && slices.Contains(w.offsets.listRecentSizes(), offset)
	})
	if err != nil || !w.request.IsAppend || intent.IsPositional || intent.IsAmbiguous || intent.Append != nil {
		return intent, err
	}
	// The kernel may have discarded a reply, and so have kept an earlier size until a raise during this request.
	return w.server.inspector.FindIntent(w.request, func(offset int64) bool { return offset >= w.offsets.lowest })
}

// beginSplitAppend returns the splitAppend of intent, or nil if a request of the call has been stored alone.
func (w *directWrite) beginSplitAppend(intent caller.Intent) (*splitAppend, error) {
	state, async := &w.cache.appends, &w.handle.async
	state.unknownWriteLock.Lock()
	defer state.unknownWriteLock.Unlock()
	if split := w.joinSplitAppend(); split != nil {
		return split, nil
	}
	if async.failedThreadID.Load() == w.request.ThreadID {
		return nil, fmt.Errorf("another request of the append at offset %d has failed: %w", intent.FirstOffsets[0], syscall.ESTALE)
	}
	if slices.Min(intent.FirstOffsets) < state.getExtension(w.handle).size {
		return nil, nil
	}
	async.splitAppend.Store(&splitAppend{threadID: w.request.ThreadID, call: intent.Append, firstOffsets: intent.FirstOffsets})
	return w.joinSplitAppend(), nil
}

func (w *directWrite) waitForSplitAppend(ctx context.Context) *splitAppend {
	for startTime := time.Now(); time.Since(startTime) < siblingTimeout && clock.Sleep(ctx, time.Millisecond); {
		if split := w.joinSplitAppend(); split != nil {
			return split
		}
	}
	return nil
}

func (w *directWrite) commitAtOffset(single *caller.Call, inspectionError error) error {
	w.server.countUninspected(w.request, inspectionError)
	single.IsAppend = false
	err := w.commitCall(single)
	if err == nil && w.getSpan().endOffset > w.offsets.latest {
		w.cache.appends.recordExtension(w, w.request.Offset, false)
	}
	return err
}
