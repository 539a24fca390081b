package mount

// After the reply to a copy, the kernel discards every page that the copy touches, with the stores
// to the rest of its first and last page (__fuse_copy_file_range). After EOPNOTSUPP it discards none,
// and copies with WRITE requests. So a copy that could lose a store is shortened to whole pages,
// or to one WRITE request, in which it then commits. See deferredcopy.go.

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

func (s *server) CopyFileRange(interrupt <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if err := s.admitCaller(&input.InHeader); err != nil {
		return 0, s.getStatus(&input.InHeader, err)
	}
	source, destination := s.files.find(input.FhIn), s.files.find(input.FhOut)
	if source == nil || destination == nil {
		return 0, fuse.EBADF
	}
	if destination.transfers.HasTransaction() {
		// The kernel then copies with WRITE requests, which join the transaction.
		return 0, fuse.ENOTSUP
	}
	length := int64(min(input.Len, uint64(caller.MaxCallLength)))
	s.flushOtherNodes(source)
	ctx := s.beginRequest(length)
	ctx.header = &input.InHeader
	defer s.endRequest(ctx, &input.InHeader)
	return s.serveCopy(ctx, interrupt, input, source, destination, length)
}

// serveCopy copies at most length bytes for input.
func (s *server) serveCopy(ctx *requestContext, interrupt <-chan struct{}, input *fuse.CopyFileRangeIn, source, destination *fileHandle, length int64) (uint32, fuse.Status) {
	cache, offset := s.getCache(destination.node), int64(input.OffOut)
	length, isDeferred, err := cache.planCopy(ctx, input, source.node, length)
	if err != nil {
		return 0, s.getRequestStatus(ctx, err)
	} else if isDeferred {
		return 0, fuse.ENOTSUP
	}
	defer cache.lockedRequests.beginRequest().endRequest()
	s.flushOtherNodes(destination)
	var refusedCount int64
	acceptsCount := func(count int64) bool {
		if count < length && cache.expectsStores(input.Pid, offset, count) {
			refusedCount = count // The source has shrunk, and now ends within a page.
		}
		return refusedCount == 0
	}
	length, err = destination.fenceByProcess(input.Pid).CopyRangeIf(ctx, getCredentials(&input.InHeader), source.file, int64(input.OffIn), offset, length, acceptsCount)
	if refusedCount > 0 {
		return s.serveCopy(ctx, interrupt, input, source, destination, refusedCount)
	}
	if length > 0 {
		err = cache.completeChange(ctx, input.Pid, offset+length)
	}
	if err == nil && length > 0 && cache.mayHaveDirtyPages() && hasPartialPage(offset, length) && !isInterrupted(interrupt) {
		// The file's first page was read during the commit.
		if call, isInspectable := s.inspector.FindCopy(input.Pid); isInspectable {
			s.transfers.AcknowledgeCopy(destination.transfers, input.Pid, call, offset, length)
			return 0, fuse.ENOTSUP
		}
	}
	return uint32(length), s.getRequestStatus(ctx, err)
}

// isInterrupted reports whether the caller has a signal. The kernel would then send no WRITE request, and restart the committed call.
func isInterrupted(interrupt <-chan struct{}) bool {
	select {
	case <-interrupt:
		return true
	default:
		return false
	}
}

// hasPartialPage reports whether a page has bytes both within and outside a copy of length bytes to offset.
func hasPartialPage(offset, length int64) bool {
	return roundUpToPage(offset) != offset || roundUpToPage(offset+length) != offset+length
}
