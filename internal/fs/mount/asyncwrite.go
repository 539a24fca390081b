package mount

// A WRITE request shows O_APPEND, but neither RWF_APPEND nor RWF_NOAPPEND, and the
// requests of one asynchronous call arrive together. This file serves the requests
// that no blocked read or write call explains. See journal/asynchronous-appends.md.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// asyncState is the part of a fileHandle that describes its asynchronous writes.
type asyncState struct {
	// splitAppend has requests that have not arrived. The inode lock admits one append at a time.
	splitAppend atomic.Pointer[splitAppend]
	// hasUsedAppendFlag reports that a request has matched a call with RWF_APPEND.
	hasUsedAppendFlag atomic.Bool
	// failedWrite holds the offsets at a failed request, until the next truncation.
	failedWrite atomic.Pointer[appendOffsets]
}

// splitAppend is an asynchronous append of several requests. The first to arrive commits all of it.
type splitAppend struct {
	threadID       uint32
	call           *caller.Call
	mayBeginAppend func(offset int64) bool
	arrivedLength  atomic.Int64
	// arrivedOffsets is a set. A repeated offset belongs to a later call.
	arrivedOffsets sync.Map

	commit sync.Once
	err    error
}

// resumeSplitAppend serves w if it is part of the handle's splitAppend.
func (w *directWrite) resumeSplitAppend() (isServed bool, _ error) {
	split := w.handle.async.splitAppend.Load()
	if split == nil || split.threadID != w.request.ThreadID {
		w.unrelatedAppend = split
		return false, nil
	}
	if isPart, err := split.call.Contains(w.request, split.mayBeginAppend); !isPart {
		w.unrelatedAppend = split
		return err != nil, err
	}
	if _, isRepeated := split.arrivedOffsets.LoadOrStore(w.request.Offset, nil); isRepeated {
		w.unrelatedAppend = split
		return false, nil
	}
	if split.arrivedLength.Add(int64(w.request.Length)) >= split.call.Length {
		w.handle.async.splitAppend.CompareAndSwap(split, nil)
	}
	discardPages(w.request.Data)
	split.commit.Do(func() { split.err = w.commitCall(split.call) })
	return true, split.err
}

// recordFailure follows any error of w.
func (w *directWrite) recordFailure(err error) {
	async := &w.handle.async
	async.failedWrite.Store(new(w.offsets))
	// A kernel that sends the requests one by one sends no further one.
	if split := async.splitAppend.Load(); split != nil && split.threadID == w.request.ThreadID && !isAsynchronous(w.input.Flags) {
		async.splitAppend.CompareAndSwap(split, nil)
	}
	if w.transaction != nil {
		w.transaction.Fail(err)
	}
}

// serveWithoutCall serves a request for which FindCall has returned single and inspectionError.
func (w *directWrite) serveWithoutCall(ctx context.Context, single *caller.Call, inspectionError error) error {
	if isServed, err := w.resumeSplitAppend(); isServed {
		return err
	}
	if err := w.server.checkPosition(w.handle, w.request, w.input.Flags); err != nil {
		return err
	}
	w.handle.position.recordTransfer(w.request.Offset, w.request.Length)
	if w.request.Offset < w.offsets.lowest {
		return w.commitAtOffset(single, inspectionError)
	}
	mayBeginAppend := w.offsets.isLikely
	if w.request.IsAppend {
		mayBeginAppend = w.offsets.isPossible
	}
	intent, err := w.server.inspector.FindIntent(w.request, mayBeginAppend)
	async := &w.handle.async
	if intent.HasAppendFlag {
		async.hasUsedAppendFlag.Store(true)
	}
	switch {
	case err != nil:
		return err
	case intent.IsPositional:
		return w.commitAtOffset(single, inspectionError)
	case intent.Append != nil && intent.Append.Length == single.Length:
		return w.commitCall(intent.Append)
	case intent.Append != nil:
		if err := w.beginSplitAppend(intent.Append, mayBeginAppend); err != nil {
			return err
		}
		if isServed, err := w.resumeSplitAppend(); isServed {
			return err
		}
	}
	mayAppend := w.request.IsAppend || intent.HasAppendFlag || intent.UsesRing && async.hasUsedAppendFlag.Load()
	return w.serveUnknownIntent(ctx, single, mayAppend, inspectionError)
}

