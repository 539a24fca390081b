package mount

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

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
			length, err = s.readDirectly(ctx, input, handle, destination)
		} else {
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
		call, err := s.findCall(request)
		if err != nil {
			return 0, err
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

func (s *server) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	status := s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		offset := int64(input.Offset)
		if input.WriteFlags&fuse.WRITE_CACHE != 0 {
			return s.writePages(ctx, getWriteCredentials(input), handle, data, offset)
		}
		if input.Flags&unix.O_APPEND != 0 {
			handle.node.cache.recordExclusiveRequest()
		}
		var err error
		if transaction := handle.transaction.Load(); transaction != nil {
			err = writeInTransaction(ctx, transaction, input, data)
		} else {
			err = s.writeDirectly(input, handle, data)
		}
		if err != nil {
			return err
		}
		return s.getCache(handle.node).completeChange(ctx, input.Pid, offset+int64(len(data)))
	})
	return uint32(len(data)), status
}

// writeDirectly commits a whole write call in its first request, and only
// acknowledges the others. Committing in the last is impossible: if that failed,
// the call would still return the length of the requests before it.
func (s *server) writeDirectly(input *fuse.WriteIn, handle *fileHandle, data []byte) error {
	request := s.newRequest(&input.InHeader, handle, input.Offset, len(data))
	request.IsWrite, request.Data, request.IsAppend = true, data, input.Flags&unix.O_APPEND != 0
	split, err := s.resumeSplitCall(input.Fh, request)
	if err != nil {
		return err
	}
	if split == nil {
		length := int64(len(data))
		request.DropsData = length >= minDroppedLength && s.heldWriteBytes.Load()+length > maxHeldWriteBytes
		call, err := s.findCall(request)
		if err != nil {
			return err
		}
		if call.UsesRequestData() {
			s.heldWriteBytes.Add(length)
			defer s.heldWriteBytes.Add(-length)
		} else {
			discardPages(data)
		}
		if err := s.commitCall(input, handle, &call, request.Offset); err != nil {
			return err
		}
		split = &splitCall{call: call, handleID: input.Fh, endOffset: request.Offset + call.Length}
	}
	s.suspendSplitCall(split, request, len(data))
	return nil
}

func (s *server) commitCall(input *fuse.WriteIn, handle *fileHandle, call *caller.Call, offset int64) error {
	ctx := s.beginRequest(call.Length)
	defer s.endRequest(ctx, &input.InHeader)
	if call.IsAppend {
		// offset is the kernel's cached size, which another mount may have outdated.
		_, err := handle.file.Append(ctx, getWriteCredentials(input), call, call.Length)
		return err
	}
	return handle.file.Write(ctx, getWriteCredentials(input), call, offset, call.Length)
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

// findCall returns the call that request begins. A request whose caller is not inspectable is a call by itself.
func (s *server) findCall(request caller.Request) (caller.Call, error) {
	call, err := s.inspector.FindCall(request)
	if !errors.Is(err, caller.ErrNotInspectable) {
		return call, err
	}
	if request.Length >= caller.MinFragmentLength {
		s.countAndLog(&s.uninspectedRequestCount, "a request is atomic by itself, not with the rest of its call", err)
	}
	return call, nil
}
