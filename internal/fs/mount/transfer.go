package mount

import (
	"context"
	"errors"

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
			if length, err = s.readDirectly(ctx, input, handle, destination); err == nil {
				err = s.deliverRead(input, handle, destination[:length])
			}
		} else {
			caller.RecordPageRead()
			length, err = s.readPages(ctx, input.Pid, handle, destination, int64(input.Offset))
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
	split, err := s.resumeSplitCall(input.Fh, request)
	if err != nil {
		return 0, err
	}
	if split == nil {
		call, err := s.inspector.FindCall(request)
		if errors.Is(err, caller.ErrNotInspectable) {
			s.countUninspected(request, err)
		} else if err != nil {
			return 0, err
		}
		if err != nil || request.Length < caller.MinFragmentLength {
			return s.readWithoutCall(ctx, input, handle, request, destination)
		}
		if call.Length == int64(request.Length) {
			return handle.file.ReadAt(ctx, destination, request.Offset)
		}
		view, err := handle.file.OpenView(ctx, request.Offset, call.Length)
		if err != nil {
			return 0, err
		}
		split = &splitCall{call: call, handleID: input.Fh, view: view, endOffset: request.Offset + call.Length}
	}
	length, err := split.view.ReadAt(ctx, destination, request.Offset)
	if err != nil {
		split.close()
		return 0, err
	}
	s.suspendSplitCall(split, request, length)
	return length, nil
}

func (s *server) readWithoutCall(ctx context.Context, input *fuse.ReadIn, handle *fileHandle, request caller.Request, destination []byte) (int, error) {
	if err := s.checkPosition(handle, request, input.Flags); err != nil {
		return 0, err
	}
	length, err := handle.file.ReadAt(ctx, destination, request.Offset)
	handle.position.recordTransfer(request.Offset, length)
	return length, err
}

func (s *server) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), s.writePages(input, data)
	}
	status := s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		offset := int64(input.Offset)
		if input.Flags&unix.O_APPEND != 0 {
			handle.node.cache.recordExclusiveRequest()
		}
		handle.file.InheritFence(input.LockOwner)
		write := s.newDirectWrite(input, handle, data)
		if offset+int64(len(data)) > write.offsets.latest {
			write.recordInodeLock()
		}
		defer write.forgetInodeLock()
		err := write.serve(ctx)
		if endOffset := offset + int64(len(data)); err == nil {
			handle.node.cache.appends.recordWrite(endOffset, write.offsets)
			err = s.getCache(handle.node).completeChange(ctx, input.Pid, endOffset)
		}
		if err != nil {
			write.recordFailure(err)
		}
		return err
	})
	return uint32(len(data)), status
}

// directWrite is a WRITE request that is not the writeback of a page.
type directWrite struct {
	server  *server
	input   *fuse.WriteIn
	handle  *fileHandle
	request caller.Request
	// transaction and offsets are those at the arrival of the request. transaction may be nil.
	transaction *fs.Transaction
	offsets     appendOffsets
	// unrelatedAppend is the splitAppend of the handle of which the request is no part, or nil.
	unrelatedAppend *splitAppend
	// hasInodeLock reports that the caller certainly holds that lock. An asynchronous call within the cached size does not.
	hasInodeLock bool
}

func (w *directWrite) recordInodeLock() {
	if !w.hasInodeLock {
		w.hasInodeLock = true
		w.handle.node.cache.lockedRequests.beginRequest()
	}
}

func (w *directWrite) forgetInodeLock() {
	if w.hasInodeLock {
		w.handle.node.cache.lockedRequests.endRequest()
	}
}

func (s *server) newDirectWrite(input *fuse.WriteIn, handle *fileHandle, data []byte) directWrite {
	request := s.newRequest(&input.InHeader, handle, input.Offset, len(data))
	request.IsWrite, request.Data, request.IsAppend = true, data, input.Flags&unix.O_APPEND != 0
	return directWrite{
		server: s, input: input, handle: handle, request: request,
		transaction: handle.transaction.Load(), offsets: handle.node.cache.appends.getOffsets(),
	}
}

// serve commits a whole write call in its first request, and only
// acknowledges the others. Committing in the last is impossible: if that failed,
// the call would still return the length of the requests before it.
func (w *directWrite) serve(ctx context.Context) error {
	s, request, length := w.server, w.request, int64(w.request.Length)
	split, err := s.resumeSplitCall(w.input.Fh, request)
	if split != nil && split.transaction != nil {
		err = split.transaction.WriteAt(ctx, request.Data, request.Offset)
	}
	if err != nil {
		return err
	} else if split != nil {
		s.suspendSplitCall(split, request, request.Length)
		return nil
	}
	if err := s.prepareWrite(ctx, w.handle, request); err != nil {
		return err
	}
	request.DropsData = w.transaction == nil && length >= minDroppedLength && s.heldWriteBytes.Load()+length > maxHeldWriteBytes
	call, err := s.inspector.FindCall(request)
	if call.UsesRequestData() {
		s.heldWriteBytes.Add(length)
		defer s.heldWriteBytes.Add(-length)
	} else {
		discardPages(request.Data)
	}
	if errors.Is(err, caller.ErrNotInspectable) {
		return w.serveWithoutCall(ctx, &call, err)
	} else if err != nil {
		return err
	}
	w.recordInodeLock()
	if err := w.commitCall(&call); err != nil {
		return err
	}
	split = &splitCall{call: call, handleID: w.input.Fh, transaction: w.transaction, endOffset: request.Offset + call.Length}
	s.suspendSplitCall(split, request, request.Length)
	return nil
}

// commitCall commits call. Within a transaction, whose commit makes the call atomic, it stages only the request.
func (w *directWrite) commitCall(call *caller.Call) error {
	ctx := w.server.beginRequest(call.Length)
	defer w.server.endRequest(ctx, &w.input.InHeader)
	switch {
	case w.transaction != nil && call.IsAppend:
		return unix.EINVAL // The end of the file is unknown until the commit.
	case w.transaction != nil:
		return w.transaction.WriteAt(ctx, w.request.Data, w.request.Offset)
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
