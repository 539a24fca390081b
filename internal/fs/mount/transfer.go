package mount

import (
	"context"
	"errors"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// While the WRITE requests in progress hold maxHeldWriteBytes, a further one frees its
	// data and copies it again from its blocked caller once it is admitted. Making it wait in
	// the kernel instead would also delay every other request, without a timeout.
	maxHeldWriteBytes = 12 << 20
	minDroppedLength  = 16 << 10
)

func (s *server) Read(_ <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	var length int
	status := s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) (err error) {
		// Only a direct read names a lock owner. Any other fills the page cache.
		if input.ReadFlags&fuse.READ_LOCKOWNER != 0 {
			prepareInspection(input.Flags)
			s.transferCount.Add(1)
			defer s.transferCount.Add(-1)
			length, err = s.readDirectly(ctx, input, handle, destination)
		} else {
			caller.RecordPageRead()
			if err = s.claimAttachedMapping(ctx, input.Pid, handle); err == nil {
				length, err = s.readPages(ctx, input.Pid, handle, destination, int64(input.Offset))
			}
		}
		return err
	})
	if !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(destination[:length]), fuse.OK
}

// readDirectly serves every request of one read call from one snapshot.
func (s *server) readDirectly(ctx context.Context, input *fuse.ReadIn, handle *fileHandle, destination []byte) (int, error) {
	request := s.newRequest(&input.InHeader, handle, input.Offset, len(destination))
	length, err := s.readForCall(ctx, input, handle, request, destination)
	if errors.Is(err, errNoCall) {
		release, err := s.admitRead(ctx, input, handle.file, int64(request.Length))
		if err != nil {
			return 0, err
		}
		defer release()
		if length, err = s.readWithoutCall(ctx, input, handle, request, destination); err == nil && length > 0 {
			s.showDirectRead(handle, request.Offset+int64(length))
		}
		return length, err
	}
	if err == nil {
		endUse := s.beginCallUse(request.ThreadID)
		err = s.deliverRead(input, handle, destination[:length])
		endUse()
	}
	s.waitForCallUses(&input.InHeader)
	return length, err
}

// errNoCall means that no blocked read call explains a request.
var errNoCall = errors.New("the request is no part of a known call")

// readForCall serves a request that may be part of a synchronous call, and otherwise returns errNoCall.
func (s *server) readForCall(ctx context.Context, input *fuse.ReadIn, handle *fileHandle, request caller.Request, destination []byte) (int, error) {
	endUse := s.beginCallUse(request.ThreadID)
	defer endUse()
	split := s.resumeSplitCall(input.Fh, request)
	if split == nil {
		if length, isServed := s.readFilledBuffer(request, destination); isServed {
			return length, nil
		}
		call, err := s.inspector.FindCall(request)
		if errors.Is(err, caller.ErrNotInspectable) {
			s.countUninspected(request, err)
			return 0, errNoCall
		} else if err != nil {
			return 0, err
		}
		if call.Length == int64(request.Length) {
			endUse()
		}
		release, err := s.admitRead(ctx, input, handle.file, call.Length)
		if err != nil {
			return 0, err
		}
		defer release()
		if request.Length < caller.MinFragmentLength {
			return s.readWithoutCall(ctx, input, handle, request, destination)
		}
		if call.Length == int64(request.Length) {
			return handle.file.ReadAt(ctx, destination, request.Offset)
		}
		split, length, err := s.beginSplitRead(input, handle, request, call, destination)
		if split != nil {
			s.suspendSplitCall(split, request, length)
		}
		return length, err
	}
	length, err := split.readAt(ctx, destination, request.Offset)
	if err != nil {
		split.close()
		return 0, err
	}
	s.suspendSplitCall(split, request, length)
	return length, nil
}

func (s *server) readWithoutCall(ctx context.Context, input *fuse.ReadIn, handle *fileHandle, request caller.Request, destination []byte) (int, error) {
	usesPosition, err := s.claimPosition(handle, request, input.Flags, func() bool { return false })
	if err != nil {
		return 0, err
	}
	length, err := handle.file.ReadAt(ctx, destination, request.Offset)
	if usesPosition && length == 0 {
		handle.position.releasePosition(request.Offset)
	}
	return length, err
}

