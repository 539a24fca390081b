package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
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
			length, err = s.getCache(handle.node).ReadPages(ctx, input.Pid, handle.file, destination, int64(input.Offset))
		}
		return err
	})
	if !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(destination[:length]), fuse.OK
}

func (s *server) readDirectly(ctx context.Context, input *fuse.ReadIn, handle *fileHandle, destination []byte) (length int, err error) {
	request := s.newRequest(&input.InHeader, handle, input.Offset, len(destination))
	request.FileFlags = input.Flags
	read, err := s.transfers.BeginRead(handle.transfers, request, input.LockOwner)
	if err != nil {
		return 0, err
	}
	if !read.IsContinuation() {
		if err := s.mappings.FlushStores(ctx, handle.node.Inode); err != nil {
			return 0, err
		}
		var release func(hasSucceeded bool)
		if release, err = s.admitRead(ctx, input, handle.file, read.GetLength()); err != nil {
			return 0, err
		}
		defer func() { release(err == nil) }()
	}
	copies := s.connection.DeferReplyCopies(&input.InHeader)
	if err := s.runCall(&input.InHeader, read.GetLength(), func(ctx context.Context) (err error) {
		isContinuation := read.IsContinuation()
		if length, err = read.Serve(ctx, destination, copies); err != nil || isContinuation {
			return err
		}
		return s.mappings.ShowChanges(ctx, handle.node.Inode)
	}); err != nil {
		return 0, err
	}
	return length, s.deliverRead(ctx, handle, request, destination[:length], copies)
}

// deliverRead precedes the reply data to the direct read request. A program may use those bytes through a mapping or a splice next.
func (s *server) deliverRead(ctx context.Context, handle *fileHandle, request caller.Request, data []byte, copies *buffer.DeferredCopies) error {
	if len(data) == 0 {
		return nil
	}
	// A failure means an outage, in which the caches expire. It must not shorten a call that has begun to return.
	if endOffset := request.Offset + int64(len(data)); s.getCache(handle.node).ShowBytes(ctx, endOffset) == nil {
		_ = s.mappings.ShowSize(ctx, handle.node.Inode, endOffset)
	}
	if !s.mayFillMapping() {
		return nil
	}
	copies.Apply()
	return s.inspector.DeliverRead(request, data)
}

// mayFillMapping reports whether the buffer of a direct read can be a mapping, also of another mount, whose pinned
// pages an expiry drops. Where looking costs more than the read, only this mount's files count.
func (s *server) mayFillMapping() bool {
	return s.mappings.HasWritableFiles() || caller.CanQueryMappings() && s.mappings.HasOtherMountWritableFiles()
}

func (s *server) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), s.serveFile(&input.InHeader, input.Fh, func(_ context.Context, handle *fileHandle) error {
		cache, request := s.getCache(handle.node), s.newRequest(&input.InHeader, handle, input.Offset, len(data))
		request.IsWrite, request.Data, request.FileFlags = true, data, input.Flags
		cache.RecordWrite()
		defer handle.node.lockedRequests.beginRequest().endRequest()
		handle.file.InheritFence(input.LockOwner)
		write, err := s.transfers.BeginWrite(handle.transfers, request, fusedev.DiscardPages)
		if endOffset := request.Offset + int64(len(data)); err == nil && write.IsAcknowledgement() {
			cache.AcknowledgeChange(input.Pid, endOffset)
		} else if err == nil {
			err = s.commitWrite(input, handle, write, endOffset)
		}
		populateBuffers := func(dataLength int64) func() { return s.connection.PopulateBuffers(input.NodeId, dataLength) }
		if write.End(err, populateBuffers); err != nil {
			cache.RecordFailedWrite()
		}
		return s.settleAfterRefusal(handle.node, err)
	})
}

// commitWrite commits the call of write, whose first request is input and ends at endOffset.
func (s *server) commitWrite(input *fuse.WriteIn, handle *fileHandle, write *transfer.Write, endOffset int64) error {
	if cache := s.getCache(handle.node); write.IsAppend() {
		cache.RecordExclusiveRequest()
		cache.WatchSizeLimit(input.Pid)
	}
	if err := s.runCall(&input.InHeader, write.GetLength(), func(ctx context.Context) error {
		if err := s.mappings.FlushStores(ctx, handle.node.Inode); err != nil {
			return err
		}
		return write.Commit(ctx, getWriteCredentials(input))
	}); err != nil {
		return err
	}
	return s.completeChange(&input.InHeader, handle.node, pagereads.Interval{Offset: write.GetOffset(), EndOffset: write.GetOffset() + write.GetLength()}, endOffset)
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
		Device:   s.connection.GetDevice(),
		Inode:    handle.node.Inode,
		Offset:   int64(offset),
		Length:   length,
	}
}