// beginSplitAppend makes call the handle's splitAppend, unless another of its requests has done so, or has been stored alone.
func (w *directWrite) beginSplitAppend(call *caller.Call, mayBeginAppend func(offset int64) bool) error {
	state := &w.handle.node.cache.appends
	state.unknownWriteLock.Lock()
	defer state.unknownWriteLock.Unlock()
	lowestOffset := state.getOffsets().lowest
	isUnstored, err := call.Contains(w.request, func(offset int64) bool { return offset >= lowestOffset && mayBeginAppend(offset) })
	if isUnstored {
		w.handle.async.splitAppend.CompareAndSwap(w.unrelatedAppend, &splitAppend{threadID: w.request.ThreadID, call: call, mayBeginAppend: mayBeginAppend})
	}
	return err
}

func (w *directWrite) commitAtOffset(single *caller.Call, inspectionError error) error {
	w.server.countUninspected(w.request, inspectionError)
	single.IsAppend = false
	return w.commitCall(single)
}

// serveUnknownIntent stores a request that may be any part of an append only where that
// overwrites nothing and keeps the parts in order. mayAppend reports evidence of an append.
func (w *directWrite) serveUnknownIntent(ctx context.Context, single *caller.Call, mayAppend bool, inspectionError error) (err error) {
	state, offset := &w.handle.node.cache.appends, w.request.Offset
	isDenied, isFull := caller.IsDenied(inspectionError), caller.IsFullRequest(w.request.Length)
	trustsFlags := isDenied && w.server.allowsSplitCalls || w.transaction != nil
	if !mayAppend && (trustsFlags || offset < w.offsets.latest) {
		return w.commitAtOffset(single, inspectionError)
	}
	w.server.countUninspected(w.request, inspectionError)
	if trustsFlags {
		single.IsAppend = true
		return w.commitCall(single)
	}
	state.unknownWriteLock.Lock()
	defer state.unknownWriteLock.Unlock()
	// Another request of the call may have found its submission before the program reused the entry.
	if isServed, err := w.resumeSplitAppend(); isServed {
		return err
	}
	switch offsets := state.getOffsets(); {
	case offset < offsets.lowest: // A later request of the call has been stored.
		single.IsAppend = false
		err = w.commitCall(single)
	case w.request.IsAppend && isFull && isDenied:
		err = fmt.Errorf("an append of more than one request would not be whole (--allow-split-calls permits it): %w", syscall.EPERM)
	case w.request.IsAppend && !isFull && (offsets.isRecent(offset) || isDenied && offsets.isPossible(offset)):
		err = w.commitCall(single)
	case offset < offsets.latest || mayAppend && !offsets.mayFollowLatest(offset):
		err = fmt.Errorf("the size of the file has just changed: %w", syscall.ESTALE)
	default:
		err = w.handle.file.WriteIfSize(ctx, getWriteCredentials(w.input), w.request.Data, offset, offsets.latest)
		if errors.Is(err, syscall.ESTALE) && offsets.latest < offsets.writtenSize && offsets.writtenSize <= offset {
			// latest may be from a reply that the kernel has discarded.
			err = w.handle.file.WriteIfSize(ctx, getWriteCredentials(w.input), w.request.Data, offset, offsets.writtenSize)
		}
	}
	if err != nil {
		w.server.countAndLog(&w.server.refusedRequestCount, "a write failed whose arguments the mount cannot read", fmt.Errorf("%w; %w", err, inspectionError))
		return err
	}
	state.recordWrite(offset+single.Length, w.offsets)
	return nil
}

// checkTruncation fails the truncation of threadID if that may be a rollback. After a failed
// asynchronous write past its cached size, the kernel truncates the file to that size, which
// would discard what others have appended. It ignores the result.
func (s *server) checkTruncation(threadID uint32, handle *fileHandle, size int64) error {
	// The inode lock excludes an append, so the kernel has abandoned this one.
	handle.async.splitAppend.Store(nil)
	failedWrite := handle.async.failedWrite.Swap(nil)
	source, err := s.inspector.FindTruncationSource(threadID, size)
	followsFailure := failedWrite != nil && (failedWrite.isPossible(size) || handle.node.cache.appends.getOffsets().isRecent(size))
	if source == caller.TruncatedByKernel || source == caller.TruncatedByEither && followsFailure {
		handle.node.cache.appends.recordSize(size)
		err = fmt.Errorf("truncation to %d bytes may be the rollback of an asynchronous write: %w", size, syscall.ESTALE)
	}
	if transaction := handle.transaction.Load(); transaction != nil && err != nil {
		transaction.Fail(err)
	}
	return err
}
