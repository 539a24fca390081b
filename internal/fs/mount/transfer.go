package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

func (s *server) Read(_ <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	var length int
	status := s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) (err error) {
		// Only a direct read names a lock owner. Any other fills the page cache.
		if input.ReadFlags&fuse.READ_LOCKOWNER != 0 {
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

func (s *server) readDirectly(ctx context.Context, input *fuse.ReadIn, handle *fileHandle, destination []byte) (length int, _ error) {
	release, err := s.admitRead(ctx, input, handle.file, int64(len(destination)))
	if err != nil {
		return 0, err
	}
	defer release()
	request := s.newRequest(&input.InHeader, handle, input.Offset, len(destination))
	request.FileFlags = input.Flags
	read, err := s.transfers.BeginRead(handle.transfers, request)
	if err != nil {
		return 0, err
	}
	if err := s.runCall(&input.InHeader, read.GetLength(), func(ctx context.Context) (err error) {
		length, err = read.Serve(ctx, destination)
		return err
	}); err != nil {
		return 0, err
	}
	return length, s.deliverRead(input, handle, destination[:length])
}

func (s *server) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return uint32(len(data)), s.writePages(input, data)
	}
	var length int
	status := s.serveFile(&input.InHeader, input.Fh, func(_ context.Context, handle *fileHandle) error {
		w := &directWrite{server: s, input: input, handle: handle, cache: s.getCache(handle.node), request: s.newRequest(&input.InHeader, handle, input.Offset, len(data))}
		w.request.IsWrite, w.request.Data, w.request.FileFlags = true, data, input.Flags
		if input.Flags&unix.O_APPEND != 0 {
			w.cache.recordExclusiveRequest()
		}
		defer w.cache.lockedRequests.beginRequest().endRequest()
		handle.file.InheritFence(input.LockOwner)
		isCopy, err := w.serveDeferredCopy()
		if !isCopy {
			err = w.serve()
		}
		if length = w.request.Length; err == nil {
			w.recordCopyRemainder()
		}
		return err
	})
	return uint32(length), status
}

// directWrite is a WRITE request that is not the writeback of a page. Its caller holds the inode lock.
type directWrite struct {
	server  *server
	input   *fuse.WriteIn
	handle  *fileHandle
	cache   nodeCache
	request caller.Request
	// copyRemainder is set by checkUninspectedCopy if the kernel can send another request of that copy.
	copyRemainder *deferredCopy
}

func (w *directWrite) getEndOffset() int64 { return w.request.Offset + int64(w.request.Length) }

func (w *directWrite) serve() error {
	write, err := w.server.transfers.BeginWrite(w.handle.transfers, w.request, fusedev.DiscardPages)
	if err == nil && write.IsAcknowledgement() {
		w.cache.acknowledgeChange(w.request.ThreadID, w.getEndOffset())
	} else if err == nil {
		err = w.commit(write)
	}
	write.End(err)
	return w.server.settleAfterRefusal(w.handle.node, err)
}

func (w *directWrite) commit(write *transfer.Write) error {
	w.server.flushOtherNodes(w.handle)
	w.prepareInflatedAppend()
	if err := w.server.runCall(&w.input.InHeader, write.GetLength(), func(ctx context.Context) error {
		return write.Commit(ctx, getWriteCredentials(w.input))
	}); err != nil {
		return err
	}
	return w.completeChange()
}

// completeChange has its own timeout, because the commit of a long call can outlast that of the request.
func (w *directWrite) completeChange() error {
	ctx := w.server.beginRequest(0)
	defer w.server.endRequest(ctx, &w.input.InHeader)
	return w.cache.completeChange(ctx, w.request.ThreadID, w.getEndOffset())
}

// runCall runs step, which serves the request with header, with the timeout of a call of byteCount bytes.
func (s *server) runCall(header *fuse.InHeader, byteCount int64, step func(context.Context) error) error {
	ctx := s.beginRequest(byteCount)
	ctx.header = header
	defer s.endRequest(ctx, header)
	return ctx.explainError(step(ctx))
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