func (s *server) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), s.writePages(input, data)
	}
	var length int
	status := s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		if input.Flags&unix.O_APPEND != 0 {
			handle.node.cache.recordExclusiveRequest()
		}
		prepareInspection(input.Flags)
		s.transferCount.Add(1)
		defer s.transferCount.Add(-1)
		handle.file.InheritFence(input.LockOwner)
		write := s.beginDirectWrite(input, handle, data)
		defer write.end()
		s.connection.backgroundSlots.addWrites(1)
		defer s.connection.backgroundSlots.addWrites(-1)
		isCopy, err := write.serveDeferredCopy()
		if !isCopy {
			err = write.serve(ctx)
		}
		if length = write.request.Length; err == nil {
			err = write.prepareReply()
		}
		if err == nil {
			write.recordCopyRemainder()
		} else if !errors.Is(err, errCopyEnded) {
			write.recordFailure(err)
		}
		return err
	})
	return uint32(length), status
}

// directWrite is a WRITE request that is not the writeback of a page.
type directWrite struct {
	server  *server
	input   *fuse.WriteIn
	handle  *fileHandle
	cache   nodeCache
	request caller.Request
	// transaction and offsets are those at the arrival of the request. transaction may be nil.
	transaction *fs.Transaction
	offsets     appendOffsets
	// cachedSize is set by getCachedSize.
	cachedSize                       int64
	hasCachedSize, isCachedSizeExact bool
	// hasInodeLock reports that the caller certainly holds that lock. An asynchronous call within the cached size does not.
	hasInodeLock bool
	// isUndecided reports that the request counts in appendState.undecidedCount.
	isUndecided bool
	// isSynchronous reports that the request is part of a known write call.
	isSynchronous bool
	// isCompleted reports that this request has run completeChange, and isAcknowledgement that another of its call has.
	isCompleted, isAcknowledgement bool
	// usesPosition is the result of claimPosition.
	usesPosition bool
	// copyRemainder is set by checkUninspectedCopy if the kernel can send another request of that copy.
	copyRemainder *deferredCopy
}

// beginDirectWrite returns a directWrite whose end must precede the reply.
func (s *server) beginDirectWrite(input *fuse.WriteIn, handle *fileHandle, data []byte) *directWrite {
	request := s.newRequest(&input.InHeader, handle, input.Offset, len(data))
	request.IsWrite, request.Data, request.IsAppend = true, data, input.Flags&unix.O_APPEND != 0
	w := &directWrite{
		server: s, input: input, handle: handle, cache: s.getCache(handle.node), request: request,
		transaction: handle.transaction.getCurrent(), offsets: handle.node.cache.appends.getOffsets().selectForRequest(input.Unique),
	}
	if w.getSpan().endOffset > w.offsets.latest {
		if w.isUndecided = caller.IsFullRequest(len(data)) || caller.IsFullRequest(int(request.Offset-w.offsets.latest)); w.isUndecided {
			w.cache.appends.addUndecidedCount(1)
		}
		w.recordInodeLock()
	}
	return w
}

func (w *directWrite) end() {
	w.recordDecision()
	if w.hasInodeLock {
		w.cache.lockedRequests.endRequest()
	}
	if w.isSynchronous {
		w.server.waitForCallUses(&w.input.InHeader)
	}
}

func (w *directWrite) getSpan() span {
	return span{w.request.Offset, w.request.Offset + int64(w.request.Length)}
}

func (w *directWrite) recordInodeLock() {
	if !w.hasInodeLock {
		w.hasInodeLock = true
		w.cache.lockedRequests.beginRequest()
	}
}

// recordDecision records that a raise of the cached size no longer changes how the requests of the call are served.
func (w *directWrite) recordDecision() {
	if w.isUndecided {
		w.isUndecided = false
		w.cache.appends.addUndecidedCount(-1)
	}
}

// serve commits a whole write call in its first request, and only
// acknowledges the others. Committing in the last is impossible: if that failed,
// the call would still return the length of the requests before it.
func (w *directWrite) serve(ctx context.Context) error {
	s, request, length := w.server, w.request, int64(w.request.Length)
	if split := s.resumeSplitCall(w.input.Fh, request); split != nil {
		w.recordAcknowledgement()
		s.suspendSplitCall(split, request, request.Length)
		return nil
	}
	if w.isCommittedBy(s.splitCalls.writes.findClaim(request.ThreadID)) {
		w.recordAcknowledgement()
		return nil
	}
	if split := w.handle.async.splitAppend.Load(); split == nil || split.threadID != request.ThreadID {
		if err := w.prepareCaches(ctx); err != nil {
			return err
		}
	}
	request.DropsData = length >= minDroppedLength && s.heldWriteBytes.Load()+length > maxHeldWriteBytes
	endUse := s.beginCallUse(request.ThreadID)
	defer endUse()
	call, err := s.inspector.FindCall(request)
	if err == nil && call.IsAppend && !w.mayBeAppend() {
		call, err = caller.NewSingleCall(request), fmt.Errorf("%w: no append begins at offset %d", caller.ErrNotInspectable, request.Offset)
	}
	var claim *writeClaim
	if err == nil {
		if claim, err = w.claimCall(call); err != nil {
			call = caller.NewSingleCall(request)
		} else if claim == nil {
			w.recordAcknowledgement()
			return nil
		}
	}
	if call.UsesRequestData() || !request.DropsData {
		s.heldWriteBytes.Add(length)
		defer s.heldWriteBytes.Add(-length)
	} else {
		discardPages(request.Data)
	}
	if errors.Is(err, caller.ErrNotInspectable) {
		endUse()
		return w.serveWithoutCall(ctx, &call, err)
	} else if err != nil {
		return err
	}
	w.recordSynchronousCall()
	err = w.commitCall(&call)
	if endUse(); err == nil {
		err = w.completeChange()
	}
	if claim.endClaim(err == nil); err != nil {
		return err
	}
	s.suspendSplitCall(&splitCall{call: call, handleID: w.input.Fh, endOffset: request.Offset + call.Length}, request, request.Length)
	return nil
}

// recordAcknowledgement marks a request of a synchronous call that another request has committed.
func (w *directWrite) recordAcknowledgement() {
	w.recordSynchronousCall()
	w.isAcknowledgement = true
}

func (w *directWrite) recordSynchronousCall() {
	w.isSynchronous = true
	w.recordDecision()
	w.recordInodeLock()
}

// completeChange has its own timeout, because the commit of a long call can outlast that of the request.
func (w *directWrite) completeChange() error {
	w.isCompleted = true
	return w.refreshUnlessStalled(func(ctx context.Context) error {
		return w.cache.completeChange(ctx, w.request.ThreadID, w.getSpan().endOffset)
	})
}

// prepareReply follows the success of serve.
func (w *directWrite) prepareReply() error {
	switch {
	case w.isCompleted:
	case w.isAcknowledgement:
		_ = w.refreshUnlessStalled(func(context.Context) error {
			w.cache.acknowledgeChange(w.request.ThreadID, w.getSpan().endOffset)
			return nil
		})
	default:
		if err := w.completeChange(); err != nil {
			return err
		}
	}
	if w.isSynchronous {
		w.cache.appends.recordLowerBound(w.getSpan().endOffset)
	}
	return nil
}

// commitCall commits call, or stages it in the transaction.
func (w *directWrite) commitCall(call *caller.Call) error {
	ctx := w.server.beginRequest(call.Length)
	ctx.header = &w.input.InHeader
	defer w.server.endRequest(ctx, &w.input.InHeader)
	switch {
	case w.transaction != nil && call.IsAppend:
		return unix.EINVAL // The end of the file is unknown until the commit.
	case w.transaction != nil && call.IsShortened:
		return unix.EFBIG // The kernel would refuse the rest without a request.
	case w.transaction != nil:
		if isStaged, err := w.handle.transaction.stageChange(w.transaction, func(transaction *fs.Transaction) error {
			return transaction.WriteFrom(ctx, call, w.request.Offset, call.Length)
		}); isStaged {
			return err
		}
	case call.IsAppend:
		// The offset of the request is the kernel's cached size, which another mount may have outdated.
		_, err := w.handle.file.Append(ctx, getWriteCredentials(w.input), call, call.Length)
		return err
	}
	return w.handle.file.Write(ctx, getWriteCredentials(w.input), call, w.request.Offset, call.Length)
}

func (s *server) newRequest(header *fuse.InHeader, handle *fileHandle, offset uint64, length int) caller.Request {
	return caller.Request{
		ThreadID: header.Pid,
		Device:   s.connection.device,
		Inode:    handle.node.inode,
		Offset:   int64(offset),
		Length:   length,
	}
}

// countUninspected records that request is served as a call by itself because of cause.
func (s *server) countUninspected(request caller.Request, cause error) {
	if request.Length >= caller.MinFragmentLength {
		s.countAndLog(&s.uninspectedRequestCount, "a request is atomic by itself, not with the rest of its call", cause)
	}
}
